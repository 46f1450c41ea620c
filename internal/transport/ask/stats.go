package ask

import (
	"encoding/binary"
	"errors"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Stats is the reply to OpStats: what one archive knows of the rarity of a query's scored words.
type Stats struct {
	Records int64
	Words   int64   // in all records together
	Holding []int64 // records that hold each word
	Seq     uint64  // the write sequence at which they were read
	// Incarnation is that of the node, or zero from a mirror. After a loss, a later one uses the same sequence for other writes.
	Incarnation uint64
}

// The fields of Stats.
const (
	tagRecords          = 1*wire.Field | wire.Number | wire.Required
	tagWords            = 2*wire.Field | wire.Number | wire.Required
	tagHolding          = 3*wire.Field | wire.Blob | wire.Required // a uvarint for each word
	tagStatsSeq         = 4*wire.Field | wire.Number
	tagStatsIncarnation = 5*wire.Field | wire.Number
)

// Append encodes s.
func (s *Stats) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, tagRecords, s.Records), tagWords, s.Words)
	dst = wire.AppendUint(dst, tagStatsIncarnation, s.Incarnation)
	return wire.AppendNested(wire.AppendUint(dst, tagStatsSeq, s.Seq), tagHolding, func(b []byte) []byte {
		for _, n := range s.Holding {
			b = binary.AppendUvarint(b, uint64(n))
		}
		return b
	})
}

// Add adds another archive's figures. A sum that would overflow stays at the most.
func (s *Stats) Add(o *Stats) {
	s.Records, s.Words = s.Records+o.Records, s.Words+min(o.Words, math.MaxInt64-s.Words)
	for i, n := range o.Holding {
		s.Holding[i] += n
	}
}

// ParseStats decodes the statistics of the given number of words, and checks that an archive could have them.
func ParseStats(payload []byte, words int) (Stats, error) {
	s := Stats{Holding: make([]int64, words)}
	f := wire.NewFields(payload)
	for f.Next() {
		switch f.Tag {
		case tagRecords:
			s.Records = int64(f.Bounded(maxCount))
		case tagWords:
			s.Words = int64(f.Bounded(maxCount << 10))
		case tagStatsSeq:
			s.Seq = f.Uint()
		case tagStatsIncarnation:
			s.Incarnation = f.Uint()
		case tagHolding:
			in := wire.NewReader(f.Blob())
			for i := range s.Holding {
				s.Holding[i] = int64(in.Int(maxCount))
			}
			f.Check(in.Done())
		default:
			f.Unknown()
		}
	}
	if err := f.Err(); err != nil {
		return Stats{}, err
	}
	if s.Words/record.MaxSize > s.Records {
		return Stats{}, errors.New("so few records cannot have so many words")
	}
	for i, n := range s.Holding {
		s.Holding[i] = min(n, s.Records)
	}
	return s, nil
}
