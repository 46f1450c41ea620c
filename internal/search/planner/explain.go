package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/ask"
)

// verdicts says why the members that are not eligible were ruled out.
type verdicts struct {
	counts coverage.RuledOut
	// why has an entry for each member that the request asked about.
	why map[wire.NodeID]string
	// counted has the count that includes each member, if a verdict may be revoked.
	counted map[wire.NodeID]*int
}

// explain names the archives for which the reason is to be kept as a sentence, as well as counted.
func (v *verdicts) explain(r *roster.Roster, archives []string) {
	if len(archives) == 0 {
		return
	}
	v.why = map[wire.NodeID]string{}
	for _, archive := range archives {
		if member, ok := r.ByArchive(archive); ok {
			v.why[member.ID] = ""
		}
	}
}

func (v *verdicts) note(id wire.NodeID, count *int, text string) {
	if *count++; v.counted != nil {
		v.counted[id] = count
	}
	if v.why == nil {
		return
	}
	if _, wanted := v.why[id]; wanted {
		v.why[id] = text
	}
}

// revoke takes back the verdict on a member that turns out to be needed.
func (v *verdicts) revoke(id wire.NodeID) {
	if count := v.counted[id]; count != nil {
		*count--
	}
}

func (v *verdicts) notSearched(id wire.NodeID) {
	v.note(id, &v.counts.Collections, "ruled out: the search leaves this collection out")
}

func (v *verdicts) byManifest(id wire.NodeID, cause manifest.Cause) {
	switch cause {
	case manifest.Area:
		v.note(id, &v.counts.Area, "ruled out by area: its manifest shows no record there")
	case manifest.Time:
		v.note(id, &v.counts.Time, "ruled out by time: its manifest shows no record of that time in the area searched")
	case manifest.Properties:
		v.note(id, &v.counts.Properties, "ruled out by properties: its manifest shows no record with the values that the filter needs")
	case manifest.Tags:
		v.note(id, &v.counts.Tags, "ruled out by tags: its manifest shows none of them")
	case manifest.Unchanged:
		v.note(id, &v.counts.Unchanged, "ruled out: its manifest shows no write since its place in the cursor")
	case manifest.Words:
		v.note(id, &v.counts.Words, "ruled out by words: its filter proves that no record has what the search needs")
	default:
		v.note(id, &v.counts.Empty, "ruled out: it holds no records")
	}
}

// explain fills in what the request asked to have explained.
func explain(c *coverage.Report, j *job, p *plan, probes int) {
	if j.Explain {
		c.RuledOut, c.Probes = new(p.ruledOut.counts), probes
		c.EligibleArchives = append([]string{}, p.strangers...)
		for i := range p.targets {
			t := &p.targets[i]
			if c.EligibleArchives = append(c.EligibleArchives, t.archive); t.outranked {
				c.OutrankedArchives = append(c.OutrankedArchives, t.archive)
			}
		}
		slices.Sort(c.EligibleArchives)
		slices.Sort(c.OutrankedArchives)
	}
	if len(j.Why) == 0 {
		return
	}
	c.Verdicts = map[string]string{}
	for _, archive := range j.Why {
		c.Verdicts[archive] = "not in this node's roster"
		if member, ok := j.roster.ByArchive(archive); ok {
			c.Verdicts[archive] = p.ruledOut.why[member.ID]
		}
	}
	for i := range p.targets {
		t := &p.targets[i]
		if _, wanted := c.Verdicts[t.archive]; wanted {
			c.Verdicts[t.archive] = t.whyEligible() + "; " + t.describe(j.Page.Order)
		}
	}
}

func (t *target) whyEligible() string {
	switch {
	case t.silent && !t.vouched:
		return "eligible, since it has not vouched for a manifest lately and no pledge rules it out"
	case t.watched:
		return "eligible, since the search must see one of its writes"
	}
	return "eligible, since its manifest does not rule out a match"
}

func (t *target) describe(order query.Order) string {
	worse := [...]string{query.Newest: "is older than", query.Oldest: "is newer than", query.Nearest: "is further away than", query.Greatest: "comes after", query.Least: "comes after"}[order]
	proof := "outranked: its manifest proves that any match of its own " + worse + " every record on this page"
	switch {
	case t.answered:
		return "it was asked, and answered"
	case t.outranked && t.asked:
		return "it was asked, but its answer was not needed. It is " + proof
	case t.outranked:
		return "it was not asked, since it is " + proof
	case t.asked:
		return "it was asked, and is missing: " + string(t.reason)
	}
	return "it was not asked: " + string(t.reason)
}

// explain lists the search's requests, in the order in which they were sent. Those for the date are there only if all were in vain.
func (cs *calls) explain(now time.Duration) []coverage.Request {
	millis := func(d time.Duration) float64 { return float64(d/(100*time.Microsecond)) / 10 }
	requests := make([]coverage.Request, 0, len(cs.list))
	for i := range cs.list {
		c := &cs.list[i]
		if c.request.Op == ask.OpDate && cs.timekeeper.proved() {
			continue
		}
		member, _ := cs.job.roster.ByID(c.to.Member())
		requests = append(requests, coverage.Request{
			Archive: member.Archive, Mirror: !c.to.IsFirst(), For: c.request.Purpose().String(), Relayed: c.path.Relayed, Replied: c.took > 0, Failure: c.why, Said: c.said,
			SentMS: millis(c.sent - cs.job.start.Mono), WaitedMS: millis(cmp.Or(c.took, now-c.sent)), RoundTripMS: millis(c.path.RTT),
		})
	}
	return requests
}
