package manifest

import (
	"bytes"
	"fmt"

	"tidewater/internal/geo"
	"tidewater/internal/manifest/cells"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/pledge"
	"tidewater/internal/record"
	"tidewater/internal/wire"
)

// summary is what a probe is judged by. It is immutable. Planners read it with
// cold caches, so what every judgement needs comes first, and is not behind a pointer.
type summary struct {
	reach
	cells cells.Table
	owner wire.NodeID
	// Every key is in one of the first used tiers, or else in newest.
	used   int32
	tiers  [maxTiers]tier
	newest filter.List
	tags   filter.List
}

func (s *summary) inUse() []tier { return s.tiers[:s.used] }

func (s *summary) use(tiers []tier) { s.used = int32(copy(s.tiers[:], tiers)) }

// Manifest is one whole version. It is immutable and safe to share.
type Manifest struct {
	summary
	*Head
	Span     record.Span // around every record's time
	Box      geo.Box     // around every footprint
	Standing pledge.Standing
	Release  string // of its owner's program

	listed []tier     // those in use, then any that the next versions will use
	layers []LayerRef // of those
	parts  []part     // as Head.parts lists them
}

// Layers returns the layers that keepers should hold between them. A new one is listed a
// little before its first use, so that a fold leaves no gap in the proofs.
func (m *Manifest) Layers() []LayerRef { return m.layers }

// Size returns the bytes of the head and the parts.
func (m *Manifest) Size() int {
	size := len(m.signed)
	for _, p := range m.parts {
		size += len(p.bytes)
	}
	return size
}

// decode fills in what follows from the parts. It starts from prev's values, and
// reads only the parts that differ from prev's.
func (m *Manifest) decode(prev *Manifest) error {
	if m.later || prev.later {
		prev = nothing
		*m = Manifest{Head: m.Head, parts: m.parts}
	}
	m.owner, m.summary.reach, m.Span, m.Box = m.Owner, m.Head.reach, record.AllTime, geo.World
	if !m.samePart(prev.Head, partRelease) {
		m.Release = string(m.part(partRelease))
	}
	switch {
	case m.later:
		m.gaps = allGaps
		return nil
	case m.placeMeaning != placeMeaning:
		m.gaps = allGaps
	case m.wordMeaning != wordMeaning:
		m.gaps |= allGaps &^ gapCells
	}
	for _, tag := range [...]wire.Tag{partPledge, partHeld, partLayers} {
		if m.samePart(prev.Head, tag) {
			continue
		}
		r := wire.NewReader(m.part(tag))
		switch tag {
		case partPledge:
			m.Standing.Own = pledge.ReadLog(&r)
		case partHeld:
			m.Standing.Held = pledge.ReadStanding(&r).Held
		case partLayers:
			var inUse int
			m.listed, inUse, m.layers = readTiers(&r)
			m.use(m.listed[:inUse])
		}
		if err := r.Done(); err != nil {
			return fmt.Errorf("part %d: %w", tag/wire.Field, err)
		}
	}
	m.tags, m.newest = m.part(partTags), m.part(partNewest)

	if !m.samePart(prev.Head, partCells) || !bytes.HasPrefix(m.part(partLog), prev.cells.Log()) {
		m.cells = cells.NewTable(m.part(partCells))
	}
	m.cells.ExtendLog(m.part(partLog))
	m.Span, m.Box = m.cells.Span(), m.cells.Box()
	return nil
}
