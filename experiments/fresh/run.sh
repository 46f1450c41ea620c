#!/usr/bin/env bash
# Loads 260 nodes, and measures their CPU under writes alone, and then their requests and CPU under searches too.
# Give it a program built with open.patch, and one without. See journal/fresh-keys.md.
#
#   experiments/fresh/run.sh TIDEWATER TIDEBENCH
set -euo pipefail
tidewater=$1 tidebench=$2 dir=$(mktemp -d)/net
trap '"$tidewater" cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
"$tidewater" cluster up --dir "$dir" --nodes 260 --base-port 5000 --wait 5m >/dev/null
"$tidebench" load --dir "$dir" --records 5000000 --seed 5521 --quiet
sleep 20
"$tidebench" run --dir "$dir" --rate 10 --writes 260 --seed 1 --warmup 20s --duration 70s --sample 0
"$tidebench" run --dir "$dir" --rate 520 --seed 2 --warmup 5s --duration 40s --sample 600
