#!/usr/bin/env bash
# Finds the highest passing rate of a whole network on one machine, and prints one line for each rate. `load` makes
# and fills the network once. `run` starts it cold, waits for its links, climbs until a rate fails, and stops it.
# To compare two commits, load a folder for each, name its program in TIDEWATER, and let their runs take turns.
# Linux only. Needs curl and jq, and about 60 GB of memory for 1,000 nodes.
#
#   go build -o bin/ ./cmd/...
#   bench/one-box.sh load WORK_DIR NODES RECORDS
#   bench/one-box.sh run WORK_DIR RATE...
set -euo pipefail
export LC_ALL=C

if (($# < 3)) || [[ $1 != load && $1 != run ]]; then
	sed -n '2,9s/^# \?//p' "$0" >&2
	exit 1
fi
dir=$2
bin=$(dirname "$0")/../bin
tidewater=${TIDEWATER:-$bin/tidewater}
node_cpus=${NODE_CPUS:-0-$(($(nproc) - 1))} # leave some out if the driver sends late
rate_seconds=${RATE_SECONDS:-10}
warm_seconds=${WARM_SECONDS:-20}
link_seconds=${LINK_SECONDS:-120} # the longest wait for warm links
last_start=${LAST_START:-3600}    # no rate starts later than this many seconds into a run

bench() { "$bin/tidebench" "$1" --dir "$dir" "${@:2}"; }
cpu_ticks() { sed 's|.*|/proc/&/stat|' "$dir"/*/pid | xargs cat | awk '{ sum += $14 + $15 } END { print sum }'; }

up() {
	trap '"$tidewater" cluster down --dir "$dir" >/dev/null' EXIT
	taskset -c "$node_cpus" "$tidewater" cluster up --dir "$dir" "$@" >/dev/null
}

# cold_links sums the links not yet dialled over every 25th node.
cold_links() {
	jq -r '.nodes[range(0; .nodes | length; 25)].url + "/metrics"' "$dir/cluster.json" |
		xargs curl --silent --parallel --no-progress-meter --max-time 5 |
		awk '/^tidewater_links{state="cold"}/ { sum += $2; seen++ } END { print seen ? sum : "unknown" }'
}

# offer prints one line for the rate $1, and fails if the rate does.
offer() {
	rm -f "$dir/rate.json"
	bench run --rate "$1" --warmup 1s --duration "${rate_seconds}s" --sample 200 --json "$dir/rate.json" >>"$dir/runs.txt" || true
	jq -r 'def r(n): . * n | round / n;
		"\(.rate)/s \(if .passed then "pass" else "FAIL" end) goodput \(.goodput | r(1)) good \(.all.good * 100 | r(100))%" +
		" p50 \(.all.latency.p50_ms | r(10)) p99 \(.all.latency.p99_ms | r(1)) asked \(.all.mean_asked | r(10))" +
		" holders \(.all.mean_holders | r(10)) wrong \(.all.wrong)/\(.all.checked) cores \(.node_cores | r(10))" +
		" MiB \(.mean_anon_mib | r(1))/\(.max_anon_mib | r(1)) acked \(.upserts.acknowledged * 100 | r(10))%" +
		" late \(.send_delay.p99_ms | r(1))" +
		(.troubles // {} | to_entries | sort_by(-.value)[:2] | map("; \(.value)x \(.key[:48])") | join(""))' "$dir/rate.json" &&
		jq -e .passed "$dir/rate.json" >/dev/null
}

load() {
	up --nodes "$1" ${BASE_PORT:+--base-port "$BASE_PORT"}
	bench load --records "$2" --seed "${SEED:-$(date +%s)}" --quiet | tee "$dir/loaded.txt"
	sleep 10 # for the last merges and manifests
}

run() {
	local ready cold before rate highest=0
	up
	ready=$SECONDS
	while cold=$(cold_links || true) && [[ $cold != 0 ]] && ((SECONDS < ready + link_seconds)); do sleep 2; done
	echo "ready at $ready s; $cold cold links at $SECONDS s"
	bench run --rate $(($1 / 2)) --warmup 0s --duration "${warm_seconds}s" --sample 0 >>"$dir/runs.txt"
	before=$(cpu_ticks) && sleep 3
	awk -v ticks=$(($(cpu_ticks) - before)) 'BEGIN { printf "%.1f cores in the 3 s after the warm-up\n", ticks / 300 }'
	for rate; do
		((SECONDS <= last_start)) || { echo "no time left for $rate/s" && break; }
		offer "$rate" || break
		highest=$rate
	done
	echo "highest passing rate: $highest"
}

"$1" "${@:3}"
