package manifest

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
)

// A manifest's head, outline and tiers are of its public records alone. Two more parts tell of others:
//
//	until:    for readers with no token, and then for those with one: the first embargo that it does not cover, or 0
//	members:  gaps (1) | cells | steps | tags | properties | log of cells | lull's start | its length | records
//
// Numbers are varints, and each list has its length. The records for members have an outline and no keys, so they match
// any word. Those that are the archive's own are in no part. Only its own publisher has their outline.

// LapseTime is how long after an embargo has ended a manifest that lacks its record still rules anything out.
const LapseTime = 30 * second

// The part for members has room for a base of hiddenCells, its log, and a census of up to hiddenCensus bytes. A longer one is left out.
const maxMembersPart, hiddenCells, hiddenCensus = 21<<10 + 128, 256, 12 << 10

// hidden is what a cover says beside its public records. It is immutable.
type hidden struct {
	until   property.Embargoes
	of      [property.Audiences]*cover // nil for Public, and for an audience with no records
	records int64                      // for members
}

func appendUntil(dst []byte, until property.Embargoes) []byte {
	if until.First() == 0 {
		return dst
	}
	return appendNumbers(dst, uint64(until[property.Public]), uint64(until[property.Members]))
}

// membersPart returns nothing if h, which may be nil, has no records for members.
func (h *hidden) membersPart(records int64) []byte {
	c := h.coverOf(property.Members)
	if c == nil {
		return nil
	}
	b, census := []byte{byte(c.gaps)}, c.properties
	if len(census) > hiddenCensus {
		b[0], census = byte(c.gaps|summary.AnyProperty), nil
	}
	for _, list := range [...][]byte{c.cells.Base(), c.steps, c.tags, census, c.cells.Log()} {
		b = wire.AppendBytes(b, list)
	}
	return appendNumbers(binary.AppendVarint(b, int64(c.lull.from)), uint64(c.lull.seconds), uint64(records))
}

func (h *hidden) coverOf(a property.Audience) *cover {
	if h == nil {
		return nil
	}
	return h.of[a]
}

// decodeHidden reads the two parts. The versions in the head hold for them too.
func (m *Manifest) decodeHidden() error {
	until, members := wire.NewReader(m.part(partUntil)), wire.NewReader(m.part(partMembers))
	if m.hidden = nil; until.Len()+members.Len() == 0 {
		return nil
	}
	h := new(hidden)
	if m.hidden = h; until.Len() > 0 {
		h.until = property.Embargoes{record.Time(until.Int(math.MaxInt64)), record.Time(until.Int(math.MaxInt64))}
	}
	if r := &members; r.Len() > 0 {
		list := func(like wire.Tag) []byte {
			b := r.Bytes()
			if unit, most, _ := shapeOf(like); len(b)%unit != 0 || len(b) > unit*most {
				r.Fail()
				return nil
			}
			return slices.Clip(b)
		}
		c := &cover{owner: m.Owner, gaps: summary.Gaps(r.Byte()) | keyGaps}
		if m.placeVersion != summary.PlaceVersion || m.wordVersion != summary.WordVersion {
			c.gaps = summary.Anything
		}
		c.cells, c.steps, c.tags, c.properties = cells.NewTable(list(partCells)), list(partSteps), list(partTags), list(partProperties)
		c.cells.ExtendLog(list(partLog))
		c.lull = lull{record.Time(r.Varint()), uint32(r.Int(math.MaxUint32))}
		h.of[property.Members], h.records = c, int64(r.Int(math.MaxInt64>>16))
	}
	return cmp.Or(until.Done(), members.Done())
}

// For says who the reader is, and the time of day. Until then a pruner is for a reader with no token, and sees no embargo
// lapse. It must come before any other use.
func (p *Pruner) For(reader property.Audience, now record.Time) *Pruner {
	p.reader, p.lapsedBy = reader, now-LapseTime
	return p
}

// judgeAll is judgeOne for every audience of the reader.
func (p *Pruner) judgeAll(c *cover, layers Layers) Judgement {
	if c.hidden.until.Lapsed(min(p.reader, property.Members), p.lapsedBy) {
		return Judgement{}
	}
	j := p.judgeOne(c, layers)
	for _, more := range c.hidden.of[:p.reader+1] {
		if more != nil {
			j = j.Or(p.judgeOne(more, layers))
		}
	}
	return j
}

// Or returns the judgement of j's records together with some others, of which no keeper could tell more.
func (j Judgement) Or(others Judgement) Judgement {
	switch {
	case others.RuledOut() && j.RuledOut():
		j.Cause = max(j.Cause, others.Cause)
	case others.RuledOut():
	case j.RuledOut() || others.Bound() >= j.Bound():
		return others
	case !j.joined || others.Bound() > j.joinedBound:
		j.joined, j.joinedBound = true, others.Bound()
	}
	return j
}

// rejoin follows a proof, which is of the public records alone.
func (j *Judgement) rejoin() {
	if j.joined && (j.RuledOut() || j.Bound() <= j.joinedBound) {
		j.Cause, j.Open, j.bounded, j.bound = None, 0, true, j.joinedBound
	}
}

// Extent is what a reader may learn of the records of one audience without a search.
type Extent struct {
	Records    int64
	Span       record.Span
	Box        geo.Box
	Properties property.Packed
}

func (c *cover) extent(records int64) *Extent {
	if c == nil {
		return nil
	}
	return &Extent{records, c.cells.Span(), c.cells.Box(), c.Properties()}
}

// ForMembers returns the extent of the records for members, or nil if there are none.
func (m *Manifest) ForMembers() *Extent {
	if m.hidden == nil {
		return nil
	}
	return m.hidden.of[property.Members].extent(m.hidden.records)
}

// hiddenAtlas is what an Atlas knows of the hidden records of one raster's members.
type hiddenAtlas struct {
	members, embargoed uint64 // who has records for members, and who has an embargo
	until              [cells.RasterSize]property.Embargoes
}

func (a *hiddenAtlas) draw(i int, h *hidden) {
	a.members, a.embargoed = a.members&^(1<<i), a.embargoed&^(1<<i)
	if h.coverOf(property.Members) != nil {
		a.members |= 1 << i
	}
	if h != nil && h.until.First() != 0 {
		a.embargoed, a.until[i] = a.embargoed|1<<i, h.until
	}
}

// beyond returns the members that may have records for a pruner's reader which their cells do not cover.
func (a *hiddenAtlas) beyond(p *Pruner) (members uint64) {
	if p.reader != property.Public {
		members = a.members
	}
	for i := range KeySet(a.embargoed).All() {
		if a.until[i].Lapsed(min(p.reader, property.Members), p.lapsedBy) {
			members |= 1 << i
		}
	}
	return members
}
