package ask

import (
	"encoding/binary"

	"tidewater/internal/wire"
)

// Stats is the reply to OpStats, whose payload is an encoded query: what one
// archive knows of the rarity of that query's scored words.
type Stats struct {
	Records int64
	Words   int64   // in all records together
	Holding []int64 // records that hold each word
}

// Append encodes s:
//
//	records:uvarint | words:uvarint | holding:uvarint...
func (s *Stats) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(s.Records))
	dst = binary.AppendUvarint(dst, uint64(s.Words))
	for _, n := range s.Holding {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// ParseStats decodes the statistics of the given number of words.
func ParseStats(payload []byte, words int) (Stats, error) {
	in := wire.NewReader(payload)
	s := Stats{Records: int64(in.Int(maxCount)), Words: int64(in.Int(maxCount << 10)), Holding: make([]int64, words)}
	for i := range s.Holding {
		s.Holding[i] = min(int64(in.Int(maxCount)), s.Records)
	}
	return s, in.Done()
}
