# shellcheck shell=bash
# Runs steps side by side, for run and deep/run. The caller defines `perform STEP`.
logs=$(mktemp -d)
cores_in_all=$(nproc)
calm_patience=300 # the seconds that a lane may still spend in await_calm
trap 'for lane in $(jobs -p); do kill -- "-$lane" 2>/dev/null || true; done; exit 1' INT TERM

# What more than one lane needs is installed first, since only one apt-get can run at a time.
# A caller that needs only some of it names those programs in `tools`.
[[ -v tools ]] || tools=(ip nft strace flake8 mypy shellcheck jq ogr2ogr)
if [[ $EUID == 0 ]] && ! hash "${tools[@]}" 2>/dev/null; then
	apt-get update -qq
	DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends iproute2 nftables strace flake8 mypy shellcheck jq gdal-bin >/dev/null
fi

source .ci/apart.sh # without which no lanes run side by side

# own_cores lists the cores that this lane may use.
own_cores() { python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'; }

# stolen_ticks prints for how many hundredths of a second a hypervisor has kept them waiting.
stolen_ticks() { awk -v own=" $(own_cores) " '/^cpu[0-9]/ && index(own, " " substr($1, 4) " ") { ticks += $9 } END { printf "%d\n", ticks }' /proc/stat; }

# await_calm waits while a hypervisor withholds over a twentieth of the time that four busy loops want, since a core that stands
# still makes any program late. It comes before a step, whose verdict stands whatever follows.
await_calm() {
	local before loops began=$SECONDS most_ticks=60
	while ((SECONDS - began < calm_patience)); do
		before=$(stolen_ticks) loops=()
		for _ in 1 2 3 4; do timeout 3 sh -c 'while :; do :; done' & loops+=($!); done
		wait "${loops[@]}" || true
		(($(stolen_ticks) - before > most_ticks)) || break
		sleep 15
	done
	calm_patience=$((calm_patience - (SECONDS - began)))
	((SECONDS - began < 15)) || echo "waited $((SECONDS - began)) s for the hypervisor"
}

# attempt STEP performs it, and prints its verdict and times. The CPU time leaves out nodes that `cluster up` started.
attempt() {
	local verdict=ok before TIMEFORMAT='%0R s, CPU %0U + %0S s'
	before=$(stolen_ticks)
	{ time perform "$1" >"$logs/$1.log" 2>&1 </dev/null || verdict=FAIL; } 2>"$logs/$1.time"
	printf '%-4s %-15s %s, %d s stolen' $verdict "$1" "$(<"$logs/$1.time")" $((($(stolen_ticks) - before) / 100))
}

# steps STEP... runs them in turn, after await_calm if `timing` is set, and each beside a watcher of its cores and of the disk.
steps() {
	local step watcher longest
	for step; do
		[[ ! -v timing ]] || await_calm
		python3 .ci/stalls.py watch >>"$logs/$step.stalls" &
		watcher=$!
		attempt "$step" >"$logs/$step.verdict"
		kill $watcher || true
		wait $watcher || true
		longest=$(awk -F '\t' '$2 > ms { ms = $2; of = ", of " $3 } END { print ms + 0 " ms" of }' "$logs/$step.stalls")
		echo "$(<"$logs/$step.verdict"), longest stall $longest" | tee -a "$logs/verdicts"
	done
}

# in_spare_time STEP starts it in the background, where it gets only the time that other steps leave unused. So it must read no real clock.
# Linux divides CPU between sessions first, and nodes have sessions of their own. The step therefore needs one too, of the least weight.
in_spare_time() {
	: >"$logs/$1.stalls"
	{
		declare -p logs
		declare -f perform attempt stolen_ticks own_cores
		echo '[[ ! -w /proc/self/autogroup ]] || echo 19 >/proc/self/autogroup'
		echo 'echo "$(attempt "$1"), in spare time" | tee -a "$logs/verdicts"'
	} >"$logs/$1.sh"
	setsid chrt --idle 0 bash -u -o pipefail "$logs/$1.sh" "$1" &
}

# explained STEP prints a step's output, with the stalls beside each violation.
explained() { python3 .ci/stalls.py explain "$logs/$1.stalls" <"$logs/$1.log"; }

# listed KIND prints the tests that results.py has listed as slow or as failed, with their steps.
listed() { (cd "$logs" && awk -F '\t' -v kind="$1" '$1 == kind { $1 = ""; print substr($0, 2), "(" substr(FILENAME, 3) ")" }' ./*.log); }

# side_by_side LANE... A lane is a share of the cores, in 32nds, and the steps that run in turn on them.
# No two lanes share a core, so a test of deadlines is never starved by another lane. With fewer than `least_cores`, by default 16, the lanes run in turn.
side_by_side() {
	local lane words first own cores dealt=0 started=()
	if ((cores_in_all < ${least_cores:-16} || ${#apart[@]} == 0)) || ! command -v taskset >/dev/null; then
		for lane; do read -ra words <<<"$lane" && steps "${words[@]:1}"; done
		return
	fi
	read -ra cores < <(own_cores)
	set -m # each lane is a process group, and does not ignore SIGINT
	for lane; do
		read -ra words <<<"$lane"
		first=$((dealt * cores_in_all / 32)) dealt=$((dealt + words[0]))
		own=${cores[*]:first:dealt * cores_in_all / 32 - first}
		{ taskset --cpu-list --pid "${own// /,}" $BASHPID >/dev/null && steps "${words[@]:1}"; } &
		started+=($!)
	done
	set +m
	wait "${started[@]}" || true # report fails a step that has no verdict
}

# report LANE... prints the output of each step that did not pass, and fails if there is one.
report() {
	local lane step passed=0 failed=0
	for lane; do
		for step in ${lane#* }; do
			if grep -q "^ok  *$step " "$logs/verdicts"; then
				passed=$((passed + 1))
			else
				failed=$((failed + 1))
				printf '\n== %s failed; this is %s\n' "$step" "$logs/$step.log"
				explained "$step" | grep -Ev '^(ok +|\? +|slow|skip)\s' || true
			fi
		done
	done
	printf '\n== the slowest tests\n'
	listed slow | sort -rn | sed -n 1,15p
	for step in $(awk '$1 == "FAIL" { print $2 }' "$logs/verdicts"); do # for a reader who is shown only the end
		printf '\n== %s in short\n' "$step"
		{ explained "$step" | grep -E 'VIOLATED|--- FAIL|sent [0-9]+ to |stalls near' | head -n 9 || true; tail -n 6 "$logs/$step.log"; } | cut -c -200
	done
	printf '\n%d passed, %d failed\n' $passed $failed
	grep ^FAIL "$logs/verdicts" || true
	listed failed | sed 's/^/failed: /'
	grep -h '^SKIPPED' "$logs"/*.log || true
	echo "$SECONDS s in all; every step's output is in $logs"
	((failed == 0))
}
