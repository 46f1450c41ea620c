package manifest

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// Layers is the layers that a node holds.
type Layers interface {
	// Held returns the stacks of which it holds one slice of an owner's, the latest to come last. The caller must not change the list.
	Held(owner wire.NodeID, slice int) []*tier.Slice
}

// SliceNamed returns a slice that a node holds, or nil.
func SliceNamed(layers Layers, owner wire.NodeID, slice int, name *tier.Name) *tier.Slice {
	held := layers.Held(owner, slice)
	for i := len(held) - 1; i >= 0; i-- {
		if held[i].Name == *name {
			return held[i]
		}
	}
	return nil
}

// The parts that list tiers.
//
//	stack:  version of the entries (1) | gaps of the keys, listsAll and hasPeriods (1) | each tier, the bottom first
//	next:   how many of those stay (1) | each tier that will go on them
const (
	keyGaps      = summary.AnyWord | summary.AnyID
	listsAll     = 1 << 7
	hasPeriods   = 1 << 6 // every tier has the words of entry.Period. None of release 0.5.0 does
	maxStackPart = 256 * tier.MaxTiers
)

func appendTiers(dst []byte, tiers stack) []byte {
	for _, t := range tiers {
		dst = t.Append(dst)
	}
	return dst
}

func (l *listing) stackPart() []byte {
	flags := byte(l.gaps) | hasPeriods
	if l.whole {
		flags |= listsAll
	}
	return appendTiers(append(make([]byte, 0, 64*len(l.stack)+2), entry.Version, flags), l.stack)
}

// decodeStack sets the stack and the gaps of the keys. What it cannot read matches any word.
func (m *Manifest) decodeStack(prev *Manifest) {
	r := wire.NewReader(m.part(partStack))
	version, gaps := r.Byte(), summary.Gaps(r.Byte())
	if m.keepsTiers = r.Err() == nil; !m.samePart(prev, partStack) || m.stack == nil {
		m.stack = tier.ReadStack(&r, nil)
	}
	if m.spill = nil; m.find(partSpill) != nil { // to a member that skips it, the gaps say that any word may match
		m.spill, gaps = &spill{m.part(partSpill), m.part(partSpillFilter)}, gaps&^summary.AnyWord
	}
	if r.Err() != nil || version != entry.Version || m.placeVersion != summary.PlaceVersion || m.wordVersion != summary.WordVersion {
		m.stack, gaps = nil, keyGaps
	}
	m.cap = (*tier.Cap)(&m.Cap)
	m.gaps, m.listsAll, m.hasPeriods = m.gaps&^keyGaps|gaps&keyGaps, gaps&listsAll != 0, gaps&hasPeriods != 0
}

// KeepsTiers reports whether the owner's program can keep others' tiers, and prove what they have.
func (m *Manifest) KeepsTiers() bool { return m.keepsTiers }

// HasLayers reports whether m lists any.
func (m *Manifest) HasLayers() bool { return len(m.stack) > 0 || len(m.NextStack()) > 0 }

// Stack returns the tiers that keepers should hold between them, the bottom first. The caller must not change them.
func (m *Manifest) Stack() []tier.Listed { return m.stack }

// NextStack returns the stack that later versions will build on, or nil. It is listed a little before its first use, so that a
// fold leaves no gap in the proofs.
func (m *Manifest) NextStack() []tier.Listed {
	r := wire.NewReader(m.part(partNextTier))
	if next := tier.ReadStack(&r, m.stack[:r.Int(len(m.stack))]); r.Err() == nil && m.keepsTiers {
		return next
	}
	return nil
}

// Provable reports whether true proofs about the stack lead to the cap in the head. If not, the owner is at fault.
func (m *Manifest) Provable() bool { return len(m.stack) > 0 && m.cap.Fits(&m.stack[len(m.stack)-1]) }
