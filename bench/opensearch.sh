#!/usr/bin/env bash
# Runs OpenSearch and Tidewater in turn on the same corpus, mix and cores, and prints each side's ingest cost,
# disk use and highest passing rate. With more than one archive, OpenSearch runs one single-node cluster for
# each and searches across them. Linux only. OpenSearch refuses to run as root.
#
#   micromamba create -y -p ./os -c conda-forge opensearch && mkdir -p os/libexec/opensearch/plugins
#   go build -o bin/ ./cmd/...
#   OPENSEARCH=$PWD/os bench/opensearch.sh WORK_DIR ARCHIVES RECORDS [opensearch] [tidewater]
set -euo pipefail
export LC_ALL=C

if (($# < 3)); then
	sed -n '2,8s/^# \?//p' "$0" >&2
	exit 1
fi
work=$(realpath -m "$1") archives=$2 records=$3
shift 3
(($#)) || set -- opensearch tidewater

bin=${BIN:-$(dirname "$0")/../bin}
server_cpus=${SERVER_CPUS:-24-31}
driver_cpus=${DRIVER_CPUS:-16-23}
setup_cpus=${SETUP_CPUS:-$server_cpus} # more cores shorten the JVMs' start, load and warm-up
port=${BASE_PORT:-13500}
seed=${SEED:-$(date +%s)}
heap_mib=${HEAP_MIB:-$((archives == 1 ? 16384 : 24000 / archives))}
warm_seconds=${WARM_SECONDS:-$((archives == 1 ? 150 : 900))} # 30 JVMs need about 7,000 CPU seconds

name() { printf 'a%04d' "$1"; }
call() { curl --silent --show-error --fail-with-body --header 'Content-Type: application/json' --output /dev/null "$@"; }
bench() { taskset -c "$driver_cpus" "$bin/tidebench" "$1" --dir "$dir" "${@:2}"; }
last_word() { awk 'END { print $NF }'; }
pids() { cat "$dir"/*/pid; }

start_tidewater() {
	taskset -c "$server_cpus" "$bin/tidewater" cluster up --dir "$dir" --nodes "$archives" --base-port "$port"
}
stop_tidewater() { "$bin/tidewater" cluster down --dir "$dir"; }
tune_tidewater() { :; }

start_opensearch() {
	local home=${OPENSEARCH:?set it to the conda prefix that holds OpenSearch}/libexec/opensearch nodes=() i j
	local sharing= # JVMs that share cores get small thread pools
	((archives == 1)) || sharing=-XX:ActiveProcessorCount=2
	cp -r "$home/config" "$dir/config"
	sed -i -E '/^-Xm[sx]|Xlog:gc|HeapDump|ErrorFile/d' "$dir/config/jvm.options"
	for ((i = 0; i < archives; i++)); do
		local node=$dir/$(name $i)
		mkdir "$node"
		OPENSEARCH_JAVA_HOME=$OPENSEARCH/lib/jvm OPENSEARCH_PATH_CONF=$dir/config OPENSEARCH_TMPDIR=$node \
			OPENSEARCH_JAVA_OPTS="-Xms${heap_mib}m -Xmx${heap_mib}m $sharing" \
			taskset -c "$setup_cpus" "$home/bin/opensearch" -Ediscovery.type=single-node -Ecluster.name="$(name $i)" \
			-Enetwork.host=127.0.0.1 -Ehttp.port=$((port + 2 * i)) -Etransport.port=$((port + 2 * i + 1)) \
			-Epath.data="$node/data" -Epath.logs="$node/logs" -Ecluster.routing.allocation.disk.threshold_enabled=false \
			-Eindices.memory.index_buffer_size=25% >"$node/out" 2>&1 &
		echo $! >"$node/pid"
		nodes+=("{\"archive\":\"$(name $i)\",\"url\":\"http://127.0.0.1:$((port + 2 * i))\",\"dir\":\"$(name $i)\"}")
	done
	(IFS=, && echo "{\"engine\":\"opensearch\",\"nodes\":[${nodes[*]}]}") >"$dir/cluster.json"
	for ((i = 0; i < archives; i++)); do
		until grep -q 'o.o.n.Node .* started' "$dir/$(name $i)/out"; do # only then is the port known to be its own
			kill -0 "$(<"$dir/$(name $i)/pid")" || { tail "$dir/$(name $i)/out" && exit 1; }
			sleep 1
		done
	done
	for ((i = 0; archives > 1 && i < archives; i++)); do
		local remotes=()
		for ((j = 0; j < archives; j++)); do
			((i == j)) || remotes+=("\"$(name $j)\":{\"seeds\":[\"127.0.0.1:$((port + 2 * j + 1))\"],\"skip_unavailable\":true}")
		done
		call -X PUT "http://127.0.0.1:$((port + 2 * i))/_cluster/settings" \
			--data "{\"persistent\":{\"cluster\":{\"remote\":{$(IFS=, && echo "${remotes[*]}")}}}}"
	done
}
stop_opensearch() { pids | xargs kill && wait; }

# What follows the ingest is not charged to it: a merge to one segment, and a warm-up.
tune_opensearch() {
	local i merges=()
	for ((i = 0; i < archives; i++)); do
		call -X POST "http://127.0.0.1:$((port + 2 * i))/records/_forcemerge?max_num_segments=1" &
		merges+=($!)
	done
	wait "${merges[@]}"
	for ((i = 0; i < archives; i++)); do
		call -X POST "http://127.0.0.1:$((port + 2 * i))/records/_refresh"
	done
	echo "after a forced merge: $(disk_bytes) bytes" | tee -a "$dir/summary"
	local rate=$((60 + 600 / archives)) end=$((SECONDS + warm_seconds))
	while ((SECONDS < end)); do # keep it about as busy as it can bear
		if (($(bench run --rate $rate --limit 3s --warmup 0s --duration 8s --sample 0 | tee -a "$dir/warmup.txt" | last_word))); then
			rate=$((rate * 5 / 4 + 1))
		else
			rate=$((rate * 4 / 5 + 1))
		fi
	done
	pids | while read -r pid; do taskset --all-tasks --pid --cpu-list "$server_cpus" "$pid" >/dev/null; done
}

# cpu_ticks prints the hundredths of a second of CPU that the servers have used.
cpu_ticks() { pids | while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
disk_bytes() { du --summarize --total --block-size=1 "$dir"/*/data | awk 'END { print $1 }'; }

# settle waits for background merges: until the servers use under half a core.
settle() {
	local before
	while before=$(cpu_ticks) && sleep 4 && (($(cpu_ticks) - before > 200)); do :; done
}

# climb prints the highest passing rate of a ladder that starts at $1 and grows by the factor $2.
climb() {
	local rates
	rates=$(awk -v r="$1" -v f="$2" 'BEGIN { printf "%d", r; while ((r *= f) < 5e5) printf ",%d", r }')
	bench run --rate "$rates" "${@:3}" | tee -a "$dir/runs.txt" | last_word
}

measure() {
	settle
	local before highest
	before=$(cpu_ticks)
	bench load --records "$records" --seed "$seed" --per-archive 8 --connections 16 --quiet | tee "$dir/summary"
	settle
	echo "ingest with merges: $((records * 100 / ($(cpu_ticks) - before))) records a CPU second," \
		"$(($(disk_bytes) / records)) bytes a record" | tee -a "$dir/summary"
	"tune_$side"
	highest=$(climb 100 2 --refine 3 --writes 0 --warmup 1s --duration 4s --sample 300 --seed $((seed + 100)) --json "$dir/reads.json")
	echo "highest passing rate without writes: $highest searches a second" | tee -a "$dir/summary"
	settle
	highest=$(climb $((highest / 4 + 1)) 1.5 --refine 2 --warmup 2s --duration 10s --sample 1000 --seed $((seed + 200)) --json "$dir/runs.json")
	echo "highest passing rate: $highest searches a second" | tee -a "$dir/summary"
}

mkdir -p "$work"
for side; do
	dir=$work/$side
	mkdir "$dir"
	echo "== $side: $archives archives, $records records, seed $seed, cores $server_cpus"
	trap '"stop_$side"' EXIT
	"start_$side"
	measure
	trap - EXIT
	"stop_$side"
done
