#!/usr/bin/env bash
# Measures one large node in little memory, and prints a short summary last. Linux only.
# Needs Go, curl, jq, and the right to make a memory cgroup below its own.
#
#   bench/one-node.sh load DIR RECORDS [BASE_PORT]   loads a node with the `field` corpus
#   bench/one-node.sh fill DIR RECORDS [BASE_PORT]   writes its segments directly, with a core and 2 GB for each,
#                                                    and lets the node cut them
#   bench/one-node.sh run DIR MIB [RATE]...          starts it cold in that much memory, page cache included,
#                                                    and offers each rate of searches beside 1,000 writes a second
#
# CPUS (default 0-3) lists the node's cores and DRIVER_CPUS (4-7) the driver's. TRIAL is the seconds at each rate (20),
# WARM those before the first (20), and SAMPLE the answers to check (100). With BACKUP set, the last rate is
# offered again while the node is backed up, if the disk has room. BIN is a folder with the two programs.
# MIX names the searches (field). With full-era, the newest era that they meet is a full one, which costs far more.
# SETTLE is the most seconds to wait for merges and cuts to end, or for a node to rule out absent words (3600).
set -euo pipefail
export LC_ALL=C
(($# >= 3)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 1; }
verb=$1 dir=$2
node=$dir/a0000 scratch=$(mktemp -d) group=''
bin=${BIN:-$scratch}
[[ -n ${BIN:-} ]] || go build -C "$(dirname "$0")/.." -o "$bin/" ./cmd/...

finish() {
	wait
	"$bin/tidewater" cluster down --dir "$dir" >/dev/null || true
	[[ -z $group ]] || rmdir "$group" || true
	rm -rf "$scratch" "$dir/backup"
}
trap finish EXIT

now() { date +%s.%N; }
since() { printf %.2f "$(jq -n "$(now) - $1")"; }
url() { jq -r '.nodes[0].url' "$dir/cluster.json"; }
metric() { curl -s "$(url)/metrics" | awk -v name="tidewater_$1" '$1 == name { printf "%.0f", $2 }'; }
cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$(<"$node/pid")/stat"; }
read_mib() { awk '/^read_bytes/ { printf "%.0f", $2 / 2^20 }' "/proc/$(<"$node/pid")/io"; }

await_narrow() {
	local patience=$((SECONDS + ${SETTLE:-3600}))
	until ((SECONDS > patience)) || [[ $(curl -s "$(url)/search?q=nosuchword$RANDOM" | jq .coverage.eligible 2>/dev/null) == 0 ]]; do sleep "$1"; done
}

load() {
	"$bin/tidewater" cluster up --dir "$dir" --nodes 1 ${2:+--base-port "$2"} >/dev/null
	"$bin/tidebench" load --dir "$dir" --records "$1" --seed 23 --per-archive "$(nproc)" --quiet
	settle "$1"
}

fill() {
	"$bin/tidewater" cluster init --dir "$dir" --nodes 1 ${2:+--base-port "$2"} >/dev/null
	go test -C "$(dirname "$0")/.." ./internal/storage/store -run none -bench Fill -benchtime 1x -timeout 0 -large "$(realpath "$node")/data/store" -fill "$1" >&2
	mkdir "$dir/bench"
	jq -n "{name: \"field\", seed: 23, archives: 1, records: $1, loaded: (now | todate)}" >"$dir/bench/corpus.json"
	"$bin/tidewater" cluster up --dir "$dir" >/dev/null
	settle "$1"
}

settle() {
	local began last=-1 ticks
	began=$(now)
	await_narrow 1
	local patience=$((SECONDS + ${SETTLE:-3600}))
	while ticks=$(cpu_ticks) && ((ticks - last > 50 && SECONDS < patience)); do last=$ticks && sleep 4; done
	echo "settled $(since "$began") s later: $(metric segments) segments, $(($(metric segment_bytes) / $1)) bytes a record"
}

# make_group MIB works with either version of cgroups.
make_group() {
	local own limit=memory.limit_in_bytes
	if own=$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup) && [[ -n $own ]]; then
		group=/sys/fs/cgroup/memory$own/one-node-$$
	else
		group=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/one-node-$$ limit=memory.max
	fi
	mkdir "$group"
	echo $(($1 << 20)) >"$group/$limit"
}

confined() { (echo $BASHPID >"$group/cgroup.procs" && exec taskset -c "${CPUS:-0-3}" "$@"); }

start_cold() {
	sync -f "$dir"
	find "$node" -type f -exec dd if={} iflag=nocache count=0 status=none \;
	local began ready
	began=$(now)
	confined "$bin/tidewater" cluster up --dir "$dir" --wait 10m >/dev/null
	ready=$(since "$began")
	await_narrow 0.05
	echo "$(metric records) records, $(metric segments) segments: ready in $ready s, narrow in $(since "$began") s, $(read_mib) MiB read"
}

# offer RATE SECONDS SAMPLE
offer() {
	local before began
	before=$(read_mib) began=$(now)
	rm -f "$scratch/report"
	taskset -c "${DRIVER_CPUS:-4-7}" "$bin/tidebench" run --dir "$dir" --mix "${MIX:-field}" --rate "$1" --writes "$(jq -n "1000 / $1")" --settle 0s \
		--warmup 2s --duration "$2s" --sample "$3" --json "$scratch/report" >>"$dir/reports.txt" || (($? == 2))
	jq -r --argjson mib $(($(read_mib) - before)) 'def r(n): . * n | round / n;
		"\(.rate)/s \(if .passed then "pass" else "FAIL" end): \(.goodput * .all.mean_asked | r(1)) asks/s, good \(.all.good * 100 | r(10))%," +
		" p50 \(.all.latency.p50_ms | r(10)) p99 \(.all.latency.p99_ms | r(1)) ms, wrong \(.all.wrong)/\(.all.checked);" +
		" writes \(.upserts.acknowledged * 100 | r(10))% p99 \(.upserts.latency.p99_ms | r(1)) ms;" +
		" \(.node_cores | r(10)) cores, \(.mean_anon_mib | r(1)) MiB anon, \($mib / (.seconds + 2) | r(1)) MiB/s read"' "$scratch/report"
}

# count QUERY counts twice in different words, so that the second finds its pages in memory and no tally.
count() {
	local since_year began ticks matched
	for since_year in 1900 1901; do
		began=$(now) ticks=$(cpu_ticks)
		matched=$(curl -sG "$(url)/search" -d count=true -d deadline_ms=10000 -d "datetime=$since_year-01-01T00:00:00Z/.." --data-urlencode "q=$1" | jq .numberMatched)
		printf '%s in %s s, %s CPU s; ' "$matched" "$(since "$began")" "$(jq -n "($(cpu_ticks) - $ticks) / $(getconf CLK_TCK)")"
	done
	echo "count of $1"
}

back_up() {
	if (($(df --output=avail -B1 "$dir" | tail -1) < $(metric segment_bytes) * 11 / 10)); then
		echo "no room for a backup" && return
	fi
	local began
	began=$(now)
	{ confined "$bin/tidewater" backup --dir "$node" --to "$dir/backup" >/dev/null && echo "backed up in $(since "$began") s"; } &
	local copier=$!
	while kill -0 $copier 2>/dev/null; do offer "$1" "${TRIAL:-20}" 0; done | sed -n '1p;$p' | uniq
	wait $copier
}

run() {
	local rates=("${@:2}")
	((${#rates[@]} > 0)) || rates=(1100)
	make_group "$1"
	start_cold
	echo "warming: $(offer "${rates[0]}" "${WARM:-20}" 0)"
	for rate in "${rates[@]}"; do offer "$rate" "${TRIAL:-20}" "${SAMPLE:-100}"; done
	count '"along the"'
	[[ -z ${BACKUP:-} ]] || back_up "${rates[-1]}"
}

[[ $verb =~ ^(load|fill|run)$ ]] && "$verb" "${@:3}"
