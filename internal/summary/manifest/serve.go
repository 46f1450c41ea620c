package manifest

import (
	"slices"
	"time"

	"tidewater/internal/transport/wire"
)

// retiredTier is one that planners with an older version may still name.
type retiredTier struct {
	*ownTier
	at time.Duration
}

// retireLocked notes the tiers that next does not have, and forgets those that no lease can name any more.
func (p *Publisher) retireLocked(now time.Duration, before, next stack) {
	p.retired = slices.DeleteFunc(p.retired, func(t retiredTier) bool { return now-t.at > Lease })
	for _, t := range before {
		if !slices.ContainsFunc(next, func(kept *ownTier) bool { return kept.tier == t.tier }) {
			p.retired = append(p.retired, retiredTier{&ownTier{tier: t.tier, layers: t.layers}, now})
		}
	}
}

// serveLocked sets the tiers that Layer looks in, those in use first.
func (p *Publisher) serveLocked() {
	served := slices.Concat(p.words.folded.stack, p.words.fresh)
	if p.draft != nil && p.draft.tier != nil {
		served = append(served, p.draft.tier)
	}
	for _, t := range slices.Backward(p.retired) {
		served = append(served, t.ownTier)
	}
	p.served.Store(&served)
}

// Layer returns one of the node's own layers, or nil.
func (p *Publisher) Layer(owner wire.NodeID, root Digest) *Layer {
	if owner != p.cfg.Self {
		return nil
	}
	for _, t := range *p.served.Load() {
		for slice, l := range t.layers {
			if t.layer(slice).Root == root {
				return l
			}
		}
	}
	return nil
}
