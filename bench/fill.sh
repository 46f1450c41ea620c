#!/usr/bin/env bash
# Times the filling of a new mirror over a long link, while the node takes writes.
# Usage: bench/fill.sh TIDEWATER TIDEBENCH RECORDS ROUND_TRIP MB_PER_SECOND BASE_PORT
set -euo pipefail
(($# == 6)) || { sed -n '2,3s/^# //p' "$0" >&2 && exit 1; }
tidewater=$1 tidebench=$2 records=$3 trip=$4 speed=$5 port=$6
dir=$(mktemp -d)
trap 'set +e; kill $(jobs -p) 2>/dev/null; "$tidewater" cluster down --dir "$dir/net" >/dev/null; wait; rm -rf "$dir"' EXIT
go build -C "$(dirname "$0")/../experiments/delay" -o "$dir/delay" .

"$tidewater" cluster init --dir "$dir/net" --nodes 1 --mirrors --base-port "$port" >/dev/null
settings=$dir/net/a0000/tidewater.toml
mirror=$(jq -r '.nodes[0].mirror_addr' "$dir/net/cluster.json") status=$(jq -r '.nodes[0].mirror_url' "$dir/net/cluster.json")
sed "s/^mirror = .*/mirror = \"127.0.0.1:$((port + 4))\"/" "$settings" >"$dir/mirrored.toml"
sed -i 's/^\(mirror\(_key\)\?\) = .*/\1 = ""/' "$settings"
jq '.nodes[0] |= del(.mirror_dir, .mirror_addr, .mirror_url)' "$dir/net/cluster.json" >"$dir/list" && mv "$dir/list" "$dir/net/cluster.json"
"$tidewater" cluster up --dir "$dir/net" >/dev/null
"$tidebench" load --dir "$dir/net" --records "$records" --seed 1 --quiet
"$tidewater" cluster down --dir "$dir/net" >/dev/null
cp "$dir/mirrored.toml" "$settings"

"$dir/delay" "127.0.0.1:$((port + 4))" "$mirror" "$trip" "$speed" &
"$tidewater" serve --dir "$dir/net/a0000-mirror" 2>"$dir/log" &
"$tidewater" cluster up --dir "$dir/net" >/dev/null
"$tidebench" run --dir "$dir/net" --rate 10 --writes 100 --settle 0s --warmup 0s --duration 30s --sample 0 >"$dir/run" || true
until curl --silent --fail "$status/readyz" >/dev/null; do sleep 0.1; done
echo "the node's store: $(du -sm "$dir/net/a0000/data/store" | cut -f1) MiB"
grep -E 'connected|copied|in step' "$dir/log"
grep -E '^(upserts|deletes)' "$dir/run"
