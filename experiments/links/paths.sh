#!/usr/bin/env bash
# Runs searches and writes on a loaded cluster over a poor network, and prints one line.
# Linux only. Needs root, curl, jq, Python and iptables. Load the cluster with bench/field.sh --rates none.
#
#   [MTU=1500] [SITES=3] [LOSS=0.02] [UDP=blocked] unshare --net paths.sh TIDEWATER TIDEBENCH DIR RUN_FLAG...
#
# Three sites are 80, 140 and 200 ms apart. LOSS is each way, between sites if there are any.
set -euo pipefail
if (($# < 4)) || (($(ip -o link show up | wc -l) > 0)); then # never touch the machine's own loopback
	sed -n '2,7s/^# \?//p' "$0" >&2
	exit 1
fi
tidewater=$1 tidebench=$2 dir=$3
shift 3
trap '"$tidewater" cluster down --dir "$dir" >/dev/null; jobs -p | xargs -r kill' EXIT
ip link set lo up mtu "${MTU:-65536}"
[[ -z ${LOSS:-} ]] || ip link set lo gso_max_segs 1 # so that TCP loses packets, and not whole writes

# impair SOURCE DESTINATION [ONE_WAY_MS]. The delay must come before the kernel stamps an arrival, or nodes take it for their own lag.
impair() {
	[[ -z ${LOSS:-} ]] || iptables -A INPUT -s "$1" -d "$2" -m statistic --mode random --probability "$LOSS" -j DROP
	[[ -z ${3:-} ]] || iptables -A OUTPUT -s "$1" -d "$2" -j NFQUEUE --queue-num "$3"
}

# total sums a metric over the nodes.
total() {
	jq -r '.nodes[].url + "/metrics"' "$dir/cluster.json" | xargs curl --silent |
		awk -v name="tidewater_$1" '$1 == name { sum += $2 } END { printf "%.0f", sum }'
}

[[ -z ${UDP:-} ]] || iptables -A INPUT -p udp -j DROP
if [[ -n ${SITES:-} ]]; then
	one_way=([1]=40 [2]=70 [3]=100) # by the sum of the two sites' numbers
	for ms in "${one_way[@]}"; do "$(dirname "$0")/delay.py" "$ms" & done
	for from in {0..7}; do
		for to in {0..7}; do
			((from % 3 == to % 3)) || impair "127.77.0.$from/255.255.0.7" "127.77.0.$to/255.255.0.7" "${one_way[from % 3 + to % 3]}"
		done
	done
else
	impair 127.77.0.0/16 127.77.0.0/16
fi

${CPUS:+taskset -c "$CPUS"} "$tidewater" cluster up --dir "$dir" --wait 5m >/dev/null
while (($(total 'links{state="cold"}') > 0)); do sleep 2; done
rm -f "$dir/run.json"
"$tidebench" run --dir "$dir" "$@" --warmup 0s --duration 8s --seed 1 --sample 0 >/dev/null || true
exchanges=$(total link_exchanges_total) chased=$(total link_chased_total) lost=$(total link_lost_total)
"$tidebench" run --dir "$dir" --json "$dir/run.json" --warmup 1s --sample 300 "$@" >"$dir/run.txt" || true
jq -r 'def r: . * 100 | round / 100; "good \(.all.good * 100 | r)%, p50 \(.all.latency.p50_ms | r) p99 \(.all.latency.p99_ms | r) ms," +
	" CPU \(.node_cores * 1000 / .rate | r) ms, asked \(.all.mean_asked | r), wrong \(.all.wrong)/\(.all.checked), \(.mean_anon_mib | r) MiB"' "$dir/run.json" | tr '\n' ';'
echo " $(($(total link_exchanges_total) - exchanges)) exchanges, $(($(total link_chased_total) - chased)) chased, $(($(total link_lost_total) - lost)) lost"
