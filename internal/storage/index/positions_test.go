package index

import (
	"bytes"
	"testing"
)

// The bytes are made into the positions of some docs: all but the last may say that another follows.
func FuzzPackedPositions(f *testing.F) {
	m := newMaker(60)
	for n := 8; n < 24; n++ {
		for _, kept := range []byte{0x0f, 0x1e, 0x1f, 0x3e, 0x3f, 0x7e, 0x7f, 0xff} {
			positions := make([]byte, n)
			for i := range positions {
				positions[i] = byte(m.IntN(256))
			}
			f.Add(positions, kept)
		}
	}
	f.Fuzz(func(t *testing.T, positions []byte, kept byte) {
		positions, docs := bytes.Clone(positions), 0
		for i := range positions {
			if positions[i] &= kept; i == len(positions)-1 {
				positions[i] &^= 1
			}
			docs += int(1 - positions[i]&1)
		}
		p := packingFor(positions)
		packed := p.pack([]byte{7}, positions)[1:]
		if narrow := kept < 0x80 && len(positions) >= 8 && len(positions) <= mostPacked; narrow && len(packed) >= len(positions) {
			t.Fatalf("%x stays as long", positions)
		}
		if p != 0 {
			packed = p.unpack(new([]byte), append(packed, bytes.Repeat([]byte{kept}, unpackSlack)...), docs)
		}
		if !bytes.Equal(packed, positions) {
			t.Errorf("%x comes back from packing %d as %x", positions, p, packed)
		}
	})
}
