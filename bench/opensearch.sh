#!/usr/bin/env bash
# Compares Tidewater with a tuned OpenSearch on the same corpus, mix and cores. Linux only. Needs curl and jq.
#
#   micromamba create -y -p ./os -c conda-forge opensearch && mkdir -p os/libexec/opensearch/plugins
#   go build -o bin/ ./cmd/...
#   OPENSEARCH=$PWD/os bench/opensearch.sh load WORK_DIR ARCHIVES RECORDS [SIDE]...
#   OPENSEARCH=$PWD/os bench/opensearch.sh run WORK_DIR ARCHIVES ROUNDS [SIDE]...
#
# `load` fills each side, and prints its ingest cost and disk use. `run` lets the sides take turns at finding their
# highest passing rate. Every trial starts from the loaded records. The sides, of which the first two are the default:
#
#   index      one OpenSearch node with the records of all archives in one index
#   tidewater  a node for each archive
#   clusters   a one-node OpenSearch cluster for each archive, with searches across them
#
# The variables at the top of the script may be set. OpenSearch refuses to run as root, so root runs it as nobody.
set -euo pipefail
export LC_ALL=C

if (($# < 4)) || [[ $1 != load && $1 != run ]]; then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 1
fi
work=$(realpath -m "$2") archives=$3 sides=("${@:5}")
((${#sides[@]})) || sides=(index tidewater)

bin=${BIN:-$(dirname "$0")/../bin}
tidewater=${TIDEWATER:-$bin/tidewater}
server_cpus=${SERVER_CPUS:-24-31}
driver_cpus=${DRIVER_CPUS:-16-23}
setup_cpus=${SETUP_CPUS:-$server_cpus} # more cores shorten the JVMs' start and warm-up
port=${BASE_PORT:-13500}               # Tidewater's first; OpenSearch's follow
seed=${SEED:-$(date +%s)}
trial_seconds=${TRIAL_SECONDS:-40} # two of OpenSearch's refreshes, and the merges that follow
most_trials=${TRIALS:-8}           # in a turn

name() { printf 'a%04d' "$1"; }
call() { curl --silent --show-error --fail-with-body --header 'Content-Type: application/json' --output /dev/null "$@"; }
bench() { taskset -c "$driver_cpus" "$bin/tidebench" "$1" --dir "$dir" "${@:2}"; }
last_word() { awk 'END { print $NF }'; }
pids() { cat "$dir"/*/pid; }
http_port() { echo $((first_port + 2 * $1)); }
url() { echo "http://127.0.0.1:$(http_port "$1")"; }
pin() { pids | while read -r pid; do taskset --all-tasks --pid --cpu-list "$1" "$pid" >/dev/null; done; }

# choose makes a side the one that the other functions work on.
choose() {
	side=$1 dir=$work/$1
	case $side in
	tidewater) engine=tidewater jvms=0 ;;
	index) engine=opensearch jvms=1 first_port=$((port + 2 * archives)) ;;
	clusters) engine=opensearch jvms=$archives first_port=$((port + 2 * archives + 2)) ;;
	*) echo "there is no side named $side" >&2 && exit 1 ;;
	esac
}

start_tidewater() { taskset -c "$server_cpus" "$tidewater" cluster up --dir "$dir" --nodes "$archives" --base-port "$port" >/dev/null; }
stop_tidewater() { [[ ! -e $dir/cluster.json ]] || "$tidewater" cluster down --dir "$dir" >/dev/null; }

# The tuning is what journal/opensearch.md found to help. The index's own is in internal/testing/tidebench/engine.
opensearch_settings=(
	discovery.type=single-node network.host=127.0.0.1 cluster.routing.allocation.disk.threshold_enabled=false
	indices.memory.index_buffer_size=25% thread_pool.write.size=4
	indices.queries.cache.skip_cache_factor=1000000 indices.queries.cache.min_frequency=3
	indices.queries.cache.all_segments=true indices.queries.cache.size=25% indices.queries.cache.count=100000
	task_resource_tracking.enabled=false search_backpressure.mode=disabled
)

start_jvm() {
	local home=${OPENSEARCH:?set it to the conda prefix that holds OpenSearch}/libexec/opensearch node as=()
	node=$dir/$(name "$1")
	local heap=${HEAP_MIB:-$((jvms == 1 ? 16384 : 24000 / jvms))}m cores=2 settings=("${opensearch_settings[@]}")
	((jvms > 1)) || cores=$(taskset -c "$server_cpus" nproc) # JVMs that share cores get small thread pools
	((cores >= 4)) || settings=("${settings[@]/write.size=4/write.size=$cores}")
	mkdir -p "$node" && : >"$node/out"
	cp -r "$home/config" "$node" # not shared, as each JVM writes a keystore there when it starts
	sed -i -E '/^-Xm[sx]|Xlog:gc|HeapDump|ErrorFile|G1|InitiatingHeap/d' "$node/config/jvm.options"
	if ((EUID == 0)); then
		chown -R nobody "$node" && as=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
	fi
	OPENSEARCH_JAVA_HOME=$OPENSEARCH/lib/jvm OPENSEARCH_PATH_CONF=$node/config OPENSEARCH_TMPDIR=$node \
		OPENSEARCH_JAVA_OPTS="-Xms$heap -Xmx$heap -XX:ActiveProcessorCount=$cores -XX:+UseParallelGC -XX:+UseTransparentHugePages" \
		taskset -c "$setup_cpus" "${as[@]}" "$home/bin/opensearch" "${settings[@]/#/-E}" -Ecluster.name="$(name "$1")" \
		-Ehttp.port="$(http_port "$1")" -Etransport.port=$(($(http_port "$1") + 1)) \
		-Epath.data="$node/data" -Epath.logs="$node/logs" >"$node/out" 2>&1 &
	echo $! >"$node/pid"
}

start_opensearch() {
	local nodes=() kind=opensearch i j
	for ((i = 0; i < jvms; i++)); do start_jvm $i; done
	for ((i = 0; i < archives; i++)); do
		nodes+=("{\"archive\":\"$(name $i)\",\"url\":\"$(url $((i % jvms)))\",\"dir\":\"$(name $((i % jvms)))\"}")
	done
	[[ $side == clusters ]] || kind=opensearch-index
	(IFS=, && echo "{\"engine\":\"$kind\",\"nodes\":[${nodes[*]}]}") >"$dir/cluster.json"
	for ((i = 0; i < jvms; i++)); do
		until grep -q 'o.o.n.Node .* started' "$dir/$(name $i)/out"; do # only then is the port known to be its own
			kill -0 "$(<"$dir/$(name $i)/pid")" || { tail "$dir/$(name $i)/out" && exit 1; }
			sleep 1
		done
	done
	to_each GET '/_cluster/health?wait_for_status=yellow&timeout=120s'
	for ((i = 0; jvms > 1 && i < jvms; i++)); do
		local remotes=()
		for ((j = 0; j < jvms; j++)); do
			((i == j)) || remotes+=("\"$(name $j)\":{\"seeds\":[\"127.0.0.1:$(($(http_port $j) + 1))\"],\"skip_unavailable\":true}")
		done
		call -X PUT "$(url $i)/_cluster/settings" \
			--data "{\"persistent\":{\"cluster\":{\"remote\":{$(IFS=, && echo "${remotes[*]}")}}}}"
	done
}

stop_opensearch() {
	local running
	compgen -G "$dir/*/pid" >/dev/null || return 0
	mapfile -t running < <(pids) && rm "$dir"/*/pid
	kill -CONT "${running[@]}" && kill "${running[@]}" && wait "${running[@]}" || true
}

# to_each METHOD PATH [BODY] sends a request to every JVM at once.
to_each() {
	local i calls=()
	for ((i = 0; i < jvms; i++)); do
		call -X "$1" "$(url $i)$2" ${3:+--data "$3"} &
		calls+=($!)
	done
	for i in "${calls[@]}"; do wait "$i"; done
}

# keep_opensearch merges each index into one segment, which is not charged to the ingest, and sets it aside for resets.
keep_opensearch() {
	pin "$setup_cpus"
	to_each POST '/records/_forcemerge?max_num_segments=1'
	to_each POST /records/_flush
	to_each POST /records/_refresh
	echo "$side: $(($(disk_bytes) / records)) bytes a record after a forced merge"
	to_each PUT /records/_block/write
	to_each POST /records/_clone/loaded '{"settings":{"index.number_of_replicas":0}}'
}
keep_tidewater() { :; }

# A reset keeps the JVMs, and so their compiled code. Its light load is not counted: it refills OpenSearch's caches,
# and outlasts the 10 s for which Tidewater holds deletes after a start.
reset_opensearch() {
	to_each DELETE '/records?ignore_unavailable=true'
	to_each POST /loaded/_clone/records '{"settings":{"index.number_of_replicas":0,"index.blocks.write":null}}'
	to_each GET '/_cluster/health?wait_for_status=green&timeout=120s'
	find "$dir/bench" -type f ! -name corpus.json -delete
	bench run --rate $(($1 / 2 + 1)) --settle 0s --warmup 0s --duration 5s --sample 0 >>"$work/$side-untimed.txt"
}
reset_tidewater() {
	dir=$work/turn
	stop_tidewater
	rm -rf "$dir" && cp -a "$work/tidewater" "$dir" && sync -f "$dir"
	start_tidewater
	bench run --rate $(($1 / 4 + 1)) --settle 0s --warmup 0s --duration 11s --sample 0 >>"$work/$side-untimed.txt"
}

# cpu_ticks prints the hundredths of a second of CPU that the servers have used.
cpu_ticks() { pids | while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
disk_bytes() { du --summarize --total --block-size=1 "$dir"/*/data | awk 'END { print $1 }'; }

# settle waits for background merges: until the servers use under half a core.
settle() {
	local before
	while before=$(cpu_ticks) && sleep 4 && (($(cpu_ticks) - before > 200)); do :; done
}

# A side's next rate is kept in a file, where it may also be set by hand.
next_rate() { cat "$work/$side.rate" 2>/dev/null || echo $((jvms > 1 ? 100 : jvms ? 600 : 3000)); }

# warm keeps the JVMs about as busy as they can bear. Thirty of them need about 7,000 CPU seconds.
warm() {
	local rate=$(($(next_rate) / 3 + 1)) end=$((SECONDS + ${WARM_SECONDS:-$((jvms == 1 ? 150 : 900))}))
	reset_opensearch $rate
	while ((SECONDS < end)); do
		if (($(bench run --rate $rate --settle 0s --limit 3s --warmup 0s --duration 5s --sample 0 | tee -a "$work/$side-untimed.txt" | last_word))); then
			rate=$((rate * 5 / 4 + 1))
		else
			rate=$((rate * 4 / 5 + 1))
		fi
	done
	pin "$server_cpus"
}

# turn raises the rate while it passes and lowers it while it fails: by a quarter in a side's first turn, and then by a tenth.
# It ends with a passing and a failing rate that are about a tenth apart.
turn() {
	local rate passed=0 failed=0 step=110 trial log=$work/$side-$1
	[[ -e $work/$side.rate ]] || step=125
	rate=$(next_rate)
	: >"$log.json"
	for ((trial = 0; trial < most_trials && (passed == 0 || failed == 0 || failed * 100 > passed * 113); trial++)); do
		"reset_$engine" "$rate"
		if (($(bench run --rate "$rate" --settle 0s --warmup 1s --duration "${trial_seconds}s" --sample 300 \
			--seed $((seed + 100 * $1 + trial)) --json "$log.json" | tee -a "$log.txt" | last_word))); then
			passed=$rate rate=$((failed ? (passed + failed) / 2 : rate * step / 100))
		else
			failed=$rate rate=$((passed ? (passed + failed) / 2 : rate * 100 / step))
		fi
	done
	echo $((passed && failed ? passed : rate)) >"$work/$side.rate"
	jq -rs --arg name "$side, round $1: $passed a second;" '"\($name) wrong \(map(.all.wrong) | add)/\(map(.all.checked) | add);" +
		(map(" \(.rate) \(if .passed then "passed" else "FAILED" end), p99 \(.all.latency.p99_ms | round) ms, \(.node_cores * 10 | round / 10) cores") | join(";"))' "$log.json"
}

load() {
	local records=$1 before
	for side in "${sides[@]}"; do
		choose "$side"
		mkdir -p "$work" && mkdir "$dir"
		trap '"stop_$engine"' EXIT
		"start_$engine"
		pin "$server_cpus"
		settle
		before=$(cpu_ticks)
		bench load --corpus "${CORPUS:-field}" --records "$records" --seed "$seed" --at-once 2 --per-archive 8 --connections 16 --quiet >"$dir/loaded.txt"
		settle
		echo "$side: $((records * 100 / ($(cpu_ticks) - before))) records a CPU second with merges, $(($(disk_bytes) / records)) bytes a record"
		"keep_$engine"
		trap - EXIT
		"stop_$engine"
	done
}

stop_all() {
	for side in "${sides[@]}"; do
		choose "$side"
		((jvms)) || dir=$work/turn
		"stop_$engine"
	done
}

# run pauses each side's JVMs during the others' turns.
run() {
	local round
	trap stop_all EXIT
	for ((round = 1; round <= $1; round++)); do
		for side in "${sides[@]}"; do
			choose "$side"
			if ((jvms == 0)); then
				turn $round
				stop_tidewater
				continue
			fi
			((round > 1)) || start_opensearch
			((round > 1)) || warm
			pids | xargs kill -CONT
			turn $round
			pids | xargs kill -STOP
		done
	done
}

"$1" "$4"
