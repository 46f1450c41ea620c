package shelver

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/store"
)

// loadUnevenly gives each shelf one segment of the same times, and returns all records. Only one has the word narwhal often.
func (r *rig) loadUnevenly(rich int) (all []*record.Record) {
	const each = 100
	for i, m := range r.shelves {
		var piece []*record.Record
		for n := range each {
			word := ""
			if i == rich || r.IntN(30) == 0 {
				word = "narwhal"
			}
			piece = append(piece, r.record(fmt.Sprint("r", i*each+n), word))
		}
		r.must(server.Offer(m.data, fmt.Sprint("load-of-", each*len(r.shelves), ".", i), func(w io.Writer) error {
			_, err := index.Write(w, piece, nil)
			return err
		}))
		all = append(all, piece...)
	}
	r.eventually("the load is adopted", func() bool { return r.head.Shelved().Records == int64(len(all)) })
	r.settle()
	return all
}

// wantScan requires a search of the head to give the page of a scan of some records.
func (r *rig) wantScan(all []*record.Record, q *query.Query, p query.Page, f store.Fetch, within time.Duration) {
	r.Helper()
	type hit struct {
		query.Position
		body string
	}
	var want, got []hit
	var count int64
	for _, made := range all {
		if at := p.Position(made, "a", q.ScoredWords()); q.Match(made) {
			if count++; (p.After == nil || at.Compare(*p.After) > 0) && (p.Floor == nil || at.Rank >= *p.Floor) {
				want = append(want, hit{at, string(made.JSON)})
			}
		}
	}
	slices.SortFunc(want, func(a, b hit) int { return a.Compare(b.Position) })
	for i := f.Hits; i < len(want); i++ {
		want[i].body = ""
	}
	snap, found := r.head.Snapshot(), new(store.Result)
	defer snap.Release()
	r.must(snap.For(property.Own).SearchWithin(found, q, p, f, shelf.Patience{Within: within}))
	for _, h := range found.Hits {
		got = append(got, hit{query.Position{Rank: h.Rank, Rest: h.Rest, Archive: "a", ID: strings.Clone(h.ID)}, string(h.Body)})
	}
	if !slices.Equal(got, want[:min(len(want), p.Limit)]) || found.More != (len(want) > p.Limit) || p.Count && found.Count != count {
		r.Fatalf("%v, %+v: %d hits (more: %v) and a count of %d, for a scan's %d and %d", q, p, len(got), found.More, found.Count, len(want), count)
	}
}

// Many matches tie. Shelves answer in any order, some so late that their other copies are asked.
func TestPagesFromSharesEqualAScan(t *testing.T) {
	for seed := range uint64(6) {
		inRig(t, 5+4*int(seed), 1000, func(r *rig) {
			r.Rand = rand.New(rand.NewPCG(seed, 4))
			all := r.loadUnevenly(r.IntN(len(r.shelves)))
			for n := range 400 {
				if at := r.IntN(len(all)); n%4 == 0 {
					op := store.Op{Kind: store.Delete, ID: all[at].ID}
					if all = slices.Delete(all, at, at+1); n%8 == 0 {
						op = store.Op{Record: r.record(op.ID, "narwhal")}
						all = append(all, op.Record)
					}
					_, err := r.head.Apply([]store.Op{op})
					r.must(err)
				}
				r.change(r.IntN(len(r.shelves)), func(m *machine) { m.lag = []time.Duration{0, 1, 2, 5, 150}[r.IntN(5)] * time.Millisecond })
				q, p, _ := r.anySearch()
				if p.Order == query.Relevance {
					p.Order, p.Weights = query.Newest, query.Weights{}
				}
				if r.IntN(2) == 0 {
					q = &query.Query{Op: query.Word, Words: []string{"narwhal"}}
				}
				p.Limit, p.Groupings = r.IntN(2<<r.IntN(8)), nil
				r.wantScan(all, q, p, store.Fetch{Hits: r.IntN(2 * (p.Limit + 1)), Bytes: 1 << 20}, 5*time.Second)
			}
		})
	}
}

func TestShelvesListAboutThreePagesInAllAndOnlyTheOneThatHasMoreIsAskedAgain(t *testing.T) {
	const shelves, limit = 20, 20
	inRig(t, shelves, 1000, func(r *rig) {
		r.settings.Copies = 1
		r.must(r.settings.Save(r.home))
		r.settle()
		all := r.loadUnevenly(7)
		for _, c := range []struct {
			word          string
			within        time.Duration
			calls, wanted int
		}{
			{"narwhal", time.Second, shelves + 1, 5 * limit},
			{"survey", 100 * time.Millisecond, shelves, shelves * limit}, // there is no time to ask again
		} {
			calls, wanted := 0, 0
			r.watch(func(req *shelf.Request) {
				if req.Op == shelf.OpSearch {
					calls, wanted = calls+1, wanted+int(req.At)
				}
			})
			r.wantScan(all, &query.Query{Op: query.Word, Words: []string{c.word}}, query.Page{Limit: limit, Count: true}, store.Fetch{Hits: limit, Bytes: 1 << 20}, c.within)
			if r.watch(nil); calls > c.calls || wanted > c.wanted || wanted < c.wanted-2*limit {
				r.Errorf("%+v: %d calls asked for %d hits", c, calls, wanted)
			}
		}
	})
}

// At some limit the replies fill the page exactly, and only that of the shelf with the last hit says that there are more.
func TestAPageThatEndsWithAShareHasMore(t *testing.T) {
	inRig(t, 12, 1000, func(r *rig) {
		const rich = 7
		var kept []*record.Record
		for i, made := range r.loadUnevenly(rich) {
			if old := made.Sort < record.TimeOf(time.Date(2020, 7, 1, 0, 0, 0, 0, time.UTC)); old == (i/100 == rich) {
				kept = append(kept, made)
			} else {
				_, err := r.head.Apply([]store.Op{{Kind: store.Delete, ID: made.ID}})
				r.must(err)
			}
		}
		for limit := range 80 {
			r.wantScan(kept, &query.Query{Op: query.Word, Words: []string{"narwhal"}}, query.Page{Limit: limit, Count: true}, store.Fetch{Bytes: 1 << 20}, time.Second)
		}
	})
}

// A wave's shares leave the page short, or fill it with older hits, until the shelf that has most of it is asked again.
func TestSharesMakeNoPageNeedAShelfThatCannotReachIt(t *testing.T) {
	withOneCopy(t, 16, 6000, func(r *rig) {
		for name, fault := range map[string]func(*machine){"paused": func(m *machine) { m.paused = true }, "unreachable": func(m *machine) { m.server = nil }} {
			rng := rand.New(rand.NewPCG(1, 1))
			for turn := range 400 {
				i := turn % len(r.shelves)
				q, err := query.ParseText(fmt.Sprint("w", 5+rng.IntN(45), " OR w", 5+rng.IntN(45)))
				r.must(err)
				p, sound := query.Page{Limit: 5 + rng.IntN(50), Order: query.Order(rng.IntN(2))}, *r.shelves[i]
				snap := r.head.Snapshot()
				within := func(d time.Duration) error {
					return snap.For(property.Own).SearchWithin(new(store.Result), q, p, store.Fetch{}, shelf.Patience{Within: d})
				}
				r.change(i, fault)
				if within(240*time.Millisecond) == nil { // too short for shares
					if err := within(time.Second); err != nil {
						r.Fatalf("%v, %+v, with a shelf %s: %v", q, p, name, err)
					}
				}
				r.change(i, func(m *machine) { *m = sound })
				snap.Release()
			}
		}
	})
}
