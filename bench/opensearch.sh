#!/usr/bin/env bash
# Compares OpenSearch and Tidewater on the same corpus, mix and cores. `load` fills each side and prints its ingest
# cost and disk use. `run` warms OpenSearch, and then lets the two take turns at finding their highest passing rate.
# With more than one archive, OpenSearch runs one single-node cluster for each and searches across them.
# CORPUS=field loads that corpus in place of the standard one.
# Linux only. Needs curl and jq. OpenSearch refuses to run as root.
#
#   micromamba create -y -p ./os -c conda-forge opensearch && mkdir -p os/libexec/opensearch/plugins
#   go build -o bin/ ./cmd/...
#   OPENSEARCH=$PWD/os bench/opensearch.sh load WORK_DIR ARCHIVES RECORDS
#   OPENSEARCH=$PWD/os bench/opensearch.sh run WORK_DIR ARCHIVES ROUNDS
set -euo pipefail
export LC_ALL=C

if (($# != 4)) || [[ $1 != load && $1 != run ]]; then
	sed -n '2,10s/^# \?//p' "$0" >&2
	exit 1
fi
work=$(realpath -m "$2") archives=$3

bin=${BIN:-$(dirname "$0")/../bin}
server_cpus=${SERVER_CPUS:-24-31}
driver_cpus=${DRIVER_CPUS:-16-23}
setup_cpus=${SETUP_CPUS:-$server_cpus} # more cores shorten the JVMs' start and warm-up
port=${BASE_PORT:-13500} # OpenSearch's ports follow Tidewater's
seed=${SEED:-$(date +%s)}
heap_mib=${HEAP_MIB:-$((archives == 1 ? 16384 : 24000 / archives))}
warm_seconds=${WARM_SECONDS:-$((archives == 1 ? 150 : 900))} # 30 JVMs need about 7,000 CPU seconds

name() { printf 'a%04d' "$1"; }
call() { curl --silent --show-error --fail-with-body --header 'Content-Type: application/json' --output /dev/null "$@"; }
bench() { taskset -c "$driver_cpus" "$bin/tidebench" "$1" --dir "$dir" "${@:2}"; }
last_word() { awk 'END { print $NF }'; }
pids() { cat "$dir"/*/pid; }
http_port() { echo $((port + 2 * (archives + $1))); }
url() { echo "http://127.0.0.1:$(http_port "$1")"; }
pin() { pids | while read -r pid; do taskset --all-tasks --pid --cpu-list "$1" "$pid" >/dev/null; done; }

start_tidewater() {
	taskset -c "$server_cpus" "$bin/tidewater" cluster up --dir "$dir" --nodes "$archives" --base-port "$port" >/dev/null
}
stop_tidewater() { "$bin/tidewater" cluster down --dir "$dir" >/dev/null; }

start_opensearch() {
	local home=${OPENSEARCH:?set it to the conda prefix that holds OpenSearch}/libexec/opensearch nodes=() i j
	local cores=2 # JVMs that share cores get small thread pools
	((archives > 1)) || cores=$(taskset -c "$server_cpus" nproc)
	for ((i = 0; i < archives; i++)); do
		local node=$dir/$(name $i)
		mkdir -p "$node" && : >"$node/out"
		cp -r "$home/config" "$node" # not shared, as each JVM writes a keystore there when it starts
		sed -i -E '/^-Xm[sx]|Xlog:gc|HeapDump|ErrorFile/d' "$node/config/jvm.options"
		OPENSEARCH_JAVA_HOME=$OPENSEARCH/lib/jvm OPENSEARCH_PATH_CONF=$node/config OPENSEARCH_TMPDIR=$node \
			OPENSEARCH_JAVA_OPTS="-Xms${heap_mib}m -Xmx${heap_mib}m -XX:ActiveProcessorCount=$cores" \
			taskset -c "$setup_cpus" "$home/bin/opensearch" -Ediscovery.type=single-node -Ecluster.name="$(name $i)" \
			-Enetwork.host=127.0.0.1 -Ehttp.port="$(http_port $i)" -Etransport.port=$(($(http_port $i) + 1)) \
			-Epath.data="$node/data" -Epath.logs="$node/logs" -Ecluster.routing.allocation.disk.threshold_enabled=false \
			-Eindices.memory.index_buffer_size=25% >"$node/out" 2>&1 &
		echo $! >"$node/pid"
		nodes+=("{\"archive\":\"$(name $i)\",\"url\":\"$(url $i)\",\"dir\":\"$(name $i)\"}")
	done
	(IFS=, && echo "{\"engine\":\"opensearch\",\"nodes\":[${nodes[*]}]}") >"$dir/cluster.json"
	for ((i = 0; i < archives; i++)); do
		until grep -q 'o.o.n.Node .* started' "$dir/$(name $i)/out"; do # only then is the port known to be its own
			kill -0 "$(<"$dir/$(name $i)/pid")" || { tail "$dir/$(name $i)/out" && exit 1; }
			sleep 1
		done
	done
	for ((i = 0; i < archives; i++)); do
		call "$(url $i)/_cluster/health?wait_for_status=yellow&timeout=120s"
	done
	for ((i = 0; archives > 1 && i < archives; i++)); do
		local remotes=()
		for ((j = 0; j < archives; j++)); do
			((i == j)) || remotes+=("\"$(name $j)\":{\"seeds\":[\"127.0.0.1:$(($(http_port $j) + 1))\"],\"skip_unavailable\":true}")
		done
		call -X PUT "$(url $i)/_cluster/settings" \
			--data "{\"persistent\":{\"cluster\":{\"remote\":{$(IFS=, && echo "${remotes[*]}")}}}}"
	done
}
stop_opensearch() { dir=$work/opensearch && pids | xargs kill && pids | xargs kill -CONT && wait; }

# merge_opensearch leaves one segment an archive. It is not charged to the ingest.
merge_opensearch() {
	local i merges=()
	for ((i = 0; i < archives; i++)); do
		call -X POST "$(url $i)/records/_forcemerge?max_num_segments=1" &
		merges+=($!)
	done
	wait "${merges[@]}"
	for ((i = 0; i < archives; i++)); do
		call -X POST "$(url $i)/records/_flush"
	done
	for ((i = 0; i < archives; i++)); do
		call -X POST "$(url $i)/records/_refresh"
	done
}

warm_opensearch() {
	local rate=$((60 + 600 / archives)) end=$((SECONDS + warm_seconds))
	while ((SECONDS < end)); do # keep it about as busy as it can bear
		if (($(bench run --rate $rate --limit 3s --warmup 0s --duration 8s --sample 0 | tee -a "$dir/warmup.txt" | last_word))); then
			rate=$((rate * 5 / 4 + 1))
		else
			rate=$((rate * 4 / 5 + 1))
		fi
	done
}

# cpu_ticks prints the hundredths of a second of CPU that the servers have used.
cpu_ticks() { pids | while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
disk_bytes() { du --summarize --total --block-size=1 "$dir"/*/data | awk 'END { print $1 }'; }

# settle waits for background merges: until the servers use under half a core.
settle() {
	local before
	while before=$(cpu_ticks) && sleep 4 && (($(cpu_ticks) - before > 200)); do :; done
}

# climb finds the highest passing rate of $side in round $1. It starts a little below the round before.
climb() {
	local rates highest log=$work/$side-$1
	# Not counted: Tidewater holds deletes for 10 s after a start, and the JVMs come out of a pause.
	bench run --rate $((first[$side] / 4 + 1)) --warmup 0s --duration 12s --sample 0 >>"$work/lead-in.txt"
	rates=$(awk -v r="${first[$side]}" 'BEGIN { printf "%d", r; while ((r *= 1.25) < 5e5) printf ",%d", r }')
	highest=$(bench run --rate "$rates" --refine 2 --warmup 1s --duration 8s --sample 500 \
		--seed $((seed + 100 * $1)) --json "$log.json" | tee "$log.txt" | last_word)
	first[$side]=$((highest > 0 ? highest * 9 / 10 : first[$side] / 2))
	jq -rs --arg name "$side round $1: $highest a second" '(map(select(.passed)) | max_by(.rate) // {}) as $best |
		"\($name); failed \(map(select(.passed | not).rate) | min), p99 \($best.all.latency.p99_ms // 0 | round) ms," +
		" \(($best.node_cores // 0) * 100 | round / 100) cores, wrong \(map(.all.wrong) | add)/\(map(.all.checked) | add)"' "$log.json"
}

load() {
	local records=$1 before
	for side in opensearch tidewater; do
		dir=$work/$side
		mkdir -p "$work" && mkdir "$dir"
		trap '"stop_$side"' EXIT
		"start_$side"
		pin "$server_cpus"
		settle
		before=$(cpu_ticks)
		bench load --corpus "${CORPUS:-standard}" --records "$records" --seed "$seed" --at-once 2 --per-archive 8 --connections 16 --quiet >"$dir/loaded.txt"
		settle
		echo "$side: $((records * 100 / ($(cpu_ticks) - before))) records a CPU second with merges, $(($(disk_bytes) / records)) bytes a record"
		if [[ $side == opensearch ]]; then
			pin "$setup_cpus"
			merge_opensearch
			echo "$side: $(($(disk_bytes) / records)) bytes a record after a forced merge"
		fi
		trap - EXIT
		"stop_$side"
	done
}

# run keeps OpenSearch's JVMs, and so their compiled code, and pauses them during Tidewater's turns. Tidewater starts
# each turn cold, from a copy of its loaded folder, as its many more writes would otherwise double its corpus.
run() {
	local round
	local -A first=([opensearch]=200 [tidewater]=3000)
	dir=$work/opensearch
	trap stop_opensearch EXIT
	start_opensearch
	warm_opensearch
	pin "$server_cpus"
	for ((round = 1; round <= $1; round++)); do
		side=opensearch dir=$work/opensearch
		pids | xargs kill -CONT
		climb $round
		pids | xargs kill -STOP

		side=tidewater dir=$work/turn
		rm -rf "$dir" && cp -a "$work/tidewater" "$dir" && sync
		trap 'stop_tidewater; stop_opensearch' EXIT
		start_tidewater
		climb $round
		trap stop_opensearch EXIT
		stop_tidewater
	done
}

"$1" "$4"
