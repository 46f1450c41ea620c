package fanout

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/mixquery"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// costs is what one search takes.
type costs struct {
	// Of the sample: the archives with a match, and those with one on the page. Then those that every proof leaves
	// eligible, and of those the contenders, which the final floor does not outrank.
	holders, winners, eligible, contenders int
	page, count                            trip // without a count, and with one
}

// trip is the planner's work for one search.
type trip struct {
	asks, probes, proofBytes int
	took, planning           time.Duration // in virtual time, and in real time at the planner
}

// run fills in the costs of the nth search.
func (a *alliance) run(n int, s *search) error {
	q, err := mixquery.Translate(s.Query)
	if err != nil {
		return err
	}
	req := planner.Request{Query: q, Page: query.Page{Limit: s.PageSize(), Order: mixquery.Order(s.Query)}, Deadline: ask.DefaultDeadline, MaxFanout: -1}
	// A page by relevance asks the same archives as a count, and the keepers of each word for its counts.
	floor, ranked := s.Floor(), req.Page.Order == query.Relevance
	if ranked || s.GroupBy != "" {
		req.Page.Order, req.Page.Count, floor = query.Newest, true, math.MinInt64
	}
	pruner := manifest.NewPruner(q, req.Page)
	for number, ar := range a.archives {
		if ar.manifest == nil {
			continue
		}
		j, hits := pruner.Judge(ar.manifest, layers{a, everyone}), s.Hits(number)
		for _, h := range hits {
			if h.Version.Stamp < ar.manifest.Signed-time.Second.Microseconds() && (j.RuledOut() || j.Bound() < h.Rank) {
				return fmt.Errorf("the manifest of %s hides %s from %s", a.names[number], h.ID, s.AppendJSON(nil, ""))
			}
		}
		s.holders, s.winners = s.holders+min(len(hits), 1), s.winners+one(len(hits) > 0 && hits[0].Rank >= floor)
		s.eligible, s.contenders = s.eligible+one(!j.RuledOut()), s.contenders+one(!j.RuledOut() && j.Bound() >= floor)
	}
	if a.Sample > 0 {
		return nil
	}
	if s.page, err = a.plan(n, s, req); err == nil {
		req.Page.Count = true
		s.count, err = a.plan(n, s, req)
	}
	if ranked && s.page.asks > 0 {
		tallies := len(q.ScoredWords()) * manifest.GroupsOfKey(manifest.Groups(a.members.Roster))
		s.page.probes, s.count.probes = s.page.probes+tallies, s.count.probes+tallies
	}
	return err
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// layers is those that a member keeps, or with everyone all of them.
type layers struct {
	*alliance
	member wire.NodeID
}

func (k layers) Held(owner wire.NodeID, slice int) []*tier.Slice {
	groups := manifest.Groups(k.members.Roster)
	if k.member == everyone || k.member == owner || manifest.SliceGroup(owner, slice, groups) == manifest.Group(k.member, groups) {
		return k.archives[owner].slices[slice]
	}
	return nil
}

const everyone = ^wire.NodeID(0)

// network carries one planner's requests.
type network struct {
	*alliance
	self wire.NodeID
	now  clock.Instant
	mail []letter
}

type letter struct {
	due  time.Duration
	to   wire.NodeID
	body []byte
}

// roundTrips are between three sites.
var roundTrips = [3][3]time.Duration{{1, 80, 200}, {80, 1, 140}, {200, 140, 1}}

func (w *network) Path(to wire.MachineID) wire.Path {
	link := wire.Path{State: wire.Up, Offers: wire.Offered, RTT: time.Millisecond}
	if w.Sites {
		link.RTT *= roundTrips[w.self%3][to.Member()%3]
	}
	return link
}

func (w *network) Carry(to wire.MachineID, _ wire.Kind, body []byte) bool {
	l := letter{w.now.Mono + w.Path(to).RTT, to.Member(), slices.Clone(body)}
	at, _ := slices.BinarySearchFunc(w.mail, l.due+1, func(l letter, due time.Duration) int { return cmp.Compare(l.due, due) })
	w.mail = slices.Insert(w.mail, at, l)
	return true
}

// plan takes the nth search through a planner.
func (a *alliance) plan(n int, s *search, req planner.Request) (t trip, err error) {
	w := &network{alliance: a, self: wire.NodeID(n % len(a.archives)), now: a.now}
	own := layers{a, w.self}
	p := planner.New(planner.Config{
		Self: w.self.FirstMachine(), View: a.view, Layers: own, Net: wire.Over(w), Rand: rand.New(rand.NewPCG(uint64(n), 0)),
		Clock: func() clock.Instant { return w.now }, Lag: func() time.Duration { return 0 }, Admission: admission.New(w.self, func() int { return len(a.archives) }),
		BadReply: func(archive string, fault error) { err = fmt.Errorf("the reply of %s: %w", archive, fault) },
		JudgeSelf: func(p *manifest.Pruner) (manifest.Judgement, bool) {
			return p.Judge(a.archives[w.self].manifest, own), true
		},
	})
	began := time.Now()
	running := p.Start(w.now, req, func() {})
	for wait, done := running.Step(w.now); !done && err == nil; wait, done = running.Step(w.now) {
		if len(w.mail) > 0 {
			wait = min(wait, w.mail[0].due-w.now.Mono)
		}
		t.planning += time.Since(began)
		for w.now = w.now.Add(wait); len(w.mail) > 0 && w.mail[0].due <= w.now.Mono && err == nil; w.mail = w.mail[1:] {
			var reply []byte
			if reply, err = a.answer(s, w.mail[0], &t); err == nil {
				err = p.Receive(w.now, w.mail[0].to.FirstMachine(), reply)
			}
		}
		began = time.Now()
	}
	c := running.Finish(w.now).Coverage
	if t.asks, t.took = c.Asked, w.now.Age(a.now); err == nil && c.Status != coverage.Complete {
		err = fmt.Errorf("%s is %s", s.AppendJSON(nil, ""), c.Status)
	}
	return t, err
}

// answer returns a member's reply.
func (a *alliance) answer(s *search, l letter, t *trip) ([]byte, error) {
	req, err := ask.ParseRequest(l.body)
	if err != nil {
		return nil, err
	}
	reply := ask.Reply{ID: req.ID, Status: ask.OK, Roster: a.members.Roster.Version()}
	if req.Op == ask.OpProve {
		reply.Payload, err = manifest.Prove(nil, req.Payload, layers{a, l.to})
		t.probes, t.proofBytes = t.probes+1, t.proofBytes+len(reply.Payload)
		return reply.Append(nil), err
	}
	wanted, err := ask.ParseSearch(req.Payload)
	hits := s.Hits(int(l.to))
	for len(hits) > 0 && wanted.Page.Floor != nil && hits[len(hits)-1].Rank < *wanted.Page.Floor {
		hits = hits[:len(hits)-1]
	}
	reply.Payload = ask.AppendHits(nil, len(hits) > wanted.Page.Limit, int64(len(hits)*one(wanted.Page.Count)))
	var r corpus.Record
	for i, h := range hits[:min(len(hits), wanted.Page.Limit)] {
		var body []byte
		if i < wanted.Bodies {
			parsed, err := abridged.Record(a.corpus, &r, h.Version)
			if err != nil {
				return nil, err
			}
			body = parsed.JSON
		}
		reply.Payload = ask.AppendHit(reply.Payload, h.Rank, h.ID, body)
	}
	return reply.Append(nil), err
}
