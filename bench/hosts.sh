#!/usr/bin/env bash
# Lays out, loads, runs, checks and reports an alliance on several Linux machines. Needs curl and Python 3.
#
#   bench/hosts.sh DIR lay-out --hosts FILE FLAG...      once, with the flags of `tidebench lay-out`; then copy DIR to every machine
#
# FILE has a line for each machine: its name, site and cores, and then `server` or `driver`. Every site needs a driver.
# Run each further step on all of them at once. Their clocks must agree within 100 ms.
#
#   bench/hosts.sh DIR HOST up                           also starts again what has stopped
#   bench/hosts.sh DIR HOST load [FLAG...]               with flags of `tidebench load`; it can be repeated
#   bench/hosts.sh DIR HOST warm [PERCENT]               reads the segments, as days of searches would have; give 52 if they do not fit in memory
#   bench/hosts.sh DIR HOST run SEED RATE SECONDS [FLAG...]   `offer` and then `check`
#   bench/hosts.sh DIR HOST offer SEED RATE SECONDS [FLAG...] with a new seed, and flags of `tidebench run`
#   bench/hosts.sh DIR HOST check SEED [FLAG...]         with flags of `tidebench report`; the first driver prints the report
#   bench/hosts.sh DIR HOST down
#
# Each machine offers DIR/public to the others for reading, on PORT (9990). It has logs and results, and no keys.
# GONE lists machines that are lost, WARMUP (10) is in seconds, and BIN is a folder with the two programs.
set -euo pipefail
export LC_ALL=C
(($# >= 3)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 1; }
dir=$1 host=$2 bin=${BIN:-$(dirname "$0")/../bin} port=${PORT:-9990} warmup=${WARMUP:-10}
[[ $host != lay-out ]] || exec "$bin/tidebench" lay-out --dir "$dir" "${@:3}"

# hosts [CONDITION] lists the machines that are not gone, for which an expression of name, site and role holds.
hosts() { awk -v gone=" ${GONE:-} " '{ name = $1; site = $2; role = $4 } NF && !index(gone, " " name " ") && ('"${1:-1}"') { print name }' "$dir/hosts"; }
drivers() { hosts 'role == "driver"'; }
servers() { hosts 'role == "server"'; }
# share HOST prints a machine's place among those on its input, as K/N.
share() { awk -v host="$1" '$1 == host { k = NR - 1 } END { print k "/" NR }'; }
corpus() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1" <"$dir/bench/corpus.json"; }

# publish NAME COMMAND... offers the command's output to the others, whole or not at all.
publish() { "${@:2}" >"$dir/$1.part" && mv "$dir/$1.part" "$dir/public/$1"; }

# fetch HOST NAME FILE waits for what a machine publishes: for 15 minutes while it answers, and for half a minute once it does not.
fetch() {
	local began=$SECONDS heard=$SECONDS not_found=22
	until curl --silent --fail --connect-timeout 10 --speed-time 20 --output "$3" "http://$1:$port/$2"; do
		(($? != not_found)) || heard=$SECONDS
		((SECONDS < began + 900 && SECONDS < heard + 30)) || { echo "$1 has not published $2" >&2 && return 1; }
		sleep 1
	done
}

# gather NAME FOLDER [COMMAND] fetches a file of every server. For one that is lost, the command gets its name and prints the file.
gather() {
	local pids=()
	mkdir -p "$2"
	for from in $(servers); do { fetch "$from" "$1" "$2/$from" || "${3:-false}" "$from" >"$2/$from"; } & pids+=($!); done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

up() {
	mkdir -p "$dir/public"
	if ! curl --silent --output /dev/null "http://$host:$port/"; then
		python3 -m http.server --bind "$host" --directory "$dir/public" "$port" &>/dev/null &
		echo $! >"$dir/public.pid"
	fi
	drivers | grep -qxF "$host" || "$bin/tidewater" cluster up --dir "$dir" --host "$host" --wait 5m
}

down() {
	"$bin/tidewater" cluster down --dir "$dir"
	kill "$(<"$dir/public.pid")" && rm "$dir/public.pid"
}

# load publishes when it ended, since the check must know when the last one did.
load() {
	! grep -qF "\"url\": \"http://$host:" "$dir/cluster.json" ||
		"$bin/tidebench" load --dir "$dir" --host "$host" --corpus "$(corpus name)" --records "$(corpus records)" --seed "$(corpus seed)" --quiet "$@"
	publish corpus.json cat "$dir/bench/corpus.json"
}

# warm [PERCENT] reads that much from the end of each segment, and then the word filters. The indexes are the last 52%.
warm() {
	find "$dir" -name '*.seg' -printf '%s %p\n' | while read -r size file; do printf -- '-c%d\0%s\0' $((size * ${1:-100} / 100)) "$file"; done |
		{ xargs -0r -P4 -n2 tail || true; } | cat >/dev/null # a merge may remove a file meanwhile
	find "$dir" \( -name '*.tier' -o -name '*.layers' \) -exec cat {} + &>/dev/null || true
}

# last_load prints the note of the load that ended last.
last_load() {
	gather corpus.json "$dir/loads"
	python3 -c 'import json, sys; print(max((open(path).read() for path in sys.argv[1:]), key=lambda note: json.loads(note)["loaded"]))' "$dir"/loads/*
}

# counters prints this machine's ticks in all, idle and stolen, its processes' ticks and anonymous pages, its bytes sent, and its KiB read from disk.
counters() {
	local pids
	mapfile -t pids < <(find "$dir" -maxdepth 2 -name pid -exec awk '{ print "/proc/" $1 }' {} +)
	awk '$1 == "cpu" { printf "%.0f %.0f %.0f ", $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9, $5 + $6, $9 }' /proc/stat
	{ cat /dev/null "${pids[@]/%//stat}" 2>/dev/null || true; } | awk '{ n += $14 + $15 } END { printf "%.0f ", n }'
	{ cat /dev/null "${pids[@]/%//statm}" 2>/dev/null || true; } | awk '{ n += $2 - $3 } END { printf "%.0f ", n }'
	awk -F'[: ]+' 'NR > 2 { sub(/^ +/, ""); if ($1 != "lo" && $10 > most) most = $10 } END { printf "%.0f ", most }' /proc/net/dev
	awk '$1 == "pgpgin" { print $2 }' /proc/vmstat
}

# usage SECONDS prints this machine's name, the percent of its time that was busy and stolen, its processes' cores and GiB, and its Mbit/s sent and MiB/s read.
usage() {
	{ counters && sleep "$1" && counters; } | awk -v host="$host" -v s="$1" '{ for (i = 1; i <= NF; i++) d[i] = $i - d[i]; pages = $5 }
		END { printf "%s %.0f %.0f %.2f %.1f %.0f %.0f\n", host, 100 - 100 * d[2] / d[1], 100 * d[3] / d[1], d[4] / 100 / s, pages / 262144, d[6] * 8e-6 / s, d[7] / 1024 / s }'
}

drive() {
	local site
	site=$(awk -v host="$host" '$1 == host { print $2 }' "$dir/hosts")
	touch "$dir/began"
	"$bin/tidebench" run --dir "$dir" --seed "$1" --rate "$2" --duration "$3s" --warmup "${warmup}s" --settle 0s \
		--share "$(drivers | share "$host")" --near "$(hosts "site == \"$site\"" | paste -sd,)" "${@:4}" >/dev/null ||
		echo "$host has no log of this run, so its check will fail" >&2 # its writes must still be published
	find "$dir/bench" -type f -newer "$dir/began" -printf '%f\n' | publish "run-$1.tgz" tar -C "$dir/bench" -c -I 'gzip -1' -T -
}

# offer starts at the moment that the first driver names, once all drivers are there.
offer() {
	local first
	first=$(drivers | head -1)
	[[ ! -e $dir/start-$1 ]] || { echo "seed $1 has been run: give a new one" >&2 && exit 1; }
	publish "here-$1" true
	if [[ $host == "$first" ]]; then
		[[ -e $dir/public/loaded.json ]] || publish loaded.json last_load
		for from in $(drivers); do fetch "$from" "here-$1" /dev/null; done
		publish "start-$1" date -d '3 seconds' +%s
	fi
	fetch "$first" "start-$1" "$dir/start-$1"
	fetch "$first" loaded.json "$dir/bench/corpus.json"
	while ((EPOCHSECONDS < $(<"$dir/start-$1"))); do sleep 0.1; done
	publish "usage-$1" true # in case this machine loses power
	{ sleep "$warmup" && publish "usage-$1" usage "$3"; } &
	if drivers | grep -qxF "$host"; then drive "$@"; fi
	wait $!
}

# machines prints the usage of the servers in a folder: in all, and of the median one and the busiest.
machines() {
	servers | sed "s|^|$1/|" | xargs cat | sort -k2,2nr | awk '
		BEGIN { print "machine busy% stolen% cores GiB Mbit/s read-MiB/s" }
		{ line[NR] = $0; cores += $4; sent += $6 } NR <= 5
		END { print line[int((NR + 1) / 2)], "(the median)"; printf "%d servers: their processes used %.1f cores, and they sent %.0f Mbit/s\n", NR, cores, sent }'
}

# take_pack SEED DRIVER unpacks what a driver recorded. Each machine passes it on to two more, since it is too large for the driver to send to all.
take_pack() {
	local pack=pack-$1-$2 parent
	parent=$({ echo "$2" && hosts "name != \"$2\"" | sort --random-sort --random-source <(yes "$2"); } |
		awk -v host="$host" '{ name[NR] = $1 } $1 == host && NR > 1 { print name[int(NR / 2)] }')
	[[ $parent ]] && fetch "$parent" "$pack" "$dir/$pack" || fetch "$2" "run-$1.tgz" "$dir/$pack"
	tar -C "$dir/bench" -xzf "$dir/$pack"
	mv "$dir/$pack" "$dir/public"
}

# scan SERVER prints what that server's share of the records holds for the sampled searches.
scan() { "${report[@]}" --share "$(servers | share "$1")" "${logs[@]}"; }

# check needs the writes of every run so far, and not only this one's.
check() {
	local report=("$bin/tidebench" report --dir "$dir" --clock-slack 100ms "${@:2}") results=$dir/results/$1 runs=("$dir"/start-*) pids=()
	for seed in "${runs[@]##*-}"; do
		for from in $(drivers); do [[ -e $dir/public/pack-$seed-$from ]] || take_pack "$seed" "$from" & pids+=($!); done
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
	local logs=("$dir/bench/log-$1"-*) scanned
	scanned=scan-$1-${#runs[@]}-$(hosts | wc -l)
	drivers | grep -qxF "$host" || [[ -e $dir/public/$scanned ]] || publish "$scanned" scan "$host"
	[[ $host == "$(drivers | head -1)" ]] || return 0
	gather "usage-$1" "$results/usage" true &
	local gathering=$!
	gather "$scanned" "$results/$scanned" scan
	wait "$gathering"
	{ machines "$results/usage" && "${report[@]}" --scans "$results/$scanned" --json "$results/report.json" "${logs[@]}"; } | tee "$results/report.txt"
}

run() {
	offer "$@"
	check "$1"
}

[[ $3 =~ ^(up|load|warm|run|offer|check|down)$ ]] || { echo "there is no step named $3" >&2 && exit 1; }
hosts | grep -qxF "$host" || { echo "$host is not in $dir/hosts" >&2 && exit 1; }
"${@:3}"
