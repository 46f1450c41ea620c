package judge

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/testing/tidebench/history"
)

// page is a search whose coverage makes sense.
type page struct {
	*history.Search
	parts    []part
	asOf     history.Time // the earliest that it can mean
	previous *version     // the last record of the page before, or nil
	shown    []*version
	tokens   []*history.Write // named by after, and not lost since
	known    []*history.Write // those, and the writes that the page shows a part of
}

func (j *judge) search(s *history.Search) {
	if s.Failure != "" {
		j.count("searches", &s.Call)
		hungUp := s.Failure == history.Broken && !j.faults.stopped(&s.Call).touch(&s.Call)
		if (hungUp || s.Failure == history.Pending) && !s.Final {
			j.onTime(j.untilKilled(*s))
		}
		return
	}
	if j.onTime(s); s.Status == 429 && s.Items == nil {
		j.overShare(&s.Call, s.Options.DeadlineMS)
		j.expect(TrueCoverage, &s.Call, s.Coverage != nil && s.Coverage.Status == "refused" && s.Coverage.Asked == 0, "a 429 has the coverage %+v", s.Coverage)
		j.count("searches", &s.Call)
		return
	}
	parts, err := readCoverage(s, j.Archives)
	if !j.expect(TrueCoverage, &s.Call, err == nil, "%v", err) {
		return
	}
	j.report.Seen["searches: "+s.Coverage.Status]++
	if !s.Coverage.UnconfirmedSince.IsZero() && s.OK() { // no fault makes a clone, so these are held to all that others are
		j.report.Seen["searches under a home lease"]++
	}
	p := &page{Search: s, parts: parts, asOf: s.Sent - lease}
	if earliest, latest, ok := j.clocks.asOf(s); ok {
		p.asOf = max(p.asOf, min(earliest, s.Sent))
		j.expect(AsOf, &s.Call, latest >= s.Sent-lease && earliest <= s.Done, "as_of is %d ms from the start", (latest-s.Sent)/history.Millisecond)
	}
	for a, part := range parts {
		if part != untold {
			j.read(&s.Call, a, part == answered, "answered a search")
		}
		if part == ruledOut && j.faults.down[a].cover(&history.Call{Sent: s.Sent - lease, Done: s.Done}) {
			j.report.Seen["eliminations of a node down for over 30 s"]++
		}
	}
	j.outranking(p)
	j.membership(p)
	j.tokens(p)
	if !s.OK() || j.records(p) {
		j.omissions(p)
	}
}

// outranking judges the number of outranked archives: an eligible one that could not answer, and is not
// missing, must be among them. What they hide is judged with the other omissions.
func (j *judge) outranking(p *page) {
	if p.Coverage.Outranked == 0 {
		return
	}
	j.report.Seen["searches with outranked archives"]++
	silent := 0
	for a, part := range p.parts {
		if part == outranked && (j.faults.mute(a, &p.Call) || j.faults.old[a].cover(&p.Call)) {
			silent++
		}
	}
	if silent > 0 {
		j.report.Seen["searches that outranked a silent node"]++
		j.expect(TrueCoverage, &p.Call, silent <= p.Coverage.Outranked, "%d could not answer, but %d are outranked", silent, p.Coverage.Outranked)
	}
}

// untilKilled ends a search whose connection a kill broke at the signal, since no reply could follow that.
func (j *judge) untilKilled(s history.Search) *history.Search {
	for _, dying := range j.faults.dying[j.Machine(&s.Call)] {
		if s.Failure == history.Broken && dying.from <= s.Arrived && s.Arrived <= dying.to {
			s.Arrived = dying.from
		}
	}
	return &s
}

func (j *judge) onTime(s *history.Search) {
	due := s.Left + history.Time(s.Options.DeadlineMS)*history.Millisecond + s.Transit
	// Only a stall between the deadline and the reply can have delayed it.
	var stalled history.Time
	for _, stall := range s.Stalls {
		stalled += max(0, min(stall.To, s.Arrived)-max(stall.From, due))
	}
	late := s.Arrived - due - grace
	// A stall counts only if it was a fault that the history notes. Once that has ended, the node has one deadline more.
	// A search that expired during the fault may wait its turn among all others that did, which go after fresh ones.
	const backlog = 10 * history.Second
	stopped := slices.ContainsFunc(j.faults.stopped(&s.Call), func(down span) bool {
		allowed := due - s.Left + grace
		if due <= down.to {
			allowed = backlog
		}
		return down.from <= s.Arrived && s.Left <= down.to && s.Arrived-allowed <= down.to
	})
	if late > 0 && late <= stalled && stopped {
		j.report.Tallies[OnTime].Excused++
	} else {
		j.expect(OnTime, &s.Call, late <= 0, "the reply came %d ms after the deadline, with %d ms of stalls", (late+grace)/history.Millisecond, stalled/history.Millisecond)
	}
	if s.Coverage != nil && slices.ContainsFunc(s.Coverage.Missing, func(m history.Missing) bool { return m.Reason == "timeout" }) {
		j.report.Seen["searches that gave up on a node"]++
	}
}

// tokens judges the tokens of writes that are gone for good, and keeps the others for omissions.
func (j *judge) tokens(p *page) {
	for _, token := range p.Options.After {
		w := j.byToken[token]
		switch {
		case w == nil || j.rekeyed(w.Node, w.Sent, p.Done) || p.Query.Archives != nil && !slices.Contains(p.Query.Archives, w.Node):
		case j.faults.lost(w, p.Sent):
			j.expect(After, &p.Call, p.parts[w.Node] == missing, "the write of %s was lost, but its node is not missing", token)
		default:
			p.tokens, p.known = append(p.tokens, w), append(p.known, w)
		}
	}
}

// compare orders two records as a page by time does.
func (j *judge) compare(p *page, a, b *version) int {
	byTime := cmp.Compare(b.Start, a.Start)
	if p.Options.Order == history.Oldest {
		byTime = -byTime
	}
	return cmp.Or(byTime, strings.Compare(j.Archives[a.key.archive], j.Archives[b.key.archive]), strings.Compare(a.ID, b.ID))
}

// records judges what a page shows, and reports whether all of it is known.
func (j *judge) records(p *page) bool {
	if p.Previous != nil {
		if p.previous = j.versions[*p.Previous]; p.previous == nil {
			return false
		}
	}
	j.expect(p.check(), &p.Call, len(p.Items) == p.Options.Limit || len(p.Items) < p.Options.Limit && !p.Next,
		"%d records with limit %d; next link: %t", len(p.Items), p.Options.Limit, p.Next)
	before := p.previous
	for _, item := range p.Items {
		v := j.returned(&p.Call, item)
		if v == nil {
			return false
		}
		inOrder := before == nil || p.Options.Order == history.Relevance && before != v || j.compare(p, before, v) < 0
		j.expect(p.check(), &p.Call, inOrder && !p.shows(v.key) && p.Query.Match(item.Archive, v.Record), "%s is out of order, repeated or no match", v.ID)
		j.deletedInFlight(&p.Call, p.Transit, v)
		before, p.shown, p.known = v, append(p.shown, v), append(p.known, v.write)
	}
	return true
}

func (p *page) check() Check {
	if p.Previous != nil {
		return Paging
	}
	return ExactPage
}

func (p *page) shows(k *key) bool {
	return slices.ContainsFunc(p.shown, func(v *version) bool { return v.key == k })
}

// omissions judges what a reply leaves out: eliminated archives, records that belong on the page, and the count.
func (j *judge) omissions(p *page) {
	var least, most int
	deleted := false
	for _, k := range j.candidates(&p.Query, p.Done) {
		part := p.parts[k.archive]
		if part == missing || !p.OK() && part != ruledOut {
			continue
		}
		// An archive that answered did so from its current records. Another may have been ruled out or outranked as of as_of.
		from := p.asOf
		if part == answered {
			from = p.Sent
		}
		matches := func(v *version) bool { return mustShow(&p.Call, v) && p.Query.Match(k.archive, v.Record) }
		mayMatch := func(v *version) bool { return mayShow(&p.Call, v) && p.Query.Match(k.archive, v.Record) }
		if slices.ContainsFunc(k.possible(p.Sent, p.Done, nil), mayMatch) {
			most++
		} else if !deleted && part == answered && k.deleted(p.Sent) {
			deleted = j.expect(Deleted, &p.Call, true, "") // had it been shown, returned would have said so
		}
		if part == answered && !p.shows(k) {
			j.forward(&p.Call, k, func(v *version) bool { return !matches(v) || !j.belongs(p, v) })
		}
		states := k.possible(from, p.Done, p.known)
		if part == stranger || !all(states, matches) {
			continue
		}
		least++
		if part == ruledOut || all(states, func(v *version) bool { return j.belongs(p, v) }) {
			j.expect(p.owedBy(k, states), &p.Call, p.shows(k), "%s of %s, sent at %d, is left out", k.id, j.Archives[k.archive], states[0].write.Sent)
		}
	}
	if p.OK() && p.Options.Count {
		got := -1
		if p.Matched != nil {
			got = *p.Matched
		}
		j.expect(Count, &p.Call, least <= got && got <= most, "numberMatched is %d, not %d to %d", got, least, most)
	}
}

func all(states []*version, holds func(*version) bool) bool {
	return !slices.ContainsFunc(states, func(v *version) bool { return !holds(v) })
}

// belongs reports whether a match certainly falls within the page. Scores are not worked out, so by relevance
// that is known only of a search with one page.
func (j *judge) belongs(p *page, v *version) bool {
	if p.Options.Order == history.Relevance {
		return p.previous == nil && !p.Next
	}
	return (p.previous == nil || j.compare(p, p.previous, v) < 0) &&
		(!p.Next || p.shown != nil && j.compare(p, v, p.shown[len(p.shown)-1]) <= 0)
}

// owedBy names the promise that puts a record on the page. An archive that shows a record may have been
// wrongly eliminated all the same, so a case counts by the age of its write, unless explain rules that out.
func (p *page) owedBy(k *key, states []*version) Check {
	switch w := states[0].write; {
	case slices.Contains(p.tokens, w):
		return After
	case p.Options.Explain && p.parts[k.archive] == answered:
		return Saved
	case w.Done <= p.Sent-lease:
		return Lease
	case w.Done <= p.asOf:
		return AsOf
	}
	return p.check()
}
