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
	const near, middle, far = 1, 3, 5
	if len(claims) > far {
		cpu.PrefetchStart(claims[far].Manifest, 96) // up to its cells
		cpu.PrefetchAt(claims[far].Judgement)
	}
	if len(claims) > middle {
		m := claims[middle].Manifest
		cpu.PrefetchAt(m.cap)
		for i := range m.stack {
			cpu.PrefetchAt(&m.stack[i].Shape)
		}
	}
	for i := 0; len(claims) > near && i < len(claims[near].Manifest.stack); i++ {
		claims[near].Manifest.stack[i].Warm()
	}
}
