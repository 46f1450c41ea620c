package manifest

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// servedTier is one that keepers or planners may name.
type servedTier struct {
	*tier.Tier
	until time.Duration // forever while it is in use
}

// serveLocked sets the tiers that Held returns: those in use, and those that a lease may still name.
func (p *Publisher) serveLocked(now time.Duration) {
	inUse := p.words.stack
	if p.draft != nil {
		inUse = slices.Concat(p.draft.stack[p.draft.kept:], inUse)
	}
	p.serving = slices.DeleteFunc(p.serving, func(t servedTier) bool {
		return t.until <= now || slices.ContainsFunc(inUse, func(used *ownTier) bool { return used.Tier == t.Tier })
	})
	for i := range p.serving {
		p.serving[i].until = min(p.serving[i].until, now+Lease)
	}
	for _, t := range inUse {
		p.serving = append(p.serving, servedTier{t.Tier, forever})
	}
	served := make([]*tier.Slice, 0, entry.Slices*len(p.serving))
	for slice := range entry.Slices {
		for _, t := range p.serving {
			served = append(served, t.Slice(slice))
		}
	}
	p.served.Store(&served)
}

// Held implements Layers, with the node's own.
func (p *Publisher) Held(owner wire.NodeID, slice int) []*tier.Slice {
	if owner != p.cfg.Self {
		return nil
	}
	served := *p.served.Load()
	tiers := len(served) / entry.Slices
	return served[slice*tiers:][:tiers]
}
