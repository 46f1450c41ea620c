package planner

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

// rewriteClaims replaces each claim's part of a keeper's reply.
func rewriteClaims(r *ask.Reply, rewrite func(state uint64, body []byte) (uint64, []byte)) {
	const meantSize = 8
	var out []byte
	in := wire.NewReader(r.Payload)
	for in.Len() > meantSize {
		head := in.Uvarint()
		state, body := rewrite(head&3, in.Take(int(head>>2)))
		out = append(binary.AppendUvarint(out, uint64(len(body))<<2|state), body...)
	}
	r.Payload = append(out, in.Take(meantSize)...)
}

// withoutHints returns a probe less the field that a keeper of release 0.5.0 skips.
func withoutHints(probe []byte) (rest []byte) {
	for f := wire.NewFields(probe); f.Next(); {
		if f.Tag&wire.Blob == 0 {
			rest = wire.AppendFlag(rest, f.Tag, f.Flag())
		} else if blob := f.Blob(); f.Tag&wire.Required != 0 {
			rest = wire.AppendBlob(rest, f.Tag, blob)
		}
	}
	return rest
}

func (w *world) pageOf(text string, area bool) Request {
	req := w.request(text, 5)
	if req.Page.Count = false; area {
		shape, err := geo.BoxShape(2.9, 40.9, 3.1, 41.1)
		must(w.t, err)
		region, err := geo.NewRegion(shape)
		must(w.t, err)
		req.Query = query.All(req.Query, query.Intersecting(region))
	}
	return req
}

// withKeepers runs some searches at two distances, and holds each to the twin. alter is given every reply to a probe.
func (w *world) withKeepers(t *testing.T, alter func(keeper int, r *ask.Reply), check func(text string, c coverage.Report)) {
	w.t = t
	for m, o := range w.owners {
		o.alter = func(op ask.Op, r *ask.Reply) {
			if op == ask.OpProve {
				alter(m, r)
			}
		}
	}
	for _, trip := range []time.Duration{ms, 200 * ms} {
		for _, text := range []string{"dune", "dune AND marsh", `"dune marsh"`, "dune OR skua", "skua", "skua AND dune"} {
			for _, area := range []bool{false, true} {
				w.spread(3, trip)
				r, _ := w.search(w.pageOf(text, area))
				wantMissing(t, r, coverage.Complete)
				check(text, r.Coverage)
			}
			if strings.Contains(text, "marsh") {
				r, _ := w.search(w.request(text, 1)) // with a count
				wantMissing(t, r, coverage.Complete)
				check(text, r.Coverage)
			}
		}
	}
}

func hintsAreNeverBelieved(t *testing.T, w *world) {
	const unproved = uint64(manifest.NotUnderFloor)
	rng := rand.New(rand.NewPCG(1, 2))
	anyAsks := func(string, coverage.Report) {}
	for name, lie := range map[string]func() []byte{
		"that nobody has the key":   func() []byte { return []byte{0} },
		"that all had it long ago":  func() []byte { return []byte{1} },
		"that all have it for ever": func() []byte { return binary.AppendUvarint(nil, 1<<64-1) },
		"at random": func() []byte {
			return binary.AppendUvarint(binary.AppendUvarint(nil, rng.Uint64N(1<<32)), rng.Uint64()>>rng.IntN(64))
		},
		"in no known form": func() []byte { return []byte{0x80} },
	} {
		for _, withholds := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				lies := 0
				w.withKeepers(t, func(_ int, r *ask.Reply) {
					rewriteClaims(r, func(state uint64, body []byte) (uint64, []byte) {
						if withholds || state == unproved && len(body) > 0 {
							lies++
							return unproved, lie()
						}
						return state, body
					})
				}, anyAsks)
				if lies == 0 {
					t.Error("no hint was asked for")
				}
			})
		}
	}
}

func hintsSpareProofs(t *testing.T, w *world) {
	few := func(text string, c coverage.Report) {
		if c.Asked > 40 {
			w.t.Errorf("%s asked %d", text, c.Asked)
		}
	}
	t.Run("with sound keepers", func(t *testing.T) {
		proofs := 0
		w.withKeepers(t, func(_ int, r *ask.Reply) {
			rewriteClaims(r, func(state uint64, body []byte) (uint64, []byte) {
				proofs += one(state == uint64(manifest.Proved))
				return state, body
			})
		}, func(text string, c coverage.Report) {
			// The manifests outrank the old members for the first, and one word is enough to rule each out for the second.
			if few(text, c); text == "dune" && proofs > 10 || text == "skua AND dune" && proofs > len(w.owners) {
				t.Errorf("%s took %d proofs", text, proofs)
			}
			proofs = 0
		})
	})
	t.Run("with the first keeper of each search silent", func(t *testing.T) {
		silent := -1
		w.withKeepers(t, func(keeper int, r *ask.Reply) {
			if silent < 0 || silent == keeper {
				silent, r.ID = keeper, 0
			}
		}, func(string, coverage.Report) { silent = -1 })
	})
	t.Run("with keepers of 0.5.0, which send proofs for hints", func(t *testing.T) {
		w.noHints = true
		defer func() { w.noHints = false }()
		w.withKeepers(t, func(int, *ask.Reply) {}, few)
	})
	t.Run("archives that are stopped and have no match spoil nothing", func(t *testing.T) {
		w.t = t
		w.spread(3, 200*ms)
		for m, o := range w.owners {
			o.alter, o.paused = nil, !slices.Contains([]int{41, 150}, m) && m%3 != 0
		}
		r, _ := w.search(w.pageOf("dune AND marsh", false))
		wantMissing(t, r, coverage.Complete)
	})
}

// aLargeArchiveIsAskedEarly gives one of the two holders 580 ms of work and a round trip of 80. No keeper answers, and the others are farther.
func aLargeArchiveIsAskedEarly(t *testing.T, w *world) {
	const large = 41
	w.t = t
	w.spread(3, 200*ms)
	for _, o := range w.owners {
		o.alter = func(op ask.Op, r *ask.Reply) { r.ID *= uint64(one(op != ask.OpProve)) }
	}
	o := w.owners[large]
	o.link.RTT, o.delay, o.asks = 80*ms, 580*ms, 0
	defer func() { o.delay = 0 }()
	w.view.Write(func(s *view.State) { s.Entries[large].Records = 1e9 })
	r, _ := w.search(w.pageOf("dune AND marsh", false))
	if wantMissing(t, r, coverage.Complete); o.asks != 1 {
		t.Errorf("it was asked %d times", o.asks)
	}
}

// lateKeepersBringNoAsks has every keeper take 500 ms. That is past the last moment for an ask of a distant member.
func lateKeepersBringNoAsks(t *testing.T, w *world) {
	w.t = t
	asks := func(behind bool) (n int) {
		w.now = w.now.Add(time.Minute)
		w.spread(3, 200*ms)
		if behind {
			w.lateWord()
		}
		for _, o := range w.owners {
			o.alter, o.asks, o.delay = nil, 0, 500*ms
		}
		r, _ := w.search(w.pageOf("skua", false))
		if behind {
			wantMissing(t, r, coverage.Complete)
		}
		for _, o := range w.owners {
			o.delay = 0
		}
		for _, l := range w.mail {
			req, err := ask.ParseRequest(l.body)
			must(t, err)
			n += one(req.Op == ask.OpSearch)
		}
		w.now = w.now.Add(time.Minute)
		return n
	}
	if calm, behind := asks(false), asks(true); calm < 50 || behind > 2 {
		t.Errorf("%d were asked, and %d while members were behind", calm, behind)
	}
}
