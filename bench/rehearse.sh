#!/usr/bin/env bash
# Runs `tidebench hosts` on this machine, with a network namespace for each host, and prints its report. Needs Linux, root and iproute2.
#
#   bench/rehearse.sh WORK TIDEBENCH FLAG... STEP...     with the flags and steps of `tidebench hosts`
#
# The hosts are s1, s2... and the drivers d1, d2..., dealt to the sites in turn. Their packets have at most 1,500 bytes.
#
#   SERVERS (4), DRIVERS (2)
#   CORES (1)       that a server has, of those that this script may use. Drivers get the cores left over, or share all
#   SITES (1)       with no delay between them
#   MEMORY_MIB      a server's memory, with its page cache, once the load has ended. This and the next need version 1 of cgroups
#   READS           what a server's disk gives in a second
#   SLOW            servers that share each core with a busy loop
#   LOSE            such as 's2/load/5 d1/trial 7/3': each host vanishes so many seconds into a step
#   REPLACE         such as 's2/20': so many seconds later it is back, with an empty disk
#   THEN            such as 'load/5 --replace load/2 warm': so many seconds into a step, or after `ended`, all get these steps and further flags
#   KEEP            if set, the hosts' data stays in WORK, where a later run can go on from `up`
set -euo pipefail
(($# >= 3)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 1; }
[[ ${REHEARSING:-} ]] || REHEARSING=1 exec unshare --net --mount "$0" "$@"
mkdir -p "$1" && rm -f "$1"/{names,hosts,*/status,*/unconfined}
work=$(realpath "$1") tidebench=$(realpath "$2") arguments=("${@:3}") cores=${CORES:-1} sites=${SITES:-1} groups=()
mapfile -t servers < <(seq -f 's%g' "${SERVERS:-4}")
mapfile -t drivers < <(seq -f 'd%g' "${DRIVERS:-2}")
mapfile -t cpus < <(taskset -cp $$ | sed 's/.*: //; s/,/\n/g' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }')

cores_of() {
	local own=("${cpus[@]:${#servers[@]} * cores}") i
	if [[ $1 == s* ]]; then
		own=()
		for ((i = 0; i < cores; i++)); do own+=("${cpus[((${1:1} - 1) * cores + i) % ${#cpus[@]}]}"); done
	fi
	((${#own[@]})) || own=("${cpus[@]}")
	tr ' ' , <<<"${own[*]}"
}

# group CONTROLLER HOST prints the folder of a host's cgroup, which is below this script's.
group() { echo "/sys/fs/cgroup/$1$(sed -n "s/^[0-9]*:$1://p" /proc/$$/cgroup)/rehearse-$$-$2"; }

# limit CONTROLLER HOST FILE VALUE
limit() {
	mkdir "$(group "$1" "$2")"
	groups+=("$(group "$1" "$2")")
	echo "$4" >"${groups[-1]}/$3"
}

# add HOST ROLE NUMBER
add() {
	local address=10.99.0.$3
	ip netns add "$1"
	ip link add "$1" master hub mtu 1500 up type veth peer eth0 netns "$1"
	ip -n "$1" -batch - <<<"address add $address/16 dev eth0"$'\nlink set eth0 mtu 1500 up\nlink set lo up'
	echo "$address $1" >>"$work/names"
	echo "$1 site$((${1:1} % sites)) $cores $2" >>"$work/hosts"
	[[ $2 == driver || -z ${MEMORY_MIB:-} ]] || limit memory "$1" memory.limit_in_bytes -1
	[[ $2 == driver || -z ${READS:-} ]] || limit blkio "$1" blkio.throttle.read_iops_device "$(stat -c %Hd:%Ld "$work") $READS"
}

# on HOST COMMAND... becomes that command.
on() {
	local folder me=$BASHPID
	for folder in "${groups[@]}"; do [[ $folder != *-$1 ]] || echo "$me" >"$folder/cgroup.procs"; done
	exec nsenter --net="/run/netns/$1" taskset -c "$(cores_of "$1")" "${@:2}"
}

start() {
	on "$1" "$tidebench" hosts --dir "$work/$1/net" --spare-dir "$work/$1/spare" --out "$work/$1" \
		--hosts "$work/hosts" --host "$1" --secret "$secret" "${arguments[@]}" >/dev/null 2>>"$work/$1.log"
}

# stop HOST ends the processes of its namespace.
stop() { ip netns pids "$1" | xargs -r kill -KILL 2>/dev/null || true; }

# reach HOST STEP waits until a host is at work in a step.
reach() { until grep -qsP "^[0-9:]+ $2: (?!waiting)" "$work/$1/status"; do sleep 0.1; done; }

# confine HOST lowers its limit on memory. The kernel cannot take the processes' own caches, so the limit goes down in
# steps while they give those back. A host that does not fit before the trials end spoils the run.
confine() {
	local folder own
	folder=$(group memory "$1")
	reach "$1" '(warm|trial).*'
	touch "$work/$1/unconfined"
	until grep -qsP '^[0-9:]+ (check|down|ended)' "$work/$1/status"; do
		own=$(awk '$1 == "rss" { print int($2 / 2^20) + 100 }' "$folder/memory.stat")
		if echo $(((own > MEMORY_MIB ? own : MEMORY_MIB) << 20)) 2>/dev/null >"$folder/memory.limit_in_bytes" && ((own <= MEMORY_MIB)); then
			rm -f "$work/$1/unconfined" && return
		fi
		sleep 0.2
	done
}

# lose HOST STEP SECONDS
lose() {
	reach "$1" "$2"
	sleep "$3"
	ip link set "$1" down
	stop "$1"
	rm -f "$work/$1/report"
	[[ " ${REPLACE:-}" =~ \ $1/([0-9]+) ]] || return 0
	sleep "${BASH_REMATCH[1]}"
	rm -rf "${work:?}/$1"
	ip link set "$1" up
	start "$1"
}

clean() {
	local host
	jobs -p | xargs -r kill 2>/dev/null || true
	for host in "${servers[@]}" "${drivers[@]}"; do
		while [[ $(ip netns pids "$host" 2>/dev/null) ]]; do stop "$host" && sleep 0.1; done
		[[ ${KEEP:-} ]] || rm -rf "${work:?}/$host"/{net,spare}
	done
	for folder in "${groups[@]}"; do until rmdir "$folder" 2>/dev/null; do sleep 0.1; done; done
}

secret=$SRANDOM$SRANDOM
mkdir -p /run/netns && mount -t tmpfs none /run/netns
trap clean EXIT
ip link add hub up type bridge
for host in "${drivers[@]}"; do add "$host" driver $((200 + ${host:1})); done
for host in "${servers[@]}"; do add "$host" server "${host:1}"; done
mount --bind "$work/names" /etc/hosts
for host in ${SLOW:-}; do
	for ((i = 0; i < cores; i++)); do on "$host" setsid sh -c 'while :; do :; done' & done
done
for host in "${servers[@]}"; do start "$host" & done
pids=()
for host in "${drivers[@]}"; do start "$host" & pids+=($!); done
disown -a # so that the shell does not report those that are killed
for host in ${MEMORY_MIB:+"${servers[@]}"}; do confine "$host" & done
while IFS=/ read -r host step seconds; do lose "$host" "$step" "$seconds" & done < <(grep -oE '[sd][0-9]+/[^/]+/[0-9]+' <<<"${LOSE:-}")
if [[ ${THEN:-} =~ ^([^/]+)/([0-9]+)\ (.*) ]]; then
	reach d1 "${BASH_REMATCH[1]}" && sleep "${BASH_REMATCH[2]}"
	while [[ ${arguments[-1]} =~ ^(measure|deal|up|load|warm|check|down)(/.)?$|^[0-9]+/ ]]; do unset 'arguments[-1]'; done
	read -ra later <<<"${THEN#*/* }" && arguments+=("${later[@]}")
	for host in "${servers[@]}"; do start "$host" & done
	for host in "${drivers[@]}"; do start "$host" & pids+=($!); done
fi
for pid in "${pids[@]}"; do tail --pid "$pid" -s 0.2 -f /dev/null; done

# The longest report is that of a driver that saw the end.
report=$(ls -S "$work"/d*/report | head -1)
cat "$report"
grep -q ' ended: done$' "${report%report}status" || { cat "${report%report}status" >&2 && exit 1; }
! compgen -G "$work/*/unconfined" >&2 || { echo "These hosts did not fit in MEMORY_MIB, so the figures do not hold for it." >&2 && exit 1; }
