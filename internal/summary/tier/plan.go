package tier

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
)

// Plan is all that is chosen for one tier. With it each layer can be built from its own slice of the entries, on any of the owner's machines.
type Plan struct {
	Shape
	// NoIDs says that the tier has no keys of ids.
	NoIDs bool
	// A word lists its visits if it has placedFrom records, and no more than wordVisits of them.
	placedFrom int64
	wordVisits int
	wordSpans  int // the most of one word
	tileList   []uint32
	empty      entry.Entry
}

// NewPlan chooses by the first slice of the entries, and as if for the bottom of a stack. See Over.
func NewPlan(first entry.Run, o Options) (*Plan, error) {
	b, err := newBuilder(first, 1, nil, o)
	plan := b.Plan
	return &plan, err
}

// Over makes the pages no finer than those of a tier below.
func (p *Plan) Over(below *Shape) { p.depth = min(p.depth, below.depth) }

// Encode returns one layer as it is sent. The run needs only the entries of that slice.
func (p *Plan) Encode(slice int, run entry.Run) ([]byte, error) {
	return (&Builder{Plan: *p, run: run}).encode(slice)
}

// Open returns the layer that Encode has made, on the heap. Crown completes it.
func (p *Plan) Open(slice int, sent []byte, below *Tier) (*Layer, error) {
	return Open(Label{Shape: p.Shape, Slice: uint8(slice)}, sent, below.Slice(slice), MaxLayerSize)
}

// AppendPlan encodes a plan for ReadPlan.
//
//	shape | no ids (1) | placed from | visits of a word | spans of a word | length | a run with the entry of the empty word
func AppendPlan(dst []byte, p *Plan) []byte {
	dst = wire.AppendBool(p.Append(dst), p.NoIDs)
	for _, n := range [...]int64{p.placedFrom, int64(p.wordVisits), int64(p.wordSpans)} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return wire.AppendBytes(dst, []byte(p.empty.Alone()))
}

// ReadPlan reads what AppendPlan wrote. The result refers to none of those bytes.
func ReadPlan(r *wire.Reader) *Plan {
	p := &Plan{Shape: ReadShape(r), NoIDs: r.Bool(), placedFrom: int64(r.Int(math.MaxInt32)), wordVisits: r.Int(math.MaxInt32), wordSpans: r.Int(entry.MaxSpans)}
	run, err := entry.CheckRun(r.Bytes())
	var c entry.Cursor
	if err == nil {
		c, err = run.Slice(0)
	}
	if err != nil || r.Err() != nil || p.wordSpans == 0 {
		r.Fail()
		return p
	}
	if p.tiles = append([]byte(nil), p.tiles...); c.Next() {
		c.Read(&p.empty)
	}
	for i := range uint(p.tileCount) {
		p.tileList = append(p.tileList, p.tile(i))
	}
	return p
}

// AppendOptions encodes those that NewPlan heeds, for ReadOptions.
func AppendOptions(dst []byte, o Options) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, o.Salt), uint64(o.Serial)), o.Through)
	for _, n := range [...]int64{o.Present, o.Now, int64(o.MostIDs), o.MostVisits} {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

// ReadOptions reads what AppendOptions wrote.
func ReadOptions(r *wire.Reader) Options {
	return Options{
		Salt: r.Uint64(), Serial: Serial(r.Int(math.MaxUint16)), Through: r.Uvarint(),
		Present: r.Varint(), Now: r.Varint(), MostIDs: int(r.Varint()), MostVisits: r.Varint(),
	}
}
