package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// admissionUnheard is how long a node that was cut off may go on leaving out an archive that is back.
const admissionUnheard = 2 * lease

// polls judges the readings of /readyz and /network. Those of one node never overlap.
func (j *judge) polls() {
	previous, reached := map[int]*history.Poll{}, map[int][]int64{}
	var shown []*history.Poll
	for _, p := range j.Polls {
		if !p.Network && p.Failure == "" {
			j.spoke(&p.Call, p.Node, p.OK(), "was ready")
		}
		for name, count := range p.Counters {
			j.report.Seen["since the nodes' last starts: "+name] += count
		}
		if len(p.Versions) != len(j.Archives) {
			continue
		}
		if before := previous[p.Node]; before != nil && (before.Connection == p.Connection || j.keptFolder(before, p)) {
			for a, version := range p.Versions {
				if version >= 0 || !j.rekeyed(a, before.Sent-admissionUnheard, p.Done) {
					j.expect(ForwardOnly, &p.Call, version >= reached[p.Node][a], "the version of %s fell from %d to %d", j.Archives[a], reached[p.Node][a], version)
					reached[p.Node][a] = version
				}
			}
		} else {
			reached[p.Node] = slices.Clone(p.Versions)
		}
		previous[p.Node] = p
		// A version that any node has shown was the owner's, so the owner may never show less.
		var highest int64
		for _, earlier := range shown {
			if earlier.Done <= p.Sent {
				highest = max(highest, earlier.Versions[p.Node])
			}
		}
		if own := p.Versions[p.Node]; own >= 0 || !j.rekeyed(p.Node, p.Sent, p.Done) {
			j.expect(OwnVersion, &p.Call, own >= highest, "its own version fell from %d to %d", highest, own)
		}
		shown = append(shown, p)
	}
}

// keptFolder reports whether a node had the same folder at two polls, and ran a release that saves the versions which it shows.
func (j *judge) keptFolder(before, after *history.Poll) bool {
	swapped := slices.ContainsFunc(j.Faults, func(f *history.Fault) bool {
		return (f.Kind == history.OldDisk || f.Kind == history.Restore) && f.Detail != "data" &&
			before.Sent <= f.At && f.At <= after.Done && slices.Contains(f.Archives, j.Archives[after.Node])
	})
	return !swapped && !j.rekeyed(after.Node, before.Sent, after.Done) && before.Sent > j.faults.upgraded
}

// healing judges the audit: every node must have passed each of its steps.
func (j *judge) healing() {
	steps := []string{"become ready", "take a write", "have its records listed", "see every member fresh and synced", "give a complete answer"}
	passed := make([][5]bool, len(j.Archives))
	var audit *history.Call
	for _, p := range j.Polls {
		if p.Final {
			audit = &p.Call
			passed[p.Node][0] = passed[p.Node][0] || !p.Network && p.OK()
			passed[p.Node][3] = passed[p.Node][3] || p.Current == len(j.Archives)
		}
	}
	if audit == nil {
		return
	}
	for _, w := range j.Writes {
		passed[w.Node][1] = passed[w.Node][1] || w.Final && w.OK()
	}
	for _, s := range j.Searches {
		if s.Final && s.OK() && s.Query.Archives == nil {
			passed[s.Node][4] = true
		} else if s.Final && s.OK() && !s.Next {
			passed[s.Query.Archives[0]][2] = true
		}
	}
	for node := range passed {
		failed := slices.Index(passed[node][:], false)
		j.expect(Heals, &history.Call{Node: node, Sent: audit.Sent}, failed < 0, "after the faults it did not %s", steps[max(failed, 0)])
	}
}
