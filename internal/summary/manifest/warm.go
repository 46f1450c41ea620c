package manifest

import (
	"tidewater/internal/base/cpu"
	"tidewater/internal/summary/cells"
)

// Warmer is the memory that Pruner.Warm reuses.
type Warmer = cells.Warmer

// Warm brings what Judge will read of some manifests into the cache, which takes
// a fraction of the time that Judge would wait for them one by one.
func (p *Pruner) Warm(ms []*Manifest, w *Warmer) {
	for _, m := range ms {
		cpu.PrefetchAt(&m.cover)
	}
	for _, m := range ms {
		if p.placed {
			w.Add(&p.searches[0], &m.cells)
		}
	}
	w.Warm(&p.searches[0])
}

// warmClaims prefetches for the claims that Check will come to after the first.
func warmClaims(claims []Claim) {
	const near, far = 2, 4
	if len(claims) > far {
		m := claims[far].Manifest
		cpu.PrefetchAt(&m.lull)
		cpu.PrefetchAt(&m.stack)
		cpu.PrefetchAt(&m.Head)
		cpu.PrefetchAt(claims[far].Judgement)
	}
	if len(claims) > near {
		m := claims[near].Manifest
		cpu.PrefetchAt(&m.Cap)
		for i := range m.stack {
			cpu.PrefetchAt(&m.stack[i].Shape)
		}
	}
}
