package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// admissionUnheard is how long a node that was cut off may go on leaving out an archive that is back.
const admissionUnheard = 2 * lease

// polls judges the readings of /readyz and /network. Those of one node never overlap.
func (j *judge) polls() {
	previous, reached := map[machine]*history.Poll{}, map[machine][]int64{}
	var shown []*history.Poll
	for _, p := range j.Polls {
		m := machineOf(&p.Call)
		if !p.Network && p.Failure == "" && !p.Mirror {
			j.spoke(&p.Call, p.Node, p.OK(), "was ready")
		}
		for name, count := range p.Counters {
			j.report.Seen["since the nodes' last starts: "+name] += count
		}
		if len(p.Versions) != len(j.Archives) {
			continue
		}
		if before := previous[m]; before != nil && (before.Connection == p.Connection || j.keptVersions(before, p)) {
			for a, version := range p.Versions {
				if version >= 0 || version != history.Withheld && !j.rekeyed(a, before.Sent-admissionUnheard, p.Done) {
					j.expect(ForwardOnly, &p.Call, version >= reached[m][a], "the version of %s fell from %d to %d", j.Archives[a], reached[m][a], version)
					reached[m][a] = version
				}
			}
		} else {
			reached[m] = slices.Clone(p.Versions)
		}
		previous[m] = p
		// A version that any node has shown was the owner's, so the owner may never show less. Release 0.4.0 does while it says that it may lag.
		var highest int64
		lags := p.MayLag && j.beforeNewProgram(&p.Call)
		for _, earlier := range shown {
			if earlier.Done <= p.Sent && (!lags || machineOf(&earlier.Call) == m) {
				highest = max(highest, earlier.Versions[p.Node])
			}
		}
		if own := p.Versions[p.Node]; !p.Mirror && (own >= 0 || own != history.Withheld && !j.rekeyed(p.Node, p.Sent, p.Done)) {
			j.expect(OwnVersion, &p.Call, own >= highest, "its own version fell from %d to %d", highest, own)
		}
		shown = append(shown, p)
	}
}

// beforeNewProgram reports whether a call was answered by a machine that still ran release 0.4.0.
func (j *judge) beforeNewProgram(call *history.Call) bool {
	return slices.ContainsFunc(j.Faults, func(f *history.Fault) bool {
		return f.Kind == history.NewProgram && call.Done <= f.At && slices.Contains(f.Archives, j.Machine(call))
	})
}

// keptVersions reports whether a node had the same key at two polls, and ran a release that shows no lower version after a restart.
func (j *judge) keptVersions(before, after *history.Poll) bool {
	return !j.rekeyed(after.Node, before.Sent, after.Done) && before.Sent > j.faults.upgraded
}

// healing judges the audit: every node must have passed each of its steps.
func (j *judge) healing() {
	steps := []string{"become ready", "take a write", "have its records listed", "see every member fresh and synced, with its version", "give a complete answer"}
	passed := map[machine]*[5]bool{}
	for node := range j.Archives {
		passed[machine{node, false}], passed[machine{node, true}] = new([5]bool), new([5]bool)
	}
	var audit *history.Call
	mirrors := false
	for _, p := range j.Polls {
		if m := passed[machineOf(&p.Call)]; p.Final {
			audit, mirrors = &p.Call, mirrors || p.Mirror
			m[0], m[3] = m[0] || !p.Network && p.OK(), m[3] || p.Healed(len(j.Archives))
		}
	}
	if audit == nil {
		return
	}
	for _, w := range j.Writes {
		if w.Final && w.OK() {
			passed[machineOf(&w.Call)][1] = true
		}
	}
	for _, s := range j.Searches {
		if s.Final && s.OK() && s.Query.Archives == nil {
			passed[machineOf(&s.Call)][4] = true
		} else if s.Final && s.OK() && !s.Next {
			passed[machine{s.Query.Archives[0], s.Mirror}][2] = true
		}
	}
	for i := range 2 * len(j.Archives) {
		if call := (&history.Call{Node: i / 2, Mirror: i%2 == 1, Sent: audit.Sent}); mirrors || !call.Mirror {
			failed := slices.Index(passed[machineOf(call)][:], false)
			j.expect(Heals, call, failed < 0, "after the faults it did not %s", steps[max(failed, 0)])
		}
	}
}
