package layout

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

const (
	number = wire.Number | wire.Required
	blob   = wire.Blob | wire.Required
)

// The fields of a Change and of a Table, which has its segments as if they were added.
//
//	names:  | name u64 ... |
//	docs:   | doc uvarint ... |
const (
	tagStep        = 1*wire.Field | number
	tagShelf       = 2*wire.Field | blob // one for each
	tagCopies      = 3*wire.Field | number
	tagHeadRecords = 4*wire.Field | number
	tagRemoved     = 5*wire.Field | blob // names; in a table, Replaced
	tagAdded       = 6*wire.Field | blob // one for each
	tagMove        = 7*wire.Field | blob // one for each: name u64 | shelf uvarint ...
	tagUntil       = 8*wire.Field | number
	tagOutline     = 9*wire.Field | blob
	tagLoad        = 10*wire.Field | blob
	tagFence       = 11*wire.Field | number

	tagPurgeBegun = 12*wire.Field | number
	tagPurgeDone  = 13*wire.Field | number
	tagAdopted    = 14*wire.Field | blob // names
	tagEdition    = 15*wire.Field | number
	tagClock      = 24*wire.Field | number
	tagKeepUntil  = 25*wire.Field | wire.Number
)

// The fields of a Shelf.
const (
	tagKey     = 1*wire.Field | blob
	tagAddr    = 2*wire.Field | blob
	tagSite    = 3*wire.Field | blob
	tagService = 4*wire.Field | number
)

// The fields of a File, and the others of an Added.
const (
	tagDigest   = 1*wire.Field | blob
	tagSize     = 2*wire.Field | number
	tagBounds   = 3*wire.Field | blob
	tagFullness = 4*wire.Field | number // the bits of a float64

	tagHolders = 5*wire.Field | blob // shelf uvarint ...
	tagPurge   = 6*wire.Field | number
	tagDeleted = 7*wire.Field | blob // docs
	tagNewest  = 8*wire.Field | number
)

// AppendNames appends names for ReadNames.
func AppendNames(dst []byte, names []Name) []byte {
	for _, name := range names {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(name))
	}
	return dst
}

// ReadNames reads a field that AppendNames filled.
func ReadNames(f *wire.Fields) (names []Name) {
	b := f.Blob()
	for ; len(b) >= 8; b = b[8:] {
		names = append(names, Name(binary.LittleEndian.Uint64(b)))
	}
	if len(b) > 0 {
		f.Fail()
	}
	return names
}

func appendNumbers[T int | uint32](dst []byte, numbers []T) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// readNumbers reads docs or numbers of shelves, to the end of r.
func readNumbers[T int | uint32](f *wire.Fields, r wire.Reader) (numbers []T) {
	for r.Len() > 0 && r.Err() == nil {
		numbers = append(numbers, T(r.Int(index.MaxDocs-1)))
	}
	f.Check(r.Err())
	return numbers
}

// Append appends s for ReadShelf.
func (s *Shelf) Append(dst []byte) []byte {
	dst = wire.AppendBlob(wire.AppendBlob(dst, tagKey, s.Key[:]), tagAddr, s.Addr)
	return wire.AppendUint(wire.AppendBlob(dst, tagSite, s.Site), tagService, s.Service)
}

// ReadShelf reads a field that Shelf.Append filled.
func ReadShelf(outer *wire.Fields) (s Shelf) {
	f := wire.NewFields(outer.Blob())
	for f.Next() {
		switch f.Tag {
		case tagKey:
			f.Fixed(s.Key[:])
		case tagAddr:
			s.Addr = string(f.Blob())
		case tagSite:
			s.Site = string(f.Blob())
		case tagService:
			s.Service = Service(f.Bounded(int(Retired)))
		default:
			f.Unknown()
		}
	}
	outer.Check(f.Err())
	return s
}

// Append appends file for ParseFile.
func (file *File) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendBlob(dst, tagDigest, file.Digest[:]), tagSize, file.Size)
	return wire.AppendUint(wire.AppendNested(dst, tagBounds, file.Bounds.Append), tagFullness, math.Float64bits(file.Fullness))
}

// ParseFile reads what File.Append wrote.
func ParseFile(data []byte) (*File, error) {
	a, err := parseAdded(data)
	return a.File, err
}

func (a *Added) append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendBlob(a.Append(dst), tagHolders, appendNumbers(nil, a.Copies)), tagPurge, a.Purge)
	return wire.AppendBlob(wire.AppendUint(dst, tagNewest, a.Newest), tagDeleted, appendNumbers(nil, a.Deleted))
}

func parseAdded(data []byte) (a Added, err error) {
	a.File = new(File)
	f := wire.NewFields(data)
	for f.Next() {
		switch f.Tag {
		case tagDigest:
			f.Fixed(a.Digest[:])
		case tagSize:
			a.Size = int64(f.Bounded(1 << 48))
		case tagBounds:
			bounds, err := index.ParseBounds(f.Blob())
			if f.Check(err); err == nil {
				a.Bounds = *bounds
			}
		case tagFullness:
			a.Fullness = math.Float64frombits(f.Uint())
		case tagNewest:
			a.Newest = f.Uint()
		case tagHolders:
			a.Copies = readNumbers[int](&f, wire.NewReader(f.Blob()))
		case tagPurge:
			a.Purge = f.Uint()
		case tagDeleted:
			a.Deleted = readNumbers[uint32](&f, wire.NewReader(f.Blob()))
		default:
			f.Unknown()
		}
	}
	return a, f.Err()
}

// Append appends c for ParseChange.
func (c *Change) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, tagStep, c.Step)
	for _, s := range c.Setup.Shelves {
		dst = wire.AppendNested(dst, tagShelf, s.Append)
	}
	dst = wire.AppendUint(wire.AppendUint(dst, tagCopies, c.Setup.Copies), tagHeadRecords, c.Setup.HeadRecords)
	dst = wire.AppendBlob(dst, tagRemoved, AppendNames(nil, c.Removed))
	for _, a := range c.Added {
		dst = wire.AppendNested(dst, tagAdded, a.append)
	}
	for _, m := range c.Moves {
		dst = wire.AppendBlob(dst, tagMove, appendNumbers(AppendNames(nil, []Name{m.Segment}), m.Copies))
	}
	dst = wire.AppendUint(wire.AppendUint(dst, tagFence, c.Fence), tagEdition, c.Setup.Edition)
	dst = wire.AppendUint(wire.AppendUint(dst, tagClock, c.Clock), tagKeepUntil, c.KeepUntil)
	return wire.AppendBlob(wire.AppendBlob(wire.AppendInt(dst, tagUntil, c.Until), tagOutline, c.Outline), tagLoad, c.Load)
}

// StepOf returns the step of an encoded change, or zero.
func StepOf(data []byte) Step {
	if f := wire.NewFields(data); f.Next() && f.Tag == tagStep {
		return Step(min(f.Uint(), math.MaxUint8))
	}
	return 0
}

// ParseChange reads what Change.Append wrote. The result shares no memory with data.
func ParseChange(data []byte) (*Change, error) {
	c, f := new(Change), wire.NewFields(data)
	for f.Next() {
		c.read(&f)
	}
	return c, f.Err()
}

func (c *Change) read(f *wire.Fields) {
	switch f.Tag {
	case tagStep:
		if c.Step = Step(f.Uint()); f.Uint() > uint64(lastStep) {
			f.Unknown()
		}
	case tagShelf:
		c.Setup.Shelves = append(c.Setup.Shelves, ReadShelf(f))
	case tagEdition:
		c.Setup.Edition = f.Uint()
	case tagCopies:
		c.Setup.Copies = f.Bounded(MaxCopies)
	case tagHeadRecords:
		c.Setup.HeadRecords = int64(f.Bounded(1 << 48))
	case tagRemoved:
		c.Removed = ReadNames(f)
	case tagAdded:
		a, err := parseAdded(f.Blob())
		f.Check(err)
		c.Added = append(c.Added, a)
	case tagMove:
		r := wire.NewReader(f.Blob())
		name := Name(r.Uint64())
		c.Moves = append(c.Moves, Moved{name, readNumbers[int](f, r)})
	case tagFence:
		c.Fence = f.Uint()
	case tagClock:
		c.Clock = record.Time(f.Bounded(math.MaxInt64))
	case tagKeepUntil:
		c.KeepUntil = record.Time(f.Bounded(math.MaxInt64))
	case tagUntil:
		c.Until = record.Time(f.Int())
	case tagOutline:
		c.Outline = append([]byte(nil), f.Blob()...)
	case tagLoad:
		c.Load = string(f.Blob())
	default:
		f.Unknown()
	}
}

// Append appends t for ParseTable.
func (t *Table) Append(dst []byte) []byte {
	c := Change{Setup: t.Setup, Removed: t.Replaced, Outline: t.Outline, Load: t.Load.Name, Fence: t.Fence, KeepUntil: t.KeepUntil}
	for i, seg := range t.Segments {
		c.Added = append(c.Added, Added{seg, t.Deleted[i].Docs})
	}
	dst = wire.AppendBlob(c.Append(dst), tagAdopted, AppendNames(nil, t.Load.Adopted))
	return wire.AppendUint(wire.AppendUint(dst, tagPurgeBegun, t.PurgeBegun), tagPurgeDone, t.PurgeDone)
}

// ParseTable reads what Table.Append wrote.
func ParseTable(data []byte) (*Table, error) {
	t, c, f := &Table{Placement: new(Placement)}, new(Change), wire.NewFields(data)
	for f.Next() {
		switch f.Tag {
		case tagPurgeBegun:
			t.PurgeBegun = f.Uint()
		case tagPurgeDone:
			t.PurgeDone = f.Uint()
		case tagAdopted:
			t.Load.Adopted = ReadNames(&f)
		default:
			c.read(&f)
		}
	}
	if f.Err() != nil {
		return nil, f.Err()
	}
	t.Setup, t.Replaced, t.Outline, t.Load.Name, t.Fence = c.Setup, c.Removed, c.Outline, c.Load, c.Fence
	t.KeepUntil = c.KeepUntil
	t.add(c.Added)
	return t, t.index()
}

// DeletedSince returns the docs that were deleted since an earlier table with the same Placement.
func (t *Table) DeletedSince(earlier *Table) (docs []Doc) {
	for i, seg := range t.Segments {
		for _, doc := range t.Deleted[i].Docs[len(earlier.Deleted[i].Docs):] {
			docs = append(docs, Doc{seg.Digest.Name(), doc})
		}
	}
	return docs
}

// AppendDocs appends docs for ParseDocs, in runs of one segment.
//
//	run:  | name u64 | count uvarint | doc uvarint ... |
func AppendDocs(dst []byte, docs []Doc) []byte {
	for len(docs) > 0 {
		n := 1
		for n < len(docs) && docs[n].Segment == docs[0].Segment {
			n++
		}
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, uint64(docs[0].Segment)), uint64(n))
		for _, d := range docs[:n] {
			dst = binary.AppendUvarint(dst, uint64(d.Doc))
		}
		docs = docs[n:]
	}
	return dst
}

// ParseDocs reads what AppendDocs wrote.
func ParseDocs(data []byte) (docs []Doc, _ error) {
	r := wire.NewReader(data)
	for r.Len() > 0 && r.Err() == nil {
		name := Name(r.Uint64())
		for range r.Count(1) {
			docs = append(docs, Doc{name, uint32(r.Int(index.MaxDocs - 1))})
		}
	}
	return docs, r.Err()
}
