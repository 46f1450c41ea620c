#!/usr/bin/env bash
# Measures what a budget for kept filters costs and buys: rare words and the standard mix, first in one site and
# then with the nodes in three sites 80, 140 and 200 ms apart. Compare KEPT_MIB 0 with one that holds every filter.
# From 256 nodes up the budget is capped. Linux only. Needs root, curl and jq.
#
#   go build -o bin/ ./cmd/...
#   bench/kept.sh WORK_DIR NODES RECORDS KEPT_MIB
set -euo pipefail
export LC_ALL=C

if (($# != 4)); then
	sed -n '2,7s/^# \?//p' "$0" >&2
	exit 1
fi
dir=$1 nodes=$2 records=$3 kept_mib=$4
bin=$(dirname "$0")/../bin
seed=${SEED:-$(date +%s)}
rate=${RATE:-400}

# total sums a metric over the nodes.
total() {
	jq -r '.nodes[].url + "/metrics"' "$dir/cluster.json" | xargs curl --silent |
		awk -v name="tidewater_$1" '$1 == name { sum += $2 } END { printf "%.0f", sum }'
}

# offer prints one line for the mix $1 with $2 writes a search. Traffic is what one node receives.
offer() {
	local gossip bulk began=$SECONDS
	gossip=$(total gossip_received_bytes_total) bulk=$(total kept_received_bytes_total)
	rm -f "$dir/run.json"
	"$bin/tidebench" run --dir "$dir" --mix "$1" --writes "$2" --rate "$rate" --warmup 3s --duration "$3" --sample 200 \
		--seed $((++seed)) --json "$dir/run.json" >>"$dir/runs.txt"
	gossip=$(($(total gossip_received_bytes_total) - gossip)) bulk=$(($(total kept_received_bytes_total) - bulk))
	jq -r --argjson per $((nodes * (SECONDS - began) * 1000)) --argjson gossip $gossip --argjson bulk $bulk 'def r: . * 100 | round / 100;
		"\(.mix): good \(.all.good * 100 | r)%, p50 \(.all.latency.p50_ms | r) p99 \(.all.latency.p99_ms | r) ms," +
		" CPU \(.node_cores * 1000 / .rate | r) ms, asked \(.all.mean_asked | r), wrong \(.all.wrong)/\(.all.checked)," +
		" gossip \($gossip / $per | r) bulk \($bulk / $per | r) KB/s, \(.mean_anon_mib | r) MiB"' "$dir/run.json"
}

measure() {
	"$bin/tidebench" run --dir "$dir" --rate "$rate" --writes 0 --duration 15s --sample 0 --seed $((++seed)) >>"$dir/runs.txt"
	offer rare 0 10s
	offer standard 5 25s
	echo "kept: $(($(total kept_bytes) / nodes / 1000)) KB a node"
}

# on LINKS COMMAND... runs a command once the cluster is ready on those links.
on() {
	"$bin/tidebench" emulate --dir "$dir" --program "$bin/tidewater" --nodes "$nodes" --links "$1" \
		--first "$(printf '%q ' "$bin/tidewater" cluster up --dir "$dir" --wait 6m)" -- "${@:2}"
}

if [[ -n ${MEASURING:-} ]]; then
	measure
	exit
fi
on near true >/dev/null
sed -i "s/^kept_mib = .*/kept_mib = $kept_mib/" "$dir"/*/tidewater.toml
on near "$bin/tidebench" load --dir "$dir" --corpus standard --records "$records" --seed "$seed" --quiet
for links in near sites; do
	echo "== $links"
	on $links env MEASURING=1 SEED=$((seed += 10)) "$0" "$@"
done
