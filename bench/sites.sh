#!/usr/bin/env bash
# Measures mirrors on several machines. Make one network with `cluster init --hosts H1,H2,... --mirrors`, copy its folder
# to each machine, and run each step on all of them at once. Their clocks must agree. Needs curl and jq.
#
#   bench/sites.sh DIR HOST mirrors all|none|tenth   restarts with these archives mirrored; tenth follows a load
#   bench/sites.sh DIR HOST load RECORDS SEED
#   bench/sites.sh DIR HOST measure START SEED STEP...
#   bench/sites.sh DIR report                        on one machine, after gathering every DIR/bench/ in one
#
# START is a time in seconds since 1970, and each STEP takes the next 70 s. A step is `calm`, `storm`, or a number: that
# of a draw, which stops 2% of the nodes and of the mirrors, and is timed from 2 s later. Odd draws kill and even ones pause.
# RATE (100) and STORM (400) are searches a second in all. BIN is a folder with the two programs.
set -euo pipefail
export LC_ALL=C
(($# >= 2)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 1; }
dir=$1 host=$2 bin=${BIN:-$(dirname "$0")/../bin}
list() { jq -r "$@" "$dir/cluster.json"; }
up() { "$bin/tidewater" cluster up --dir "$dir" --host "$host" --wait 5m; }
await() { sleep "$(jq -n "[$1 - now, 0] | max")"; }

largest() {
	curl --silent "$(list '.nodes[0].url')/network" | jq -r '.members | sort_by(-.records, .archive)[:(length + 9) / 10 | floor][].archive'
}

mirrors() {
	local keep=()
	[[ -e $dir/mirrored.json ]] || cp "$dir"/{cluster,mirrored}.json
	[[ $1 != all ]] || mapfile -t keep < <(list '.nodes[].archive')
	[[ $1 != tenth ]] || mapfile -t keep <"$dir/largest"
	"$bin/tidewater" cluster down --dir "$dir" >/dev/null
	jq --args '.nodes[] |= if IN(.archive; $ARGS.positional[]) then . else del(.mirror_dir, .mirror_addr, .mirror_url) end' "${keep[@]}" \
		<"$dir/mirrored.json" >"$dir/cluster.json"
	for folder in $(list '.nodes[].dir'); do
		[[ -e $dir/$folder/mirrored.toml ]] || cp "$dir/$folder"/{tidewater,mirrored}.toml
		sed 's/^\(mirror\(_key\)\?\) = .*/\1 = ""/' "$dir/$folder/mirrored.toml" >"$dir/$folder/tidewater.toml"
	done
	for archive in "${keep[@]}"; do cp "$dir/$archive"/{mirrored,tidewater}.toml; done
	up
}

load() {
	"$bin/tidebench" load --dir "$dir" --host "$host" --records "$1" --seed "$2" --at-once 32 --quiet
	until [[ $(curl --silent "$(list '.nodes[0].url')/network" | jq '[.members[].records] | add') == "$1" ]]; do sleep 2; done
	largest >"$dir/largest"
}

# counters prints, for each node and mirror here, its archive and its asks answered, asks sent and hedges.
counters() {
	list --arg host "//$host:" '.nodes[] | .archive as $archive | .url, .mirror_url | values | select(contains($host)) | "\($archive) \(.)"' |
		while read -r archive url; do
			curl --silent --max-time 5 "$url/metrics" | awk -v archive="$archive" '{ n[$1] = $2 } END { print archive,
				n["tidewater_asks_received_total{outcome=\"answered\"}"] + 0, n["tidewater_search_asked_total"] + 0, n["tidewater_search_mirror_hedges_total"] + 0 }'
		done
}

# drawn SEED KEY prints 2% of the folders under that key of cluster.json.
drawn() {
	local all
	all=$(list ".nodes[].$2 | values")
	[[ -z $all ]] || awk -v seed="$1" 'BEGIN { srand(seed) } { printf "%.9f %s\n", rand(), $0 }' <<<"$all" | sort |
		sed -n "1,$((($(wc -l <<<"$all") + 49) / 50))s/.* //p"
}

# step START SEED STEP
step() {
	local flags=(--rate "${RATE:-100}") down='' pids=() signal=KILL share notes=$dir/bench/step-$2
	share=$(list --arg host "$host" '[.nodes[].peer_addr | sub(":[0-9]+$"; "")] | unique | "\(index($host))/\(length)"')
	case $3 in
	calm) ;;
	storm) flags=(--mix storm --rate "${STORM:-400}") ;;
	*)
		down=$(drawn "$2" dir | paste -sd,)
		for folder in ${down//,/ } $(drawn "1$2" mirror_dir | tee "$notes.mirrors"); do [[ ! -e $dir/$folder/pid ]] || pids+=("$(<"$dir/$folder/pid")"); done
		(($3 % 2)) || signal=STOP
		;;
	esac
	echo "$3 $down" >"$notes"
	[[ -n $down ]] || counters >"$notes.before"
	await "$1"
	((${#pids[@]} == 0)) || { sleep 4 && kill -"$signal" "${pids[@]}"; } &
	"$bin/tidebench" run --dir "$dir" --seed "$2" --share "$share" --near "$host" --settle 0s --warmup 6s --duration 45s --sample 600 \
		--faults "${flags[@]}" ${down:+--down "$down"}
	await $(($1 + 54))
	[[ $signal != STOP || ${#pids[@]} == 0 ]] || kill -CONT "${pids[@]}"
	up
	[[ -n $down ]] || counters | paste - "$notes.before" | awk '{ print $1, $2 - $6, $3 - $7, $4 - $8 }' >"$notes.counts-$host"
}

measure() {
	local start=$1 seed=$2
	for name in "${@:3}"; do
		step "$start" "$seed" "$name"
		start=$((start + 70)) seed=$((seed + 1))
	done
}

report() {
	local json name down
	json=$(mktemp)
	for notes in $(printf '%s\n' "$dir"/bench/step-* | grep -E 'step-[0-9]+$'); do
		read -r name down <"$notes"
		: >"$json"
		"$bin/tidebench" report --dir "$dir" --faults --clock-slack 100ms --json "$json" ${down:+--down "$down"} "$dir/bench/log-${notes##*-}"-* >>"$dir/reports.txt" || (($? == 2))
		jq -r --arg name "${notes##*-} $name" 'def r(n): . * n | round / n;
			"\($name): complete \(.all.complete * 100 | r(100))% of \(.all.sent), p50 \(.all.latency.p50_ms | r(1)) p99 \(.all.latency.p99_ms | r(1)) ms," +
			" wrong \(.all.wrong)/\(.all.checked); writes refused for a mirror \([.troubles // {} | to_entries[] | select(.key | test("mirror")).value] | add // 0)" +
			" of \(.upserts.sent + .deletes.sent), p50 \(.upserts.latency.p50_ms | r(1)) ms"' "$json"
		[[ -n $down ]] || cat "$notes".counts-* | awk '{ all[$1] += $2; asks += $3; hedges += $4; if ($2 > most) { most = $2; archive = $1 } }
			END { printf "  %d hedges for %d asks; the busiest machine took %.1f%% of the %d asks of %s\n", hedges, asks, 100 * most / all[archive], all[archive], archive }'
	done
	rm "$json"
}

if [[ $2 == report ]]; then report; else [[ $3 =~ ^(mirrors|load|measure)$ ]] && "${@:3}"; fi
