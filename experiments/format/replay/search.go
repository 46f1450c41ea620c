package main

import (
	"cmp"
	"fmt"
	"log"
	"slices"
	"time"

	"tidewater/experiments/format/field"
	"tidewater/experiments/format/tier"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/transport/wire"
)

// trace is what today's code did for one search. Ranks are in microseconds.
type trace struct {
	Floor      int64
	Judged     []judged
	Claims     []claim
	ClaimBytes int
}

// judged is an archive that its manifest leaves eligible: its bound by that alone and by every proof, and its best match.
type judged struct {
	Owner              int32
	Bare, Proved, Best int64
}

type claim struct{ Owner, Key, Depth, Bytes int32 }

type search struct {
	*mix.Query
	trace
	wants []tier.Want
}

// claimOverhead is what names a proof in its datagram: the owner, less the one before, and a state.
const claimOverhead = 2

func prepare(m *mix.Mix, traces []trace) (searches []*search) {
	for i, t := range traces {
		s := &search{Query: m.Query(uint64(i)), trace: t}
		s.wants = must(field.Wants(s.Query))
		slices.SortStableFunc(s.Claims, func(a, b claim) int { return cmp.Compare(a.Owner, b.Owner) })
		searches = append(searches, s)
	}
	return searches
}

func (o *options) sliceOf(kept []tier.Slice, w *tier.Want) *tier.Slice {
	return &kept[w.Key>>(64-o.sliceBits)]
}

func (s *search) replay(o *owner, archive int32, stack *tier.Stack, kept []tier.Slice) {
	at, eligible := slices.BinarySearchFunc(s.Judged, archive, func(j judged, owner int32) int { return cmp.Compare(j.Owner, owner) })
	if !eligible {
		return
	}
	add := func(name string, n int) {
		o.cost[s.Kind+" "+name] += float64(n)
		o.cost["all "+name] += float64(n)
	}
	prover, checkers := tier.Prover{Floor: tier.Never, MostBlocks: o.blocks}, make([]tier.Checker, len(s.wants))
	findings := make([][]tier.Finding, len(s.wants))
	from, _ := slices.BinarySearchFunc(s.Claims, archive, func(c claim, owner int32) int { return cmp.Compare(c.Owner, owner) })
	for key := range s.wants {
		w := &s.wants[key]
		slice := o.sliceOf(kept, w)
		proof := prover.Prove(nil, slice, w)
		r := wire.NewReader(proof)
		findings[key] = must(checkers[key].Check(&r, stack, w))
		for i := from; i < len(s.Claims) && s.Claims[i].Owner == archive; i++ {
			if c := s.Claims[i]; int(c.Key) == key && c.Depth > 0 {
				add("claims", 1)
				add("old", int(c.Bytes))
				add("new", len(proof)+claimOverhead)
				add("long", one(len(proof) > 1200))
				add("path", (int(stack.Shapes[0].Depth)-o.capDepth)*tier.DigestSize)
				add("apart", len(proof)+claimOverhead)
				for i, l := range slice.Layers {
					add("pages", l.PageSize(w.Key))
					add("apart", min(i, 1)*(int(stack.Shapes[i].Depth)-o.sliceBits)*tier.DigestSize)
				}
			}
		}
	}
	j, bound := s.Judged[at], field.Bound(s.Query, s.wants, findings, o.byTier)
	if j.Best != tier.Never && bound < j.Best/1e6 {
		log.Fatalf("%s: archive %d has a match at %d, and a bound of %d", s.AppendJSON(nil, ""), archive, j.Best/1e6, bound)
	}
	add("old contenders", one(j.Proved != tier.Never && j.Proved >= s.Floor))
	add("contenders", one(bound != tier.Never && j.Bare >= s.Floor && bound >= s.Floor/1e6))
	add("bare", one(j.Bare >= s.Floor))
	add("winners", one(j.Best != tier.Never && j.Best >= s.Floor))
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// timeProbes makes and checks the traced probes in order, on one core. All stacks together are far larger than its caches.
func timeProbes(o *options, searches []*search, stacks []*tier.Stack, kept [][]tier.Slice) {
	var proving, checking time.Duration
	var claims, oldRequests, newRequests int
	var reply []byte
	var run []*tier.Slice
	var checker tier.Checker
	prover := tier.Prover{Floor: tier.Never, MostBlocks: o.blocks}
	for _, s := range searches {
		oldRequests += s.ClaimBytes
		probes := map[[2]int32]*tier.Probe{}
		for _, c := range s.Claims {
			if name := [2]int32{c.Key, c.Owner % 4}; stacks[c.Owner] != nil {
				probes[name] = cmp.Or(probes[name], &tier.Probe{Want: s.wants[c.Key], Floor: tier.Never})
				probes[name].Claims = append(probes[name].Claims, tier.Claim{Owner: wire.NodeID(c.Owner)})
			}
		}
		for _, sent := range probes {
			request := sent.Append(nil)
			began := time.Now()
			p := must(tier.ReadProbe(request))
			reply = reply[:0]
			for claims := range slices.Chunk(p.Claims, tier.WarmRun) {
				run = run[:0]
				for _, c := range claims {
					run = append(run, o.sliceOf(kept[c.Owner], &p.Want))
				}
				tier.Warm(run, p.Key)
				for _, slice := range run {
					reply = prover.Prove(reply, slice, &p.Want)
				}
			}
			proved, r := time.Now(), wire.NewReader(reply)
			for _, c := range sent.Claims {
				must(checker.Check(&r, stacks[c.Owner], &sent.Want))
			}
			proving, checking, claims, newRequests = proving+proved.Sub(began), checking+time.Since(proved), claims+len(p.Claims), newRequests+len(request)
		}
	}
	fmt.Printf("A claim takes %v to prove and %v to check. Probes, bytes a search: %d -> %d\n",
		proving/time.Duration(claims), checking/time.Duration(claims), oldRequests/len(searches), newRequests*(*every)/len(searches))
}
