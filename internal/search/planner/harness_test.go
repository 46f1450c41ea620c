package planner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// owner is a member that answers by scanning a list.
type owner struct {
	archive  string
	records  []*record.Record
	pub      *manifest.Publisher
	manifest *manifest.Manifest
	link     wire.Path
	paused   bool
	delay    time.Duration // beyond the round trip
	asks     int
	// firstLimit and lastLimit are those of its first and last ask. A generous owner sends every hit's record.
	firstLimit, lastLimit int
	generous              bool
	// seq stands for the state of records, unless the owner is terse and does not say it. Unless it is forgetful, kept
	// has the owner as it was at each ask, for the pieces that follow.
	seq              uint64
	terse, forgetful bool
	kept             map[uint64]*owner
	// before runs ahead of each answer, and alter may change the reply.
	before func(round int)
	alter  func(op ask.Op, reply *ask.Reply)
}

type parcel struct {
	at   time.Duration
	to   wire.MachineID
	body []byte
}

// world is one planner, member 0, among owners, in virtual time.
type world struct {
	t         testing.TB
	now       clock.Instant
	owners    []*owner
	copies    map[wire.MachineID]*owner // the machines other than the members' first
	view      *view.Table
	planner   *Planner
	members   *rostertest.Alliance
	mail      []parcel
	probes    int
	proofRoom int  // the most bytes that a keeper sends, unless it is zero
	noHints   bool // keepers are of release 0.5.0
	lag       time.Duration
	blamed    []string
	asked     func(ask.Search) // if not nil, sees each that an owner gets
	// perReading is how long the work between two readings of the clock takes, within a step.
	perReading time.Duration
}

func newWorld(t testing.TB, n int, seed uint64) *world {
	w := &world{t: t, now: clock.Instant{Wall: 1.8e15, Mono: time.Hour}, members: rostertest.New(n, 1), copies: map[wire.MachineID]*owner{}}
	w.view = view.New(w.members.Roster)
	for _, m := range w.members.Roster.Members {
		w.owners = append(w.owners, &owner{archive: m.Archive, link: wire.Path{State: wire.Up, RTT: time.Millisecond, Offers: wire.Offered}})
	}
	w.planner = New(Config{
		View: w.view, Layers: keeper{w, 0}, Net: wire.Over(w), Rand: rand.New(rand.NewPCG(seed, 0)),
		Clock: func() clock.Instant {
			if w.perReading > 0 { // other tests read it from several goroutines
				w.now = w.now.Add(w.perReading)
			}
			return w.now
		},
		Lag:       func() time.Duration { return w.lag },
		Admission: admission.New(admission.Nobody, func() int { return len(w.owners) }),
		BadReply:  func(archive string, _ error) { w.blamed = append(w.blamed, archive) },
		JudgeSelf: func(p *manifest.Pruner) (manifest.Judgement, bool) {
			if pub := w.owners[0].pub; pub != nil {
				return pub.JudgeSelf(p), true
			}
			return manifest.Judgement{}, true
		},
	})
	return w
}

func (w *world) add(member int, id string, minute int, text string) {
	w.owners[member].add(w.t, id, minute, text)
}

func (o *owner) add(t testing.TB, id string, minute int, text string) {
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":%q,"title":%q}}`,
		id, time.Unix(int64(minute)*60, 0).UTC().Format(time.RFC3339), text))
	if err != nil {
		t.Fatal(err)
	}
	o.records, o.seq = append(o.records, r), o.seq+1
}

// publish gives the planner a fresh manifest of every owner.
func (w *world) publish() {
	for id, o := range w.owners {
		var st manifesttest.Store
		st.Apply(o.records)
		w.publishBy(st.Config(wire.NodeID(id), w.members.Keys[id]), 1)
	}
}

func (w *world) publishBy(cfg manifest.Config, epoch uint64) {
	o, pub := w.owners[cfg.Self], manifest.OpenPublisher(cfg, clock.Instant{})
	var err error
	pub.SetRoster(w.members.Roster)
	for more := true; more; {
		if more, err = pub.Maintain(w.now); err != nil {
			w.t.Fatal(err)
		}
	}
	pub.Start(epoch)
	release, _ := pub.Tick(w.now)
	o.pub, o.manifest = pub, release.Manifest
	w.view.Write(func(s *view.State) { s.Set(release.Manifest, w.now) })
}

// keeper holds the layers that are a member's duty, and its own.
type keeper struct {
	*world
	id wire.NodeID
}

func (k keeper) Held(owner wire.NodeID, slice int) []*tier.Slice {
	if groups := manifest.Groups(k.members.Roster); owner != k.id && manifest.SliceGroup(owner, slice, groups) != manifest.Group(k.id, groups) {
		return nil
	}
	return k.owners[owner].pub.Held(owner, slice)
}

// copy gives a member one more machine, with the same records, and returns that.
func (w *world) copy(member wire.NodeID) *owner {
	m := &w.members.Roster.Members[member]
	id := member.Machine(len(m.Machines))
	m.Machines = append(m.Machines, roster.Machine{ID: id})
	w.copies[id] = new(*w.owners[member])
	return w.copies[id]
}

func (w *world) machine(id wire.MachineID) *owner {
	if id.IsFirst() {
		return w.owners[id.Member()]
	}
	return w.copies[id]
}

// start starts a search as if the pledges named all copies.
func (w *world) start(req Request) *Search {
	s := w.planner.Start(w.now, req, func() {})
	for i, t := range s.plan.targets {
		if w.copies[t.id.Machine(1)] != nil {
			s.plan.targets[i].copies.naming, s.plan.copied = &namingPledge, true
		}
	}
	return s
}

var namingPledge = pledge.Pledge{Number: 1, Mirror: 1}

func (w *world) Path(to wire.MachineID) wire.Path { return w.machine(to).link }

func (w *world) Carry(to wire.MachineID, _ wire.Kind, body []byte) bool {
	if o := w.machine(to); !o.paused {
		w.mail = append(w.mail, parcel{w.now.Mono + o.link.RTT + o.delay, to, slices.Clone(body)})
	}
	return true
}

func (w *world) answer(l parcel) {
	o := w.machine(l.to)
	req, err := ask.ParseRequest(l.body)
	must(w.t, err)
	reply := ask.Reply{ID: req.ID, Status: ask.OK, Roster: w.members.Roster.Version()}
	switch req.Op {
	case ask.OpProve, ask.OpTally:
		if w.probes++; w.noHints {
			req.Payload = withoutHints(req.Payload)
		}
		reply.Payload, err = manifest.ProveWithin(nil, req.Payload, keeper{w, l.to.Member()}, cmp.Or(w.proofRoom, 1<<20), nil)
		must(w.t, err)
	case ask.OpStats:
		reply.Payload = o.stats(w.decode(req.Payload))
	case ask.OpSearch:
		if o.asks++; o.before != nil {
			o.before(o.asks)
		}
		search, err := ask.ParseSearch(req.Payload)
		must(w.t, err)
		if w.asked != nil {
			w.asked(search)
		}
		if o.firstLimit, o.lastLimit = cmp.Or(o.firstLimit, search.Page.Limit), search.Page.Limit; o.generous {
			search.Bodies = search.Page.Limit
		}
		reply.Payload = o.snapshot(req.ID, search.Resumes).search(w.decode(search.Query), search)
	}
	if o.alter != nil {
		o.alter(req.Op, &reply)
	}
	if !o.paused {
		must(w.t, w.planner.Receive(w.now, l.to, reply.AppendFor(nil, &req)))
	}
}

func (w *world) decode(b []byte) *query.Query {
	q, err := new(query.Decoder).Decode(b)
	must(w.t, err)
	return q
}

func (o *owner) stats(q *query.Query) []byte {
	stats := ask.Stats{Records: int64(len(o.records)), Seq: o.seq}
	for _, r := range o.records {
		stats.Words += int64(len(slices.Collect(r.Words())))
	}
	for _, word := range q.ScoredWords() {
		stats.Holding = append(stats.Holding, int64(len(scan(&query.Query{Op: query.Word, Words: []string{word}}, query.Page{}, o))))
	}
	return stats.Append(nil)
}

func (o *owner) snapshot(id, resumes uint64) *owner {
	if kept := o.kept[resumes]; kept != nil && !o.forgetful {
		return kept
	}
	if resumes == 0 {
		o.kept = map[uint64]*owner{id: {archive: o.archive, records: slices.Clone(o.records), seq: o.seq, terse: o.terse}}
	}
	return o
}

func (o *owner) search(q *query.Query, s ask.Search) []byte {
	hits := scan(q, s.Page, o)
	var count int64
	if s.Page.Count {
		count = int64(len(scan(q, query.Page{}, o)))
	}
	payload := ask.AppendHits(nil, len(hits) > s.Page.Limit, count)
	if !o.terse {
		payload = ask.AppendSeq(payload, o.seq)
	}
	hits, bytes := hits[:min(len(hits), s.Page.Limit)], 0
	for _, h := range hits {
		bytes += len(h.ID)
	}
	for i, h := range hits {
		full := bytes >= s.Room()
		if bytes += len(h.Body); i >= s.Bodies || full || !s.Keeps(bytes) {
			h.Body = nil
		}
		payload = ask.AppendRest(ask.AppendHit(payload, h.Rank, h.ID, h.Body), h.Rest)
	}
	for _, g := range s.Page.Groupings {
		payload = ask.AppendTable(payload, countBy(q, &g, o).Table())
	}
	return payload
}

// scan is the plain twin: one index over the given owners. It ignores the page's limit.
func scan(q *query.Query, page query.Page, owners ...*owner) (hits []Hit) {
	for _, o := range owners {
		for _, r := range o.records {
			at := page.Position(r, o.archive, q.ScoredWords())
			if q.Match(r) && (page.After == nil || at.Compare(*page.After) > 0) && (page.Floor == nil || at.Rank >= *page.Floor) {
				hits = append(hits, Hit{at, r.JSON})
			}
		}
	}
	slices.SortFunc(hits, func(a, b Hit) int { return a.Compare(b.Position) })
	return hits
}

func (w *world) request(text string, limit int) Request {
	parsed, err := query.ParseText(text)
	must(w.t, err)
	return Request{
		Query: query.All(parsed), Page: query.Page{Limit: limit, Count: true},
		Deadline: 750 * time.Millisecond, MaxFanout: -1, Explain: true,
	}
}

// run steps a search to its end.
func (w *world) run(req Request) *Search {
	w.mail = nil
	s := w.start(req)
	for {
		wait, done := s.Step(w.now)
		if done {
			return s
		}
		slices.SortStableFunc(w.mail, func(a, b parcel) int { return int(a.at - b.at) })
		if len(w.mail) == 0 || w.mail[0].at > w.now.Mono+wait {
			w.now = w.now.Add(wait)
			continue
		}
		next := w.mail[0]
		w.mail, w.now = w.mail[1:], w.now.Add(next.at-w.now.Mono)
		w.answer(next)
	}
}

// search runs a search, and holds it to the time and to the twin.
func (w *world) search(req Request) (r Result, took time.Duration) {
	w.t.Helper()
	began := w.now.Mono
	s := w.run(req)
	r, took = s.Finish(w.now), w.now.Mono-began
	if took > req.Deadline {
		w.t.Fatalf("after %v: %+v", took, r.Coverage)
	}
	must(w.t, judge(req, r, w.owners))
	return r, took
}

// judge checks what holds for every search: its numbers add up, and its page is exact over the archives that are not missing.
func judge(req Request, r Result, owners []*owner) error {
	c := r.Coverage
	if c.Answered > c.Asked || c.Asked > c.Eligible || len(c.Missing) != c.Eligible-c.Answered-c.Outranked ||
		req.MaxFanout >= 0 && c.Asked > req.MaxFanout || c.Status == coverage.Complete && len(c.Missing) > 0 {
		return fmt.Errorf("the coverage does not add up: %+v", c)
	}
	if c.Outranked > 0 && (req.Page.Count || c.Status != coverage.Refused && (len(r.Hits) < req.Page.Limit || !r.More)) {
		return fmt.Errorf("%d are outranked by a page of %d (more: %v, count: %v)", c.Outranked, len(r.Hits), r.More, req.Page.Count)
	}
	present := slices.DeleteFunc(slices.Clone(owners), func(o *owner) bool {
		return c.Status == coverage.Refused || !req.Archives.Has(o.archive) || slices.ContainsFunc(c.Missing, func(m coverage.Missing) bool { return m.Archive == o.archive })
	})
	req.Page.Weights = r.Weights
	want := scan(req.Query, req.Page, present...)
	// An archive that is outranked, or that dropped out, may have left the planner unable to know that a full page is the last.
	mayHaveMore := len(want) == req.Page.Limit && c.Outranked+len(c.Missing) > 0
	if r.More != (len(want) > req.Page.Limit) && !mayHaveMore || !slices.EqualFunc(r.Hits, want[:min(len(want), req.Page.Limit)], func(a, b Hit) bool {
		return a.Position == b.Position && string(a.Body) == string(b.Body)
	}) {
		return fmt.Errorf("page of %d (more: %v) differs from a scan's %d matches; %+v", len(r.Hits), r.More, len(want), c)
	}
	if req.Page.Count && c.Status != coverage.Refused && int(r.Count) != len(scan(req.Query, query.Page{}, present...)) {
		return fmt.Errorf("the count of %d differs from a scan's", r.Count)
	}
	return nil
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantMissing(t *testing.T, r Result, status coverage.Status, want ...string) {
	t.Helper()
	var got []string
	for _, m := range r.Coverage.Missing {
		got = append(got, m.Archive+" "+string(m.Reason))
	}
	if r.Coverage.Status != status || !slices.Equal(got, want) {
		t.Errorf("%s, missing %v; want %s, missing %v", r.Coverage.Status, got, status, want)
	}
}
