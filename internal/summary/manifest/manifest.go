package manifest

import (
	"bytes"
	"fmt"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/about"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/tier"
)

// cover is what a pruner is judged by. It is immutable. Planners read it with
// cold caches, so what every judgement needs comes first, and is not behind a pointer.
type cover struct {
	gaps       summary.Gaps
	hasPeriods bool // the stack has the words of periods
	listsAll   bool // newest has the keys of the stack too
	keepsTiers bool
	owner      wire.NodeID
	lull       lull
	hidden     *hidden // nil if all records are public
	// Unless open covers a record, one tier has all its words, each with the record's span, squares and neighbours. Each of
	// its other keys, and every key of a record that open covers, is passed by some tier or by newest.
	stack  []tier.Listed
	cap    *tier.Cap // in the head
	newest keyList
	spill  *spill // goes on from newest, if that is full
	cells  cells.Table
	open   cells.List
	tags   keyList
	steps  steps
	// properties is empty if the records have none beyond the core, unless gaps has AnyProperty.
	properties property.Packed
}

// Manifest is one whole version. It is immutable and safe to share.
type Manifest struct {
	cover
	*Head
	Span     record.Span // around every record's time
	Box      geo.Box     // around every footprint
	Standing pledge.Standing
	Release  string       // of its owner's program
	About    *about.About // nil if its owner says nothing

	notes notes
	parts []part // as Head.parts lists them
}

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
	m.owner, m.gaps, m.lull, m.Span, m.Box = m.Owner, m.signedGaps, m.signedLull, record.AllTime, geo.World
	if !m.samePart(prev, partRelease) {
		m.Release = string(m.part(partRelease))
	}
	if !m.samePart(prev, partAbout) {
		if m.About = nil; m.part(partAbout) != nil {
			m.About = new(about.Parse(m.part(partAbout)))
		}
	}
	switch {
	case m.later:
		m.gaps = summary.Anything
		return nil
	case m.placeVersion != summary.PlaceVersion:
		m.gaps = summary.Anything
	case m.wordVersion != summary.WordVersion:
		m.gaps |= summary.Anything &^ summary.AnyPlace
	}
	for _, tag := range [...]wire.Tag{partPledge, partHeld, partAbsences} {
		if !m.samePart(prev, tag) && !m.decodePart(tag) {
			return fmt.Errorf("part %d: %w", tag/wire.Field, wire.ErrMalformed)
		}
	}
	m.decodeStack(prev)
	m.notes = readNotes(m.part(partNotes))
	m.newest, m.open, m.tags, m.steps = m.part(partNewest), m.part(partOpen), m.part(partTags), m.part(partSteps)
	m.properties = m.part(partProperties)

	if !m.samePart(prev, partCells) || !m.samePart(prev, partLog) && !bytes.HasPrefix(m.part(partLog), prev.cells.Log()) {
		m.cells = cells.NewTable(m.part(partCells))
	}
	m.cells.ExtendLog(m.part(partLog))
	m.Span, m.Box = m.cells.Span(), m.cells.Box()
	return m.decodeHidden()
}

func (m *Manifest) decodePart(tag wire.Tag) (sound bool) {
	r := wire.NewReader(m.part(tag))
	switch tag {
	case partPledge:
		m.Standing.Own = pledge.ReadPart(&r)
	case partHeld:
		s := pledge.ReadStanding(&r)
		m.Standing.Held, m.Standing.Site, m.Standing.Region = s.Held, s.Site, s.Region
	case partAbsences:
		m.Standing.Absences = pledge.ReadAbsences(&r)
	}
	return r.Done() == nil
}
