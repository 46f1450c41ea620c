#!/usr/bin/env bash
# What an ask costs a head of 110 shelves, which plans nothing. Needs root, and bin/ with both programs.
#
#   head.sh load            makes the cluster, in the folder net
#   head.sh RATE MIX        about 57% of the searches of field ask the head
#
# The head has the cores HEAD and starts with THREADS, and all else has REST.
set -euo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo mtu 1500 up
trap 'bin/tidewater cluster down --dir net >/dev/null' EXIT
if [[ $1 == load ]]; then
	bin/tidewater cluster up --dir net --nodes 3 --shelves 110 --shelf-copies 1 --base-port 11600
	bin/tidebench load --dir net --records 5000000 --seed 1 --quiet
	exit
fi
TIDEWATER_TUNING=on GOMAXPROCS=${THREADS:-4} taskset -c "${HEAD:-0-7}" bin/tidewater serve --dir net/a0000 2>>net/a0000/log &
head=$!
sleep 1
GOMAXPROCS=8 taskset -c "${REST:-8-31}" bin/tidewater serve --dir net/a0001 2>>net/a0001/log &
GOMAXPROCS=8 taskset -c "${REST:-8-31}" bin/tidewater serve --dir net/a0002 2>>net/a0002/log &
sleep 1
taskset -c "${REST:-8-31}" bin/tidewater cluster up --dir net >/dev/null
sleep 3
taskset -c "${REST:-8-31}" bin/tidebench run --dir net --avoid a0000 --rate "$1" --mix "$2" --duration 15s --warmup 8s --settle 0s --sample 100 --writes "${WRITES:-0}" >run.log &
driver=$!

reading() {
	curl -s 127.0.0.1:11600/metrics | awk '/^tidewater_asks_received_total.outcome="answered"/ { a = $2 } /^tidewater_shelf_calls_total/ { c = $2 } END { printf "%d %d ", a, c }'
	cat /proc/$head/task/*/schedstat | awk '{ cpu += $1 / 1000; woke += $3 } END { printf "%.0f %d ", cpu, woke }'
	ss -Htinp | grep -A1 "pid=$head," | grep -oE '\bsegs_(out|in):[0-9]+' | awk -F: '{ all += $2 } END { printf "%d ", all }'
	sed 's|.*|/proc/&/task/*/schedstat|' net/a0000-shelf*/pid | xargs bash -c 'cat $@' - | awk '{ cpu += $1 / 1000 } END { printf "%.0f ", cpu }'
	date +%s.%N
}
sleep 12
before=$(reading)
sleep 8
after=$(reading)
wait $driver
grep -E '^ +all|refused:|^upserts' run.log | cut -c1-130
echo "$before $after" | awk '{ asks = $8 - $1; printf "%.0f asks a second. An ask: %.1f calls, %.0f us of the head, %.1f wake-ups, %.1f segments, %.0f us of shelves\n",
	asks / ($14 - $7), ($9 - $2) / asks, ($10 - $3) / asks, ($11 - $4) / asks, ($12 - $5) / asks, ($13 - $6) / asks }'
