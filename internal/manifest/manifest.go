package manifest

import (
	"fmt"

	"tidewater/internal/geo"
	"tidewater/internal/manifest/cells"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/pledge"
	"tidewater/internal/record"
	"tidewater/internal/wire"
)

// summary is what a probe is judged by. It is immutable.
type summary struct {
	owner wire.NodeID
	reach
	cells cells.Table
	tags  filter.List
	// Every key is in newest or in one of the layers.
	newest filter.List
	layers []LayerRef
}

// Manifest is one whole version. It is immutable and safe to share.
type Manifest struct {
	summary
	*Head
	Span     record.Span // around every record's time
	Box      geo.Box     // around every footprint
	Standing pledge.Standing

	extent cells.Extent
	toKeep []LayerRef // the layers in use, then any that the next versions will use
	parts  [partCount]part
}

// Outline is a rough form of a manifest, small and without pointers, for a first
// pass over every member. The zero Outline rules nothing out.
type Outline struct {
	cells cells.Outline
	known bool
}

// Outline returns the rough form of m.
func (m *Manifest) Outline() Outline {
	return Outline{cells: m.extent.Outline, known: m.gaps&gapCells == 0}
}

// Layers returns the layers that a keeper should hold. A new layer is listed a
// little before its first use, so that a fold leaves no gap in the proofs.
func (m *Manifest) Layers() []LayerRef { return m.toKeep }

// Size returns the bytes of the head and the parts.
func (m *Manifest) Size() int {
	size := len(m.signed)
	for _, p := range m.parts {
		size += len(p.bytes)
	}
	return size
}

// decode fills in what follows from the parts. It starts from prev's values, and
// reads only the parts that differ from prev's, which has the first kept[i] bytes.
func (m *Manifest) decode(prev *Manifest, kept [partCount]int) error {
	changed := func(i int) bool { return m.Head.parts[i].digest != prev.Head.parts[i].digest }
	for i, p := range m.parts {
		if len(p.bytes)%partUnits[i] != 0 {
			return fmt.Errorf("part %d: %w", i, wire.ErrMalformed)
		}
	}
	for _, i := range [...]int{partPledge, partHeld, partLayers} {
		if !changed(i) {
			continue
		}
		r := wire.NewReader(m.parts[i].bytes)
		switch i {
		case partPledge:
			m.Standing.Own = pledge.ReadStanding(&r).Own
		case partHeld:
			m.Standing.Held = pledge.ReadStanding(&r).Held
		case partLayers:
			m.toKeep, m.layers = readLayers(&r)
		}
		if err := r.Done(); err != nil {
			return fmt.Errorf("part %d: %w", i, err)
		}
	}
	m.owner, m.summary.reach = m.Owner, m.Head.reach
	if m.meaning != meaning {
		m.gaps = allGaps
	}
	m.tags, m.newest = m.parts[partTags].bytes, m.parts[partNewest].bytes

	log, seen := m.parts[partLog].bytes, kept[partLog]
	if changed(partCells) || seen != len(prev.cells.Log()) {
		m.cells, m.extent, seen = cells.NewTable(m.parts[partCells].bytes), cells.Extent{}, 0
		m.extent.Add(m.cells.Base())
	}
	m.cells.SetLog(log)
	m.extent.Add(log[seen:])
	m.Span, m.Box = m.extent.Span(), m.extent.Box()
	return nil
}
