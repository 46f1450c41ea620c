package manifest

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// outline is an owner's cells, steps, tags and properties while they are being added to.
type outline struct {
	owner wire.NodeID
	gaps  summary.Gaps // AnyPlace, AnyInstrument, AnyKeyword and AnyProperty
	cells cells.Table
	steps summary.Steps
	tags  keyList

	census     property.Census
	properties property.Packed // of census

	meanSteps uint32 // as in notes, when it was built
}

const outlineGaps = summary.AnyPlace | summary.AnyInstrument | summary.AnyKeyword | summary.AnyProperty

func newOutline(owner wire.NodeID, s *summary.Outline, mostCells int) *outline {
	o := &outline{owner: owner, cells: cells.NewTable(s.Cells.List(mostCells)), steps: s.Steps}
	o.addTags(s)
	o.addProperties(s)
	return o
}

// cover returns what the outline says at some time of day.
func (o *outline) cover(now record.Time) *cover {
	return &cover{owner: o.owner, gaps: o.gaps, lull: lullAfter(o.steps, now), cells: o.cells, steps: encodeSteps(o.steps), tags: o.tags, properties: o.properties}
}

// widen covers another outline, and reports whether that changed anything.
func (o *outline) widen(s *summary.Outline) bool {
	gaps, tags, steps := o.gaps, len(o.tags), o.steps
	o.addTags(s)
	o.steps = o.steps.With(s.Steps)
	properties := o.addProperties(s)
	return o.cells.Widen(&s.Cells) || properties || o.gaps != gaps || len(o.tags) != tags || !slices.Equal(o.steps, steps)
}

func (o *outline) addProperties(s *summary.Outline) (changed bool) {
	if len(s.Properties.Listed) == 0 && !s.Properties.More {
		return false
	}
	before := o.properties
	o.census = o.census.With(s.Properties)
	o.properties = o.census.Pack()
	return !slices.Equal(before, o.properties)
}

// addTags stops listing keywords first, so that many of them do not crowd out the instruments.
func (o *outline) addTags(s *summary.Outline) {
	o.gaps |= s.Gaps & outlineGaps
	add := func(keys []entry.Key, gap summary.Gaps, most int) {
		for _, k := range keys {
			switch it := itemOf(k, o.owner); {
			case o.gaps&gap != 0 || o.tags.has(it):
			case o.tags.len() >= most:
				o.gaps |= gap
			default:
				o.tags = o.tags.with(it)
			}
		}
	}
	add(s.Instruments, summary.AnyInstrument, 2*summary.MaxTags)
	add(s.Keywords, summary.AnyKeyword, summary.MaxTags)
}

// steps is a part that lists an archive's [summary.Steps], rounded out to 25 days so that it seldom changes.
//
//	for each: the first and the last such period, i32 each, little-endian
type steps []byte

const stepSize, stepBits = 8, 41

func encodeSteps(exact summary.Steps) (s steps) {
	for _, span := range exact {
		first, last := int32(span.Start>>stepBits), int32(span.End>>stepBits)
		if end := len(s) - stepSize; end >= 0 && first <= s.period(end+4)+1 {
			first, s = s.period(end), s[:end]
		}
		s = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(s, uint32(first)), uint32(last))
	}
	return s
}

func (s steps) period(at int) int32 { return int32(binary.LittleEndian.Uint32(s[at:])) }

// latest returns the latest sort time of the records that start by some time, or never.
func (s steps) latest(start record.Time) record.Time {
	after := sort.Search(len(s)/stepSize, func(i int) bool { return record.Time(s.period(i*stepSize)) > start>>stepBits })
	if after == 0 {
		return never
	}
	return record.Time(s.period(after*stepSize-4))<<stepBits | (1<<stepBits - 1)
}

// clockSlack is how far ahead of a node's clock a record may be dated, and still count as of the present.
const clockSlack = 60 * second

const second record.Time = 1_000_000

// lull is the gap in an archive's sort times that follows the present: no record sorts within some seconds after from.
// It makes a bound exact to the second, though cells and steps are padded, and a few records are dated in the future.
type lull struct {
	from    record.Time
	seconds uint32
}

func lullAfter(exact summary.Steps, now record.Time) lull {
	next := sort.Search(len(exact), func(i int) bool { return exact[i].Start > now+clockSlack })
	if next == 0 {
		return lull{}
	}
	l := lull{exact[next-1].End, math.MaxUint32}
	if next < len(exact) {
		l.seconds = uint32(min((exact[next].Start-l.from)/second, math.MaxUint32))
	}
	return l
}

// tighten returns the latest sort time that a record can have, if it is no later than bound.
func (l lull) tighten(bound record.Time) record.Time {
	if l.from < bound && bound < l.from+record.Time(l.seconds)*second {
		return l.from
	}
	return bound
}
