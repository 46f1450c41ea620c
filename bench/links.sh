#!/usr/bin/env bash
# Measures programs in turn on the same Internet links, and prints a line for each run. Needs root and jq.
#
#   bench/links.sh DIR NODES RECORDS LINKS RATE PROGRAM...
#
# A PROGRAM is a tidewater of any release, which runs behind the emulator, or the word `simulate`. Each gets a folder in DIR, which is
# loaded once. `tidebench emulate --help` describes LINKS. DIR/reports.txt gets the whole reports.
# These may be set: ROUNDS (1), SECONDS_EACH (60), WRITES (5) for each search, SEED (7) of the corpus, WORLD (1),
# MIRRORS (false), and BIN, a folder with tidebench.
set -euo pipefail
(($# >= 6)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 1; }
dir=$1 nodes=$2 records=$3 links=$4 rate=$5 tidebench=${BIN:-$(dirname "$0")/../bin}/tidebench
corpus=(--records "$records" --seed "${SEED:-7}")
world=(--world "${WORLD:-1}" --mirrors="${MIRRORS:-false}")
load=(--rate "$rate" --writes "${WRITES:-5}" --duration "${SECONDS_EACH:-60}s" --warmup 0s)
json=$dir/last.json
mkdir -p "$dir"

simulate() {
	[[ -e $dir/abridged ]] || "$tidebench" abridge "$dir/abridged" --nodes "$nodes" "${corpus[@]}"
	"$tidebench" simulate "$dir/abridged" "${world[@]}" --links "$links" "${load[@]}" --lead 1ms --json "$json.stages"
	jq --compact-output 'select(.stage == "all up").result | ., .timed' "$json.stages" >"$json"
}

# emulate PROGRAM FOLDER waits as the simulation does: for two minutes at most, and then ten seconds more.
emulate() {
	local cluster=("$tidebench" emulate --program "$1" --dir "$2" --nodes "$nodes" "${corpus[@]}" "${world[@]}") up
	printf -v up '%q ' "$1" cluster up --dir "$2" --wait 2m
	[[ -e $2/bench ]] || "${cluster[@]}" --links sites --first "$up && $(printf '%q ' "$tidebench" load --dir "$2" "${corpus[@]}" --quiet)" -- sleep 30
	"${cluster[@]}" --links "$links" --first "timeout 2m $up; sleep 10" --json "$json" -- \
		"$tidebench" run --dir "$2" "${load[@]}" --settle 0s --in-order --seed "${SEED:-7}" --json "$json"
}

for ((round = 0; round < ${ROUNDS:-1}; round++)); do
	number=0
	for program in "${@:6}"; do
		rm -f "$json" "$json.stages"
		echo "==== $program on $links" >>"$dir/reports.txt"
		if [[ $program == simulate ]]; then simulate; else emulate "$program" "$dir/net$((number++))"; fi >>"$dir/reports.txt" 2>&1 ||
			{ tail "$dir/reports.txt" >&2 && exit 1; }
		jq --raw-output --slurp --arg name "$program" 'def r(n): . * n | round / n; .[1].nodes as $lines | .[1].lateness as $late | .[0] |
			"\($name): good \(.all.good * 100 | r(10))%, p50 \(.all.latency.p50_ms | round) p99 \(.all.latency.p99_ms | round) ms," +
			" \(.all.mean_asked + .all.mean_probes | r(10)) requests, wrong \(.all.wrong)/\(.all.checked);" +
			" \([.sent_a_search[]?.bytes] | if length > 0 then add / 1000 | r(10) else "?" end) KB a search;" +
			" writes \(.upserts.acknowledged * 100 | r(10))%, p50 \(.upserts.latency.p50_ms | round) ms;" +
			" a node sent \($lines.sent_mean / 1000 | r(10)) KB/s in \($lines.packets | round) packets, \($lines.dropped * 100 | r(10))% dropped" +
			if $late then "; late \($late.Sum / $late.Packets / 1e6 | r(10)) ms, \(.node_cores | r(10)) cores" else "" end' "$json"
	done
done
