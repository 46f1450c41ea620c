package planner

import (
	"slices"

	"tidewater/internal/manifest"
	"tidewater/internal/wire"
)

// report gathers what the coverage says beyond the targets' fates.
type report struct {
	counts RuledOut
	// why has an entry for each member that the request asked about.
	why map[wire.NodeID]string
	// strangers are archives that a write token names and the roster does not.
	strangers  []string
	overloaded bool // the planner's own budget fell short
	oversize   bool // one archive's share of the page was too large to send
}

func (s *Search) beginReport() {
	if len(s.req.Why) == 0 {
		return
	}
	s.report.why = map[wire.NodeID]string{}
	for _, archive := range s.req.Why {
		if member, ok := s.roster.ByArchive(archive); ok {
			s.report.why[member.ID] = ""
		}
	}
}

func (r *report) note(id wire.NodeID, text string) {
	if r.why == nil {
		return
	}
	if _, wanted := r.why[id]; wanted {
		r.why[id] = text
	}
}

func (r *report) notNamed(id wire.NodeID) {
	r.counts.Collections++
	r.note(id, "ruled out: the search leaves this collection out")
}

func (r *report) pledged(id wire.NodeID) {
	r.counts.Pledge++
	r.note(id, "ruled out: it is silent, but its witnesses vouch that it has pledged to hold nothing in this area")
}

func (r *report) ruledOut(id wire.NodeID, cause manifest.Cause) {
	switch cause {
	case manifest.Area:
		r.counts.Area++
		r.note(id, "ruled out by area: its manifest shows no record there")
	case manifest.Time:
		r.counts.Time++
		r.note(id, "ruled out by time: its manifest shows no record of that time in the area searched")
	case manifest.Tags:
		r.counts.Tags++
		r.note(id, "ruled out by tags: its manifest shows none of them")
	case manifest.Words:
		r.counts.Words++
		r.note(id, "ruled out by words: its filter proves that no record has what the search needs")
	default:
		r.counts.Empty++
		r.note(id, "ruled out: it holds no records")
	}
}

func (r *report) eligible(id wire.NodeID, t *target) {
	switch {
	case t.silent:
		r.note(id, "eligible, since it has not vouched for a manifest lately and no pledge rules it out")
	case t.watched:
		r.note(id, "eligible, since the search must see one of its writes")
	default:
		r.note(id, "eligible, since its manifest does not rule out a match")
	}
}

// explain fills in what the request asked to have explained.
func (s *Search) explain(c *Coverage) {
	if s.req.Explain {
		c.RuledOut, c.Probes = &s.report.counts, s.probes.sent
		c.EligibleArchives = append([]string{}, s.report.strangers...)
		for i := range s.targets {
			c.EligibleArchives = append(c.EligibleArchives, s.targets[i].archive)
		}
		slices.Sort(c.EligibleArchives)
	}
	if len(s.req.Why) == 0 {
		return
	}
	c.Verdicts = map[string]string{}
	for _, archive := range s.req.Why {
		c.Verdicts[archive] = "not in this node's roster"
		if member, ok := s.roster.ByArchive(archive); ok {
			c.Verdicts[archive] = s.report.why[member.ID]
		}
	}
	for i := range s.targets {
		t := &s.targets[i]
		switch _, wanted := c.Verdicts[t.archive]; {
		case !wanted:
		case t.answered:
			c.Verdicts[t.archive] += "; it was asked, and answered"
		case t.asked:
			c.Verdicts[t.archive] += "; it was asked, and is missing: " + string(t.reason)
		default:
			c.Verdicts[t.archive] += "; it was not asked: " + string(t.reason)
		}
	}
}
