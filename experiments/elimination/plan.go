package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/clock"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/kit/mix"
	"tidewater/internal/kit/mixquery"
	"tidewater/internal/manifest"
	"tidewater/internal/planner"
	"tidewater/internal/query"
	"tidewater/internal/roster"
	"tidewater/internal/roster/rostertest"
	"tidewater/internal/view"
	"tidewater/internal/wire"
)

// kinds are measured in this order. "bay, no words" is the least that cells alone could leave.
var kinds = []string{"bay", "bay, no words", "area", "rare", "phrase", "prefix", "sea", "everywhere", "wide", "absent", "common-phrase", "ids"}

// standard is the share of each kind in the standard mix.
var standard = map[string]float64{"bay": .7, "area": .1, "rare": .05, "phrase": .05, "prefix": .05, "sea": .04, "everywhere": .01}

type trial struct {
	kind  string
	drawn *mix.Query
	query *query.Query
}

func newTrials(c *corpus.Corpus) (trials []trial) {
	for _, kind := range kinds {
		recipe, count := kind, uint64(100)
		if kind == "bay" || kind == "bay, no words" {
			recipe, count = "bay", 500
		}
		m := must(mix.New(c, recipe, c.Seed))
		for n := range count {
			drawn := m.Query(n)
			if kind == "bay, no words" {
				drawn.Words = nil
			}
			trials = append(trials, trial{kind, drawn, must(mixquery.Translate(drawn))})
		}
	}
	return trials
}

// chill is written before each timing, to push everything else out of the caches.
var chill = make([]byte, 64<<20)

func cold(f func()) time.Duration {
	for i := 0; i < len(chill); i += 64 {
		chill[i]++
	}
	began := time.Now()
	f()
	return time.Since(began)
}

// bench is one member's planner, with a network that only collects its asks.
type bench struct {
	*alliance
	roster        *roster.Roster
	self          wire.NodeID
	held          []shelves // by group
	sent          []letter
	bytes, proofs []byte
}

type letter struct {
	to   wire.NodeID
	body []byte
}

func (b *bench) Link(wire.NodeID) wire.Link { return wire.Link{State: wire.Up} }

func (b *bench) Send(to wire.NodeID, _ wire.Kind, body []byte) bool {
	b.bytes = append(b.bytes, body...)
	b.sent = append(b.sent, letter{to, b.bytes[len(b.bytes)-len(body):]})
	return true
}

// tally sums the trials of one kind.
type tally struct {
	trials, holders, asked, probes, proofBytes float64
	asks, keys, bodies                         float64
	planning, proving, checking                []time.Duration
}

func (a *alliance) report(trials []trial, kinds []string) {
	b := &bench{alliance: a, roster: rostertest.New(len(a.manifests), 1).Roster}
	for group := range manifest.Groups(b.roster) {
		b.held = append(b.held, a.keep(group, manifest.Groups(b.roster)))
	}
	table := view.New(b.roster)
	table.Write(func(s *view.State) {
		for _, m := range a.manifests {
			s.Set(m, clock.Instant{})
		}
	})
	runtime.GC()
	fmt.Println("| kind | hold a match | asked | probes | asked again | keys | records | planning, µs | proving | checking | proofs, KB |")
	var asked, probes, again, holders float64
	for _, kind := range kinds {
		var sum tally
		for i, t := range trials {
			if t.kind == kind {
				b.run(&sum, table, t.query, a.newest[i])
			}
		}
		n, share := sum.trials, standard[kind]/sum.trials
		asked, probes, holders = asked+share*sum.asked, probes+share*sum.probes, holders+share*sum.holders
		again += share * (sum.asks - sum.asked)
		fmt.Printf("| %s | %.1f | %.1f | %.1f | %.1f | %.0f | %.0f | %d | %d | %d | %.0f |\n", kind, sum.holders/n, sum.asked/n, sum.probes/n,
			(sum.asks-sum.asked)/n, sum.keys/n, sum.bodies/n,
			median(sum.planning).Microseconds(), median(sum.proving).Microseconds(), median(sum.checking).Microseconds(), sum.proofBytes/n/1e3)
	}
	fmt.Printf("standard mix: %.1f asked after %.1f probes, %.1f asked again, %.1f hold a match, %.2fx\n", asked, probes, again, holders, asked/holders)
}

// run takes a search through the next planner in turn.
func (b *bench) run(sum *tally, table *view.Table, q *query.Query, newest [][]int64) {
	b.self = (b.self + 37) % wire.NodeID(len(b.manifests))
	own := slices.Clone(b.heldBy(b.self))
	own[b.self] = b.layers[b.self]
	p := planner.New(planner.Config{
		Self: b.self, View: table, Layers: own, Net: b, Rand: rand.New(rand.NewPCG(1, 1)), Lag: func() time.Duration { return 0 },
		JudgeSelf: func(p *manifest.Probe) (manifest.Judgement, bool) {
			return p.Judge(b.manifests[b.self], own), true
		},
	})
	var now clock.Instant
	var s *planner.Search
	start := func() {
		b.sent, b.bytes = b.sent[:0], b.bytes[:0]
		s = p.Start(now, planner.Request{Query: q, Page: query.Page{Limit: mix.Limit}, Deadline: time.Second, MaxFanout: -1}, func() {})
		s.Step(now)
	}
	start() // a planner's first search makes its tables
	s.Finish(now)
	sum.planning = append(sum.planning, cold(start))

	asked := make([]bool, len(newest))
	var proving, checking time.Duration
	for next := 0; next < len(b.sent); {
		wave := b.sent[next:]
		next = len(b.sent)
		if must(ask.ParseRequest(wave[0].body)).Op != ask.OpProve {
			for _, l := range wave {
				asked[l.to] = true
				check(p.Receive(now, l.to, sum.answer(must(ask.ParseRequest(l.body)), newest[l.to])))
			}
			s.Step(now)
			continue
		}
		replies, buf := make([]letter, len(wave)), b.proofs[:0]
		proving += cold(func() {
			for i, l := range wave {
				req, from := must(ask.ParseRequest(l.body)), len(buf)
				buf = must(manifest.Prove((&ask.Reply{ID: req.ID, Status: ask.OK}).Append(buf), req.Payload, b.heldBy(l.to)))
				replies[i] = letter{l.to, buf[from:]}
			}
		})
		checking += cold(func() {
			for _, l := range replies {
				check(p.Receive(now, l.to, l.body))
			}
			s.Step(now)
		})
		b.proofs, sum.probes, sum.proofBytes = buf, sum.probes+float64(len(wave)), sum.proofBytes+float64(len(buf))
	}
	result, all := s.Finish(now), slices.Sorted(slices.Values(slices.Concat(newest...)))
	if result.Coverage.Status != planner.Complete || len(result.Hits) != min(len(all), mix.Limit) ||
		len(all) > 0 && result.Hits[len(result.Hits)-1].Rank != all[len(all)-len(result.Hits)] {
		log.Fatalf("%+v has a wrong page: %+v", q, result.Coverage)
	}
	for id, times := range newest {
		if len(times) > 0 {
			if sum.holders++; !asked[id] {
				log.Fatalf("archive %d holds a match for %+v, but was ruled out", id, q)
			}
		}
	}
	sum.proving, sum.checking = append(sum.proving, proving), append(sum.checking, checking)
	sum.trials, sum.asked = sum.trials+1, sum.asked+float64(result.Coverage.Asked)
}

// answer is the reply of an archive whose newest matches have these times, oldest first.
func (sum *tally) answer(req ask.Request, times []int64) []byte {
	search := must(ask.ParseSearch(req.Payload))
	if floor := search.Page.Floor; floor != nil {
		first, _ := slices.BinarySearch(times, *floor)
		times = times[first:]
	}
	reply := ask.AppendHits((&ask.Reply{ID: req.ID, Status: ask.OK}).Append(nil), len(times) > mix.Limit, 0)
	for i := range min(len(times), mix.Limit) {
		var body []byte
		if sum.keys++; i < search.Bodies {
			body, sum.bodies = []byte(`{"type":"Feature"}`), sum.bodies+1
		}
		reply = ask.AppendHit(reply, times[len(times)-1-i], fmt.Sprint(100+i), body)
	}
	sum.asks++
	return reply
}

// keep returns what a group would hold: its slices, and the smallest filters.
func (a *alliance) keep(group, groups int) shelves {
	held := make(shelves, len(a.manifests))
	for id, m := range a.manifests {
		size := 0
		for _, ref := range m.Layers() {
			size += ref.Size()
		}
		for _, l := range a.layers[id] {
			if size <= 32_000 || m.Keeps(group, groups, l.ref) {
				held[id] = append(held[id], l)
			}
		}
	}
	return held
}

func (b *bench) heldBy(id wire.NodeID) shelves { return b.held[manifest.Group(id, len(b.held))] }
