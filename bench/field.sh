#!/usr/bin/env bash
# Starts a whole network on this machine, loads it, measures it, and prints a short summary last.
# Linux only. Needs Go, curl and jq, and about 60 GB of memory for 1,000 nodes.
#
#   bench/field.sh TIDEWATER NODES RECORDS SEED [OPTION VALUE]...
#
#   --rates R,R...  searches a second to offer, each in turn (default 100, unless --find or --draws is given)
#   --find R        find the highest passing rate: climb from R by halves as much again, then narrow the gap twice
#   --draws N       N times, stop another 2% of the nodes past the lease, and report the share of complete answers
#   --by HOW        kill, pause, or both in turn (default)
#   --mirrors WHICH all, or tenth for the largest archives. A draw then stops 2% of the nodes and mirrors,
#                   and is timed from 2 s later until well past the lease
#   --storm R       with mirrors, send R searches a second at one coast, and report the busiest machine's share of its archive's asks
#   --draw-rate R   searches a second during the draws (default 100)
#   --soak S        first write 10 records a second for each node, for S seconds (default 0)
#   --seconds S     timed at each rate and draw (default 15)
#   --corpus NAME   field (default) or standard, each with its own mix
#   --mix NAME      send another mix of searches than the corpus's own, such as survey
#   --dir D         keep the network and the full reports here, and load it only if it is new; with `--rates none`, only load
#   --cpus LIST     for the nodes, as taskset takes it (default all); leave some out if the driver sends late
#   --base-port P   of a new network
#
# TIDEWATER is any version's program. The driver is built from this checkout, unless TIDEBENCH names one.
# The exit code is 2 after a wrong answer.
set -euo pipefail
export LC_ALL=C

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 1; }
(($# >= 4 && $# % 2 == 0)) || usage
tidewater=$1 nodes=$2 records=$3 seed=$4
shift 4
rates='' find='' draws=0 by=both draw_rate=100 soak=0 seconds=15 corpus=field mix='' dir='' cpus='' base_port='' mirrors='' storm=''
while (($#)); do
	case $1 in
	--rates | --find | --draws | --by | --draw-rate | --soak | --seconds | --corpus | --mix | --dir | --cpus | --base-port | --mirrors | --storm)
		name=${1#--} && printf -v "${name/-/_}" %s "$2" ;;
	*) usage ;;
	esac
	shift 2
done
[[ $by =~ ^(kill|pause|both)$ && $mirrors =~ ^(all|tenth|)$ ]] || usage
[[ -n $rates$find$storm ]] || ((draws > 0)) || rates=100

scratch=$(mktemp -d)
dir=${dir:-$scratch/net}
paused=()

finish() {
	wait
	((${#paused[@]} == 0)) || kill -CONT "${paused[@]}" || true
	"$tidewater" cluster down --dir "$dir" >/dev/null || true
	rm -rf "$scratch"
}
trap finish EXIT

tidebench=${TIDEBENCH:-$scratch/tidebench}
[[ -n ${TIDEBENCH:-} ]] || go build -C "$(dirname "$0")/.." -o "$tidebench" ./cmd/tidebench

up() { ${cpus:+taskset -c "$cpus"} "$tidewater" cluster up --dir "$dir" --wait 5m "$@" >/dev/null; }

# run RESULTS FLAG... runs the driver, and adds its reports to a file of results. A wrong answer is left for the summary.
run() { "$tidebench" run --dir "$dir" --json "$scratch/$1" ${mix:+--mix "$mix"} "${@:2}" | tee -a "$dir/reports.txt" || (($? == 2)); }

# missing_links sums the links that are down or not yet dialled over every 25th node.
missing_links() {
	jq -r '.nodes[range(0; .nodes | length; 25)].url + "/metrics"' "$dir/cluster.json" |
		xargs curl --silent --parallel --no-progress-meter --max-time 5 |
		awk '/^tidewater_links{state="(cold|down)"}/ { sum += $2 } END { print sum + 0 }'
}

load() {
	local want="$corpus $nodes $records $seed"
	if [[ ! -e $dir/loaded.txt ]]; then
		"$tidebench" load --dir "$dir" --corpus "$corpus" --records "$records" --seed "$seed" --quiet | tee "$scratch/loaded.txt"
		mv "$scratch/loaded.txt" "$dir/loaded.txt"
	fi
	[[ $(jq -r '"\(.name) \(.archives) \(.records) \(.seed)"' "$dir/bench/corpus.json") == "$want" ]] ||
		{ echo "$dir holds another corpus than $want" >&2 && exit 1; }
}

# machines lists the name and folder of each node and mirror.
machines() { jq -r '.nodes[] | "\(.archive) \(.dir)", (.mirror_dir | values | "\(.) \(.)")' "$dir/cluster.json"; }

# keep_mirrors ARCHIVE... leaves only these with the mirrors that `cluster init` gave them.
keep_mirrors() {
	jq --args '.nodes[] |= if IN(.archive; $ARGS.positional[]) then . else del(.mirror_dir, .mirror_addr, .mirror_url) end' "$@" \
		<"$dir/mirrored.json" >"$dir/cluster.json"
	for folder in $(jq -r '.nodes[].dir' "$dir/cluster.json"); do
		[[ -e $dir/$folder/mirrored.toml ]] || cp "$dir/$folder"/{tidewater,mirrored}.toml
		sed 's/^\(mirror\(_key\)\?\) = .*/\1 = ""/' "$dir/$folder/mirrored.toml" >"$dir/$folder/tidewater.toml"
	done
	for archive in "$@"; do cp "$dir/$archive"/{mirrored,tidewater}.toml; done
}

# found starts and loads the network. The largest archives get their mirrors once the load has shown which they are.
found() {
	if [[ $mirrors != tenth || -e $dir/loaded.txt ]]; then
		up --nodes "$nodes" ${base_port:+--base-port "$base_port"} ${mirrors:+--mirrors}
		load
		return
	fi
	"$tidewater" cluster init --dir "$dir" --nodes "$nodes" ${base_port:+--base-port "$base_port"} --mirrors >/dev/null
	cp "$dir"/{cluster,mirrored}.json
	keep_mirrors
	up
	load
	sleep 15 # for the manifests to spread
	mapfile -t largest < <(curl --silent "$(jq -r '.nodes[0].url' "$dir/cluster.json")/network" |
		jq -r ".members | sort_by(-.records)[:$(((nodes + 9) / 10))][].archive")
	"$tidewater" cluster down --dir "$dir" >/dev/null
	keep_mirrors "${largest[@]}"
	up
}

# counters METRIC prints its value at each node and mirror, after the archive's name.
counters() {
	jq -r '.nodes[] | .archive as $archive | .url, .mirror_url | values | "\($archive) \(.)"' "$dir/cluster.json" |
		while read -r archive url; do
			curl --silent --max-time 5 "$url/metrics" | awk -v archive="$archive" -v name="tidewater_$1" '$1 == name { n = $2 } END { print archive, n + 0 }'
		done
}

total() { counters "$1" | awk '{ sum += $2 } END { print sum }'; }

measure_storm() {
	[[ -n $storm ]] || return 0
	local asks='asks_received_total{outcome="answered"}'
	counters "$asks" >"$scratch/asks"
	run storm --mix storm --rate "$storm" --seed $((seed + 300)) --warmup 0s --duration "${seconds}s" --sample 300
	counters "$asks" | paste - "$scratch/asks" | awk '
		{ n = $2 - $4; all[$1] += n; if (n > most) { most = n; archive = $1 } }
		END { printf "storm: the busiest machine took %.1f%% of the %d asks of %s\n", 100 * most / all[archive], all[archive], archive }' >>"$scratch/notes"
}

warm() {
	local first=${rates:-${find:-$draw_rate}} patience=$((SECONDS + 120))
	while [[ $(missing_links) != 0 ]] && ((SECONDS < patience)); do sleep 2; done
	((soak == 0)) || run warm --rate 10 --writes "$nodes" --seed $((seed + 1000)) --warmup 0s --duration "${soak}s" --sample 0
	run warm --rate $((${first%%,*} / 2 + 1)) --seed $((seed + 2000)) --warmup 0s --duration "$((seconds < 15 ? seconds : 15))s" --sample 0
}

measure_rates() {
	local timing=(--warmup 2s --duration "${seconds}s")
	[[ -z $rates ]] || run rates --rate "$rates" --keep-going --seed "$seed" --sample 1000 "${timing[@]}"
	[[ -z $find ]] || run rates --rate "$(jq -rn "[range(16) | $find * pow(1.5; .) | round | select(. <= 1e6)] | join(\",\")")" \
		--refine 2 --seed $((seed + 100)) --sample 300 "${timing[@]}"
}

# draw N sends the baseline's searches again. Its nodes stop 4 s into a warm-up that outlasts their lease.
draw() {
	local down pids signal=KILL
	down=$(machines |
		awk -v seed=$((seed * 100 + $1)) 'BEGIN { srand(seed) } { printf "%.9f %s\n", rand(), $0 }' | sort | sed -n "1,$((($(machines | wc -l) + 49) / 50))p")
	mapfile -t pids < <(while read -r _ _ folder; do echo "$(<"$dir/$folder/pid")"; done <<<"$down")
	if [[ $by == pause ]] || { [[ $by == both ]] && (($1 % 2 == 0)); }; then
		signal=STOP paused=("${pids[@]}")
	fi
	{ sleep 4 && kill -"$signal" "${pids[@]}"; } &
	down=$(cut -d' ' -f2 <<<"$down" | sed '/-mirror$/d' | paste -sd,)
	run draws "${same_searches[@]}" --warmup "$draw_warmup" ${down:+--baseline "$scratch/baseline" --down "$down"}
	((${#paused[@]} == 0)) || kill -CONT "${paused[@]}"
	paused=()
	up
}

measure_draws() {
	((draws > 0)) || return 0
	local timed=$seconds hedges asks
	draw_warmup=37s
	[[ -z $mirrors ]] || draw_warmup=6s timed=$((seconds + 31)) hedges=$(total search_mirror_hedges_total) asks=$(total search_asked_total)
	same_searches=(--rate "$draw_rate" --seed $((seed + 200)) --duration "${timed}s" --sample 2000 --faults)
	run before "${same_searches[@]}" --warmup 2s --save "$scratch/baseline"
	[[ -z $mirrors ]] || echo "with no fault: $(($(total search_mirror_hedges_total) - hedges)) hedges for $(($(total search_asked_total) - asks)) asks" >>"$scratch/notes"
	for n in $(seq "$draws"); do draw "$n"; done
}

found
[[ $rates != none ]] || exit 0
warm
measure_rates
measure_storm
measure_draws

echo "== $corpus, $nodes nodes, $records records, seed $seed; $(sed 's/.* in \(.*\) s: .*/loaded in \1 s/' "$dir/loaded.txt")"
touch "$scratch"/{rates,storm,before,draws,notes}
cat "$scratch/notes"
jq -rn --slurpfile rates "$scratch/rates" --slurpfile before "$scratch/before" --slurpfile draws "$scratch/draws" -f "$(dirname "$0")/field.jq"
jq -se 'all(.all.wrong == 0)' "$scratch"/{rates,storm,before,draws} >/dev/null || exit 2
