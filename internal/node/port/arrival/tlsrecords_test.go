package arrival

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTLSRecordsAreFollowedHoweverTheyAreCut(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var stream []byte
	var starts []int // of the record of each byte
	for range 1000 {
		size := dice.IntN(3) * dice.IntN(300)
		for range 5 + size {
			starts = append(starts, len(stream))
		}
		stream = append(append(stream, 23, 3, 3, byte(size>>8), byte(size)), make([]byte, size)...)
	}
	var records tlsRecords
	var came []time.Time // by byte
	for len(came) < len(stream) {
		at, now := len(came), time.Unix(int64(len(came)), 0)
		for range min(1+dice.IntN(1<<dice.IntN(10)), len(stream)-at) {
			came = append(came, now)
		}
		if got := records.follow(stream[at:len(came)], now); !got.Equal(came[starts[at]]) {
			t.Fatalf("byte %d is dated %d, and its record began at %d", at, got.Unix(), came[starts[at]].Unix())
		}
	}
}
