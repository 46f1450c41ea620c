#!/usr/bin/env bash
# Prints what drifts during a long run of bench/field.sh, a line each period, until it is stopped.
# Requests and KB/s received are of every STEP-th node; the rest is of the machine.
#
#   experiments/crowd/watch.sh DIR [PERIOD [STEP]]
dir=$1 period=${2:-60} step=${3:-20}
echo "s asks+probes gossip+layers(KB/s) user/system/iowait(cores) faults/s anon/cache/disk(GB) segments"
while :; do
	jq -r ".nodes[range(3; .nodes | length; $step)].url + \"/metrics\"" "$dir/cluster.json" | xargs curl --silent --max-time 2
	cat /proc/{stat,vmstat,meminfo}
	echo "end $SECONDS $(df --output=used "$dir" | tail -1)"
	sleep "$period"
done | perl -ane '
	BEGIN { $| = 1 }
	sub rise { $now{$_[0]} - $old{$_[0]} }
	$now{$F[0] =~ s/^tidewater_//r} += $F[1];
	@now{qw(user system iowait)} = ($F[1] + $F[2], $F[3] + $F[6] + $F[7], $F[5]) if $F[0] eq "cpu";
	next if $F[0] ne "end";
	($s, $searches) = (rise("end"), rise("search_seconds_count") || 1);
	printf "%d %.1f+%.1f %.0f+%.0f %.1f/%.1f/%.1f %.0f %.0f/%.0f/%.0f %.1f\n", $F[1],
		(map { rise("search_${_}_total") / $searches } qw(asked probes)),
		(map { rise("${_}_received_bytes_total") / $s / $now{ready} / 1e3 } qw(gossip kept)),
		(map { rise($_) / $s / 100 } qw(user system iowait)), rise("pgmajfault") / $s,
		$now{"AnonPages:"} / 1e6, $now{"Cached:"} / 1e6, $F[2] / 1e6, $now{segments} / $now{ready}
		if $now{ready} && $now{ready} == $old{ready};
	%old = %now, %now = ()'
