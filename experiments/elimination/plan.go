package main

import (
	"fmt"
	"log"
	"runtime"
	"slices"
	"time"

	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/wire"
)

// standard is the share of each kind in the standard mix.
var standard = map[string]float64{"bay": .7, "area": .1, "rare": .05, "phrase": .05, "prefix": .05, "sea": .04, "everywhere": .01}

// probeAbove is the most survivors that are asked without probing keepers first.
const probeAbove = 64

// keeper holds the layers of one node in every so many.
type keeper struct {
	nodes []*node
	every wire.NodeID
}

func (k keeper) Layer(owner wire.NodeID, root manifest.Digest) *manifest.Layer {
	if owner%k.every != 0 {
		return nil
	}
	return k.nodes[owner].Layer(owner, root)
}

// tally sums the trials of one kind.
type tally struct {
	trials, holders, local, proved, asked, proofBytes float64
	cold, warm, proving, checking                     []time.Duration
	replies                                           [][]byte
}

// chill is written before each timing, to push everything else out of the caches.
var chill = make([]byte, 64<<20)

func (ts *trials) report(nodes []*node) {
	outlines, manifests := make([]manifest.Outline, len(nodes)), make([]*manifest.Manifest, len(nodes))
	runtime.GC()
	for i, n := range nodes {
		// Copied as gossip would, so that they lie as close together as in a real node.
		whole := must(n.manifest.AppendDelta(nil, manifest.AppendHave(nil, nil)))
		outlines[i], manifests[i] = n.manifest.Outline(), must(manifest.Assemble(n.manifest.Head, nil, whole))
	}
	fmt.Println("| kind | hold a match | left locally | left by proofs | planning, cold | warm | proving | checking | proofs, KB |")
	var asked, holders float64
	for _, kind := range kinds {
		var sum tally
		for _, t := range ts.all {
			if t.kind == kind {
				sum.run(t, nodes, outlines, manifests)
			}
		}
		asked, holders = asked+standard[kind]*sum.asked/sum.trials, holders+standard[kind]*sum.holders/sum.trials
		fmt.Printf("| %s | %.1f | %.1f | %.1f | %d µs | %d µs | %d µs | %d µs | %.0f |\n", kind, sum.holders/sum.trials,
			sum.local/sum.trials, sum.proved/sum.trials, median(sum.cold).Microseconds(), median(sum.warm).Microseconds(),
			median(sum.proving).Microseconds(), median(sum.checking).Microseconds(), sum.proofBytes/sum.trials/1e3)
	}
	fmt.Printf("standard mix, probing above %d: %.1f asked, %.1f hold a match, %.2fx\n", probeAbove, asked, holders, asked/holders)
}

func (sum *tally) run(t *trial, nodes []*node, outlines []manifest.Outline, manifests []*manifest.Manifest) {
	var ownGroup, all manifest.Layers = keeper{nodes, 32}, keeper{nodes, 1}
	left, provable := make([]*manifest.Manifest, 0, len(nodes)), make([]*manifest.Manifest, 0, len(nodes))
	if len(sum.replies) == 0 {
		sum.replies = make([][]byte, len(nodes))
	}
	replies := sum.replies
	var probe *manifest.Probe
	plan := func() time.Duration {
		began := time.Now()
		probe, left, provable = manifest.NewProbe(t.query), left[:0], provable[:0]
		for i := range outlines {
			if probe.Misses(&outlines[i]) != manifest.None {
				continue
			}
			switch j := probe.Judge(manifests[i], ownGroup); {
			case j.Provable:
				provable = append(provable, manifests[i])
			case j.Verdict != query.Never:
				left = append(left, manifests[i])
			}
		}
		return time.Since(began)
	}
	for i := 0; i < len(chill); i += 64 {
		chill[i]++
	}
	sum.cold = append(sum.cold, plan())
	sum.warm = append(sum.warm, plan())
	planned := time.Now()
	groups := slices.Collect(slices.Chunk(provable, 32))
	for i, group := range groups {
		replies[i] = must(manifest.Prove(replies[i][:0], probe.AppendRequest(nil, group), all))
		sum.proofBytes += float64(len(replies[i]))
	}
	proved := time.Now()
	local := len(left) + len(provable)
	for i, group := range groups {
		check(probe.Check(group, replies[i], func(i int) { group[i] = nil }))
	}
	sum.proving = append(sum.proving, proved.Sub(planned))
	sum.checking = append(sum.checking, time.Since(proved))

	left = append(left, slices.DeleteFunc(provable, func(m *manifest.Manifest) bool { return m == nil })...)
	for i := range t.holders {
		if t.holders[i].Load() {
			sum.holders++
			if !slices.Contains(left, manifests[i]) {
				log.Fatalf("archive %d holds a match for %+v, but was ruled out", i, t.query)
			}
		}
	}
	sum.trials, sum.local, sum.proved = sum.trials+1, sum.local+float64(local), sum.proved+float64(len(left))
	if local > probeAbove {
		local = len(left)
	}
	sum.asked += float64(local)
}
