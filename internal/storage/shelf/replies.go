package shelf

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/bucket"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

// AppendPlace appends a doc of one of a request's parts.
func AppendPlace(dst []byte, part int, doc uint32) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(part)), uint64(doc))
}

// ReadPlace reads what AppendPlace wrote, for a request with so many parts.
func ReadPlace(r *wire.Reader, parts int) (part int, doc uint32) {
	return r.Int(parts - 1), uint32(r.Int(index.MaxDocs - 1))
}

// AppendResult appends the reply to OpSearch.
//
//	| more u8 | count uvarint | hits uvarint | hit ... | (length, table) ... | rest varint of each hit |
//	hit:  | rank varint | place | length, id | length, body |
//
// The rests are left out if all are 0, as they are for a head of 0.4.0.
func AppendResult(dst []byte, r *index.Result) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(wire.AppendBool(dst, r.More), uint64(r.Count)), uint64(len(r.Hits)))
	for _, hit := range r.Hits {
		dst = AppendPlace(binary.AppendVarint(dst, hit.Rank), hit.Part, hit.Doc)
		dst = wire.AppendBytes(wire.AppendBytes(dst, hit.ID), hit.Body)
	}
	for _, table := range r.Tables {
		dst = wire.AppendBytes(dst, table.Append(nil))
	}
	if slices.ContainsFunc(r.Hits, func(hit index.Hit) bool { return hit.Rest != 0 }) {
		for _, hit := range r.Hits {
			dst = binary.AppendVarint(dst, int64(hit.Rest))
		}
	}
	return dst
}

// readResult overwrites r, whose hits then alias the payload.
func readResult(r *index.Result, payload []byte, parts int, groupings []bucket.Grouping) error {
	in := wire.NewReader(payload)
	r.More, r.Count, r.Hits, r.Tables = in.Bool(), int64(in.Int(parts*index.MaxDocs)), r.Hits[:0], r.Tables[:0]
	for range in.Count(5) {
		hit := index.Hit{Rank: in.Varint()}
		hit.Part, hit.Doc = ReadPlace(&in, parts)
		if hit.ID, hit.Body = wire.Lent(in.Bytes()), in.Bytes(); len(hit.Body) == 0 {
			hit.Body = nil
		}
		r.Hits = append(r.Hits, hit)
	}
	for i := range groupings {
		table, err := groupings[i].ParseTable(in.Bytes(), r.Count)
		if err != nil {
			return err
		}
		r.Tables = append(r.Tables, table)
	}
	if in.Len() > 0 {
		for i := range r.Hits {
			r.Hits[i].Rest = int32(in.Varint())
		}
	}
	return in.Done()
}

// Held is a file that a shelf has.
type Held struct {
	Digest layout.Digest
	// Stamp changes whenever the shelf is told to keep the file, so that an OpDrop which was decided earlier fails.
	Stamp uint64
	// Damaged says that a page has failed its checksum, and Outdated that another release made the segment.
	Damaged, Outdated bool
	// Load is set if a load has offered the file. It is as in layout.Change.
	Load string
}

// Inventory is the reply to OpSurvey.
type Inventory struct {
	Files []Held
	// Room is the free bytes of the disk, and Drafts counts the files that are being written.
	Room   int64
	Drafts int
	// Wanted is the segments that a leader which is still connected wants the shelf to have. Only a survey with no epoch is told.
	Wanted []layout.Name
	// Loss is the sequence at which a node or mirror that is still connected last gave up records. Only a command is told.
	Loss uint64
}

// The fields of an Inventory. A digest begins a file, and the fields up to the next belong to that.
const (
	tagRoom     = 1*wire.Field | number
	tagDrafts   = 2*wire.Field | number
	tagHeld     = 3*wire.Field | blob
	tagStamp    = 4*wire.Field | number
	tagDamaged  = 5*wire.Field | number
	tagOutdated = 6*wire.Field | number
	tagLoad     = 7*wire.Field | blob
	tagWanted   = 8*wire.Field | wire.Blob
	tagLoss     = 9*wire.Field | wire.Number
)

// Append appends v for ParseInventory.
func (v *Inventory) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, tagRoom, v.Room), tagDrafts, v.Drafts)
	dst = wire.AppendUint(dst, tagLoss, v.Loss)
	if len(v.Wanted) > 0 {
		dst = wire.AppendBlob(dst, tagWanted, layout.AppendNames(nil, v.Wanted))
	}
	for _, h := range v.Files {
		dst = wire.AppendBlob(wire.AppendUint(wire.AppendBlob(dst, tagHeld, h.Digest[:]), tagStamp, h.Stamp), tagLoad, h.Load)
		dst = wire.AppendFlag(wire.AppendFlag(dst, tagDamaged, h.Damaged), tagOutdated, h.Outdated)
	}
	return dst
}

// ParseInventory reads what Inventory.Append wrote.
func ParseInventory(payload []byte) (v Inventory, _ error) {
	f, last := wire.NewFields(payload), new(Held)
	for f.Next() {
		switch f.Tag {
		case tagRoom:
			v.Room = int64(f.Bounded(math.MaxInt))
		case tagDrafts:
			v.Drafts = f.Bounded(math.MaxInt32)
		case tagLoss:
			v.Loss = f.Uint()
		case tagWanted:
			v.Wanted = layout.ReadNames(&f)
		case tagHeld:
			v.Files = append(v.Files, Held{})
			last = &v.Files[len(v.Files)-1]
			f.Fixed(last.Digest[:])
		case tagStamp:
			last.Stamp = f.Uint()
		case tagDamaged:
			last.Damaged = f.Flag()
		case tagOutdated:
			last.Outdated = f.Flag()
		case tagLoad:
			last.Load = string(f.Blob())
		default:
			f.Unknown()
		}
	}
	return v, f.Err()
}

// Description is what a head must know of a segment that it has never opened.
//
//	| length, file | length, outline |
type Description struct {
	*layout.File
	Outline []byte // as in AppendOutline
}

// Append appends d for ParseDescription.
func (d *Description) Append(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(dst, d.File.Append(nil)), d.Outline)
}

// ParseDescription reads what Description.Append wrote.
func ParseDescription(payload []byte) (d Description, err error) {
	r := wire.NewReader(payload)
	if d.File, err = layout.ParseFile(r.Bytes()); err != nil {
		return d, err
	}
	d.Outline = r.Bytes()
	return d, r.Done()
}

// Merged is the reply to OpMerge.
//
//	| outputs uvarint | (length, description) ... | for each input: length, (what became of a doc u32) ... |
type Merged struct {
	Outputs []Description
	// Moved has, for each doc of each input, index.Dropped or else its new number, plus index.MaxDocs for each output before its own.
	Moved [][]uint32
}

// Append appends m for ParseMerged.
func (m *Merged) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(m.Outputs)))
	for _, d := range m.Outputs {
		dst = wire.AppendBytes(dst, d.Append(nil))
	}
	for _, docs := range m.Moved {
		dst, _ = binary.Append(binary.AppendUvarint(dst, uint64(4*len(docs))), binary.LittleEndian, docs) // numbers always encode
	}
	return dst
}

// ParseMerged reads what Merged.Append wrote.
func ParseMerged(payload []byte) (m Merged, _ error) {
	r := wire.NewReader(payload)
	for range r.Count(1) {
		d, err := ParseDescription(r.Bytes())
		if err != nil {
			return m, err
		}
		m.Outputs = append(m.Outputs, d)
	}
	for r.Len() > 0 && r.Err() == nil {
		encoded := r.Bytes()
		docs := make([]uint32, len(encoded)/4)
		_, _ = binary.Decode(encoded, binary.LittleEndian, docs) // there are enough bytes
		m.Moved = append(m.Moved, docs)
	}
	return m, r.Err()
}
