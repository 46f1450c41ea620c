package pledge

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
)

// The retired kinds. No setting asks for one, but members of release 0.3.0 make them, and stored state may hold them.
// Under both a node acknowledges writes that no witness has stored.
const (
	// RetiredArea allowed deletes, and records inside a set of cells. Planners take it for Anything.
	RetiredArea Kind = 1
	// RetiredSealed allowed only deletes, after which a manifest still covers every record.
	RetiredSealed Kind = 2
)

// Retired reports whether the kind is one of those. Planners of any release may be holding a node to such a pledge, so
// it writes no record until its witnesses have stored the next.
func (k Kind) Retired() bool { return k == RetiredArea || k == RetiredSealed }

// edges is the area of a RetiredArea pledge, and is empty in any other: the ascending numbers of the cells at which
// the area begins and ends. Nothing here looks at them. They are kept because a pledge is known by the digest of its encoding.
type edges []uint32

// append encodes the count, and the gap to each edge.
func (e edges) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(e)))
	last := uint32(0)
	for _, edge := range e {
		dst, last = binary.AppendUvarint(dst, uint64(edge-last)), edge
	}
	return dst
}

func readEdges(r *wire.Reader) (e edges) {
	last := 0
	for range r.Count(1) {
		last += r.Int(math.MaxInt32 - last)
		e = append(e, uint32(last))
	}
	return e
}

// unpaired sorts the edges, and keeps one of each that occurs an odd number of times.
func (e edges) unpaired() (odd edges) {
	slices.Sort(e)
	for _, edge := range e {
		if n := len(odd); n > 0 && odd[n-1] == edge {
			odd = odd[:n-1]
		} else {
			odd = append(odd, edge)
		}
	}
	return odd
}
