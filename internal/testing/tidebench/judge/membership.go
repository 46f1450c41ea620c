package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// membership judges whom a reply counts, and marks the archives that its planner need not have known of. One that
// was admitted must be counted once it has acknowledged a write before as_of, unless the roster is in doubt
// or the search is only of other archives. A reply that counts every archive has neither excuse.
func (j *judge) membership(p *page) {
	c, unknown := p.Coverage, 0
	for a, away := range j.faults.away {
		since := p.asOf
		ofOthers := p.Query.Archives != nil && !slices.Contains(p.Query.Archives, a)
		if (c.InDoubt || !p.OK() || ofOthers) && c.Members < len(j.Archives) {
			since = 0
		}
		if !away.touch(&history.Call{Sent: since, Done: p.Done}) {
			continue
		}
		if j.faults.gone[a].cover(&p.Call) && c.Status == "complete" {
			counted := c.Members == len(j.Archives) && (!ofOthers || j.heardOfRemoval(p, a))
			j.expect(Membership, &p.Call, p.parts[a] != answered && p.parts[a] != outranked && !counted, "%s counts long after its removal", j.Archives[a])
		}
		if p.parts[a] == untold || p.parts[a] == ruledOut {
			p.parts[a] = stranger
			unknown++
		}
	}
	j.expect(Membership, &p.Call, c.Members >= len(j.Archives)-unknown, "it counts %d members", c.Members)
}

// heardOfRemoval reports whether a planner has shown, on its present disk, that it knows an archive to be gone. One
// that is cut off need not, and a search of other named archives is complete whatever the roster.
func (j *judge) heardOfRemoval(p *page, archive int) bool {
	var since history.Time
	for _, f := range j.Faults {
		removal := f.Kind == history.Removed && slices.Contains(f.Archives, j.Archives[archive])
		swap := (f.Kind == history.OldDisk || f.Kind == history.Restore) && slices.Contains(f.Archives, j.Archives[p.Node])
		if f.At <= p.Done && (removal || swap) {
			since = max(since, f.At)
		}
	}
	return slices.ContainsFunc(j.Searches, func(s *history.Search) bool {
		return s.Node == p.Node && since <= s.Sent && s.Done <= p.Sent && s.Coverage != nil && s.Coverage.Members < len(j.Archives)
	})
}

// rekeyed reports whether an archive may have had two keys between two moments.
func (j *judge) rekeyed(archive int, from, to history.Time) bool {
	return j.faults.away[archive].touch(&history.Call{Sent: from, Done: to})
}
