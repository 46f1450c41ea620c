package property

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/cases"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Limits on a Census.
const (
	MaxListed     = 128 // properties
	maxListedName = 64  // bytes; a property with a longer name may always be there
	maxTexts      = 32  // distinct strings of one property
)

// Census says which properties some records have, other than those that record.IsCore names, and roughly
// with which values. It merges by union, and is not changed once it is made. The zero Census is of no property.
type Census struct {
	// Listed are the first of the properties, by Entry.compare. Every census cuts the same order
	// short, so none lists a property that one of its parts has left out.
	Listed []Entry
	More   bool // there are others: after them, or with names that are too long
}

// Entry is one property of a Census.
type Entry struct {
	Name  string
	Types Type

	kinds uint8 // a bit for each Kind that it has
	// bins has, for each of those kinds, the least and the greatest bin of a value.
	bins [kinds][2]uint32
	// texts are the hashes of its strings, in order. With more than maxTexts, manyTexts stands for them.
	texts     []uint16
	manyTexts bool
}

// binBytes is how many of a value's bytes make its bin. Ranges are rounded out to whole bins so that they seldom
// change: numbers to a sixteenth of a power of two, and times to 13 days.
var binBytes = [kinds]int{Boolean: 1, Number: 2, Time: 3}

func (v Value) bin() uint32 { return uint32(v.word() >> 32 >> (32 - 8*binBytes[v.Kind()])) }

// binStart returns the least value of a bin, and binEnd one that is not below any.
func binStart(k Kind, bin uint32) Value {
	return Value(strings.TrimRight(string(binPrefix(k, bin)), "\x00"))
}

func binEnd(k Kind, bin uint32) Value {
	return Value(binPrefix(k, bin)) + "\xff\xff\xff\xff\xff\xff\xff\xff"
}

func binPrefix(k Kind, bin uint32) []byte {
	b := append(make([]byte, 0, 4), byte(k))
	for i := binBytes[k] - 1; i >= 0; i-- {
		b = append(b, byte(bin>>(8*i)))
	}
	return b
}

// censusFold is the folding of the texts in a census. It is Fold, except that it keeps apart the cases of text that is
// words.Recased. Members that run different releases must agree on it.
func censusFold(s string) string { return cases.Fold().String(s) }

// hashText takes a Text that has been through censusFold, so that one hash serves with CASEI and without.
func hashText(folded string) uint16 { return uint16(xxh3.HashString(folded)) }

// compareNames puts the members of objects last, since those are what can be many.
func compareNames(a, b string) int {
	return cmp.Or(cmp.Compare(strings.Count(a, "."), strings.Count(b, ".")), cmp.Compare(a, b))
}

func (e *Entry) widen(k Kind, low, high uint32) {
	if b := &e.bins[k]; e.kinds&(1<<k) != 0 {
		low, high = min(low, b[0]), max(high, b[1])
	}
	e.kinds, e.bins[k] = e.kinds|1<<k, [2]uint32{low, high}
}

// HasOrdinals reports whether the property has a value by which records can be sorted.
func (e *Entry) HasOrdinals() bool { return e.hasBins(Number) || e.hasBins(Time) }

// MayReach reports whether some number of the property may be as large in size as a positive one.
func (e *Entry) MayReach(size string) bool {
	return e.hasBins(Number) && (e.bins[Number][0] <= OfNumber("-"+size).bin() || e.bins[Number][1] >= OfNumber(size).bin())
}

func (e *Entry) addText(hash uint16) {
	switch i, found := slices.BinarySearch(e.texts, hash); {
	case found || e.manyTexts:
	case len(e.texts) == maxTexts:
		e.texts, e.manyTexts = nil, true
	default:
		e.texts = slices.Insert(slices.Clip(e.texts), i, hash) // a copy, since another census may share them
	}
}

// CensusOf returns the census of some records.
func CensusOf(records []*record.Record) Census {
	var c Counter
	var reader Reader
	for _, r := range records {
		reader.Extras(r, c.Add)
	}
	return c.Census()
}

// Counter takes a census, one value at a time. The zero Counter has counted none.
type Counter struct {
	closed Census
	open   Census         // whose properties are in the order in which they came
	index  map[string]int // of those
	at     int            // of the last, since records tend to have their properties in one order
	folded []byte

	folds     map[string]string
	foldBytes int
}

// Add is the Visitor for Reader.Extras.
func (c *Counter) Add(name string, v Value, t Type) {
	switch listed := c.open.Listed; {
	case len(name) > maxListedName:
		c.open.More = c.open.More || t&Member == 0 // which a schema needs to know
		return
	case c.at < len(listed) && listed[c.at].Name == name:
	case c.at+1 < len(listed) && listed[c.at+1].Name == name:
		c.at++
	default:
		c.at = c.indexOf(name)
	}
	e := &c.open.Listed[c.at]
	e.Types |= t
	bin := v.bin()
	if e.widen(v.Kind(), bin, bin); v.Kind() == Text && !e.manyTexts {
		c.folded = appendFolded(c.folded[:0], string(v), c.fold)
		e.addText(hashText(wire.Lent(c.folded)))
	}
}

// fold is censusFold, which is slow. Only properties with few texts come here, so it remembers some.
func (c *Counter) fold(text string) string {
	const mostBytes, entryBytes = 256 << 10, 64
	folded, known := c.folds[text]
	if !known {
		if c.foldBytes += len(text) + entryBytes; c.folds == nil || c.foldBytes > mostBytes {
			c.folds, c.foldBytes = map[string]string{}, 0
		}
		folded = censusFold(text)
		c.folds[text] = folded // appendFolded has made a copy
	}
	return folded
}

func (c *Counter) indexOf(name string) int {
	const mostOpen = 32 * MaxListed // each value may have a name of its own
	if at, known := c.index[name]; known {
		return at
	}
	if len(c.index) == mostOpen {
		c.Census()
	}
	if c.index == nil {
		c.index = map[string]int{}
	}
	name = strings.Clone(name)
	c.index[name], c.open.Listed = len(c.open.Listed), append(c.open.Listed, Entry{Name: name})
	return len(c.open.Listed) - 1
}

// Census returns that of all values so far.
func (c *Counter) Census() Census {
	slices.SortFunc(c.open.Listed, func(a, b Entry) int { return compareNames(a.Name, b.Name) })
	c.closed, c.open, c.index = c.closed.With(c.open.cut()), Census{}, nil
	return c.closed
}

// MayOmit reports whether some record may have a property of that name, though c does not list it.
func (c Census) MayOmit(name string) bool {
	return len(name) > maxListedName || c.More && len(c.Listed) == MaxListed && compareNames(name, c.Listed[MaxListed-1].Name) > 0
}

func (c Census) cut() Census {
	if len(c.Listed) > MaxListed {
		return Census{slices.Clone(c.Listed[:MaxListed]), true}
	}
	return c
}

// With returns the union of two censuses.
func (c Census) With(o Census) Census {
	if len(o.Listed) == 0 {
		return Census{c.Listed, c.More || o.More}
	}
	u := Census{make([]Entry, 0, max(len(c.Listed), len(o.Listed))), c.More || o.More}
	a, b := c.Listed, o.Listed
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].Name == b[0].Name:
			u.Listed, a, b = append(u.Listed, a[0].with(&b[0])), a[1:], b[1:]
		case compareNames(a[0].Name, b[0].Name) < 0:
			u.Listed, a = append(u.Listed, a[0]), a[1:]
		default:
			u.Listed, b = append(u.Listed, b[0]), b[1:]
		}
	}
	u.Listed = append(append(u.Listed, a...), b...)
	return u.cut()
}

func (e Entry) with(o *Entry) Entry {
	e.Types |= o.Types
	for k, bins := range o.bins {
		if o.kinds&(1<<k) != 0 {
			e.widen(Kind(k), bins[0], bins[1])
		}
	}
	if o.manyTexts {
		e.texts, e.manyTexts = nil, true
	}
	for _, hash := range o.texts {
		e.addText(hash)
	}
	return e
}
