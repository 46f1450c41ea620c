package manifest

import (
	"math"

	"tidewater/internal/base/wire"
)

// notes is a part with numbers that seldom change, for which a head has no room. Release 0.5.0 has none, and no counts
// in its tiers.
//
//	mean words of a public record, times stepsPerWord | 0, or 1 + the sequence that it reaches back to | whatever a later release adds
type notes struct {
	given     bool
	meanSteps uint32
	reach     reach
}

const stepsPerWord = 16

func (n notes) part() []byte {
	if !n.reach.known {
		return appendNumbers(nil, uint64(n.meanSteps), 0)
	}
	return appendNumbers(nil, uint64(n.meanSteps), 1+n.reach.seq)
}

// readNotes takes a part that it cannot read for none.
func readNotes(part []byte) notes {
	r := wire.NewReader(part)
	mean, from := r.Int(math.MaxUint32), r.Uvarint()
	if r.Err() != nil {
		return notes{}
	}
	return notes{given: true, meanSteps: uint32(mean), reach: reach{known: from > 0, seq: max(from, 1) - 1}}
}
