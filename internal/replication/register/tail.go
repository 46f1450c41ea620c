package register

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// Position says how far a log goes.
type Position struct {
	// Epoch is that in which the log was stored, and Seq its last sequence. These two order logs.
	Epoch, Seq uint64
	// Floor and Shown are as in an entry.Mark.
	Floor, Shown uint64
}

// before reports whether p is a lower log than o.
func (p Position) before(o Position) bool {
	return p.Epoch < o.Epoch || p.Epoch == o.Epoch && p.Seq < o.Seq
}

// older reports whether o is a higher log than p, or later news of the same.
func (p Position) older(o Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, o.Epoch), cmp.Compare(p.Seq, o.Seq), cmp.Compare(p.Shown, o.Shown), cmp.Compare(p.Floor, o.Floor)) < 0
}

// Point names an entry by the epoch in which it was made, and its sequence. Unlike a Position, it is the same in every log that has the entry.
type Point struct{ Epoch, Seq uint64 }

// After reports whether p was made later than o.
func (p Point) After(o Point) bool { return p.Epoch > o.Epoch || p.Epoch == o.Epoch && p.Seq > o.Seq }

// The fields of a Position, within a tail or a message.
const (
	positionEpoch = 4*wire.Field | wire.Number | wire.Required
	positionSeq   = 5*wire.Field | wire.Number | wire.Required
	positionFloor = 6*wire.Field | wire.Number | wire.Required
	positionShown = 7*wire.Field | wire.Number | wire.Required
)

func (p *Position) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, positionEpoch, p.Epoch), positionSeq, p.Seq)
	return wire.AppendUint(wire.AppendUint(b, positionFloor, p.Floor), positionShown, p.Shown)
}

// read takes a field, and reports whether it was one of a Position.
func (p *Position) read(f *wire.Fields) bool {
	switch f.Tag {
	case positionEpoch:
		p.Epoch = uint64(f.Bounded(MaxEpoch))
	case positionSeq:
		p.Seq = uint64(f.Bounded(math.MaxInt64))
	case positionFloor:
		p.Floor = f.Uint()
	case positionShown:
		p.Shown = f.Uint()
	default:
		return false
	}
	return true
}

// chain is a hash of sealed entries, in order. It binds to a tail whatever a witness fetches from another.
type chain [16]byte

func (c chain) with(sealed []byte) chain {
	h := sha256.New()
	h.Write(c[:])
	h.Write(sealed)
	var sum [sha256.Size]byte
	return chain(h.Sum(sum[:0]))
}

// Tail is a leader's signed description of its log at one moment. It is immutable. The zero value stands for no log.
type Tail struct {
	Position
	Terms
	// Runs says who made each entry from the floor on, that at the floor included. Two logs that have an entry of the same
	// run at one sequence are the same up to there.
	Runs []entry.Run
	// Tick is the leader's clock.
	Tick     uint64
	BySecond bool
	// The entries above the floor lead from floorChain to lastChain. Each epoch starts its chain afresh.
	floorChain, lastChain chain
	signed                []byte
}

const (
	tailRun        = 8*wire.Field | wire.Blob | wire.Required // one for each: | epoch | process | first |, as uvarints
	tailTick       = 9*wire.Field | wire.Number
	tailBySecond   = 10*wire.Field | wire.Number | wire.Required
	tailFloorChain = 11*wire.Field | wire.Blob | wire.Required
	tailLastChain  = 12*wire.Field | wire.Blob | wire.Required
)

func (t *Tail) fields() []byte {
	b := t.Position.append(t.Terms.append(make([]byte, 0, 256+320*len(t.Setups))))
	for _, r := range t.Runs {
		b = wire.AppendNested(b, tailRun, func(b []byte) []byte { return appendNumbers(b, r.Epoch, r.Process, r.First) })
	}
	b = wire.AppendFlag(wire.AppendUint(b, tailTick, t.Tick), tailBySecond, t.BySecond)
	return wire.AppendBlob(wire.AppendBlob(b, tailFloorChain, t.floorChain[:]), tailLastChain, t.lastChain[:])
}

func parseTail(signed []byte) (*Tail, error) {
	t := &Tail{signed: slices.Clone(signed)}
	f := fieldsOf(signed)
	for f.Next() {
		switch f.Tag {
		case tailRun:
			r := wire.NewReader(f.Blob())
			t.Runs = append(t.Runs, entry.Run{Epoch: r.Uvarint(), Process: r.Uvarint(), First: r.Uvarint()})
			f.Check(r.Done())
		case tailTick:
			t.Tick = f.Uint()
		case tailBySecond:
			t.BySecond = f.Flag()
		case tailFloorChain:
			f.Fixed(t.floorChain[:])
		case tailLastChain:
			f.Fixed(t.lastChain[:])
		default:
			if !t.Position.read(&f) {
				t.Terms.read(&f)
			}
		}
	}
	if len(t.Setups) == 0 || t.Floor > t.Shown || t.Shown > t.Seq {
		f.Fail()
	}
	return t, f.Err()
}

func (t *Tail) lastEntry() Point { return Point{t.runOf(t.Seq).Epoch, t.Seq} }

// runOf returns the run of an entry from the floor on.
func (t *Tail) runOf(seq uint64) entry.Run {
	for _, r := range slices.Backward(t.Runs) {
		if r.First <= seq {
			return r
		}
	}
	return entry.Run{}
}

// shared returns the last sequence, from low to high, at which another log has the same entry. Writes that no register made never count as the same.
func (t *Tail) shared(low, high uint64, runOf func(seq uint64) entry.Run) (seq uint64, ok bool) {
	low = max(low, t.Floor)
	for seq = min(high, t.Seq); seq >= low && seq > 0; {
		ours, theirs := t.runOf(seq), runOf(seq)
		if ours.Epoch != 0 && ours.Epoch == theirs.Epoch && ours.Process == theirs.Process {
			return seq, true
		}
		seq = max(ours.First, theirs.First, 1) - 1
	}
	return 0, false
}
