#!/usr/bin/env bash
# Prints the CPU that a record takes on each way into an archive, in µs. All run at once, on about 20 cores.
#   run.sh prepare SAMPLES    builds the programs, and makes inputs from the folder of sample files
#   run.sh
#   run.sh imports [FOLDER]   only the two imports, by the tidewater in that folder
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$PWD/bin/loadcost
export PATH=$work:$PATH TIMEFORMAT='%U %S %R'

prepare() {
	mkdir -p "$work"
	go build -o "$work/" ./cmd/tidewater ./cmd/tidebench
	(cd experiments && go build -o "$work/" ./loadcost)
	loadcost -print -records 1000000 >"$work/field.ndjson"
	python3 experiments/loadcost/repeat.py 400000 "$1"/noaa-incidents-*.csv >"$work/incidents.csv"
	for file in noaa-incidents-oil.csv noaa-storm-events-new-york.csv sargassum-dwc-event.csv naip-stac-items.ndjson; do
		tidewater import --print "$1/$file" >"$work/${file%.*}.lines" 2>/dev/null || true # some rows have no time
	done
}

# ticks prints the CPU so far of a cluster's processes.
ticks() {
	for pid in $(pgrep -f "tidewater .*$1/"); do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'
}

# written prints the bytes that they have written so far, to files and sockets.
written() {
	for pid in $(pgrep -f "tidewater .*$1/"); do cat "/proc/$pid/io"; done | awk '$1 == "wchar:" {sum += $2} END {printf "%.0f\n", sum}'
}

# whole NAME RECORDS PORT INIT-FLAGS COMMAND... runs a command in a cluster's folder, and waits until the cluster is idle.
whole() {
	local name=$1 records=$2 dir=$work/net$3 own before
	# shellcheck disable=SC2086 # several flags
	tidewater cluster init --dir "$dir" --nodes 1 --base-port "$3" $4 >/dev/null
	tidewater cluster up --dir "$dir" >/dev/null
	own=$({ time (env -C "$dir" "${@:5}" >"$dir/log" 2>&1 || tail -n 2 "$dir/log" >&3); } 3>&2 2>&1)
	while before=$(ticks "$dir") && sleep 10 && (($(ticks "$dir") - before > 30)); do :; done
	echo "$own $(ticks "$dir") $(written "$dir") $(du -sb "$dir" | cut -f 1)" | awk -v name="$name" -v n="$records" '{
		a = ($1 + $2) * 1e6 / n; b = $4 * 1e4 / n
		printf "%s %.1f+%.1f=%.1f in %.1f s, and wrote %.1f bytes for each kept\n", name, a, b, a + b, $3, $5 / $6
	}'
	tidewater cluster down --dir "$dir" >/dev/null
	rm -r "$dir"
}

phases() {
	mkdir -p "$work/$1"
	echo "$1 $(loadcost -dir "$work/$1" "${@:2}" | sed -E 's/^[0-9]+ records: //; s/; .*//')"
}

imports() {
	whole ndjson 1000000 21100 "" tidewater import --bulk --url http://127.0.0.1:21100 --token-file a0000/write.token "$work/field.ndjson" &
	whole csv 400000 21200 "" tidewater import --bulk --url http://127.0.0.1:21200 --token-file a0000/write.token "$work/incidents.csv" &
}

if [ "${1:-}" = imports ]; then
	PATH=${2:-$work}:$PATH
	imports
	wait
	exit
elif [ "${1:-}" = prepare ]; then
	prepare "$2"
	exit
fi
phases piece -profile "$work/piece.prof" &
whole direct 16000000 21000 "--shelves 2 --shelf-copies 1 --head-records 1000" tidebench load --dir . --records 16000000 --seed 412 --quiet &
imports
for lines in "$work"/*.lines; do
	name=$(basename "$lines" .lines)
	for most in 100000 1000000; do
		phases "${name:0:9}$most" -file "$lines" -most "$most" &
	done
done
wait
