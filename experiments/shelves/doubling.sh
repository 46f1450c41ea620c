#!/usr/bin/env bash
# Prints the goodput of one archive at several rates for each shelf, with 2, 4 and 8 shelves.
# Usage: doubling.sh BIN DIR RECORDS SEED PORT. BIN has both programs, built with slow-shelves.patch. See journal/shelves-at-size.md.
set -euo pipefail
bin=$1 dir=$2
trap '"$bin/tidewater" cluster down --dir "$dir"' ERR
for shelves in 2 4 8; do
	GOMAXPROCS=1 TIDEWATER_TUNING=off "$bin/tidewater" cluster up --dir "$dir" --nodes 1 --shelves $shelves --base-port "$5"
	"$bin/tidebench" load --dir "$dir" --records "$3" --seed "$4" --quiet
	cat "$dir"/*/data/*.seg >/dev/null
	run=("$bin/tidebench" run --dir "$dir" --writes 0.25 --sample 0 --settle 0s --keep-going --deadline-ms 3000 --limit 3s)
	"${run[@]}" --seed 1 --rate $((40 * shelves)) --duration $((240 / shelves))s >/dev/null # each page's first touch is a fault
	"${run[@]}" --seed 2 --rate "$(seq -s, $((40 * shelves)) $((10 * shelves)) $((90 * shelves)))" --warmup 2s --duration 12s | grep -E 'goodput|asks a second'
	"$bin/tidewater" cluster down --dir "$dir"
	rm -r "$dir"
done
