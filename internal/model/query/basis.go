package query

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
)

// Basis is what an order goes by: a point for Nearest, and a property for Greatest and Least.
type Basis struct {
	Near     geo.Origin
	Property string
}

// Lacking is the rank of a record with no footprint to measure to, or no number or time in the property. It is the lowest.
const Lacking = -math.MaxInt64 + 1

// rankOfDistance relies on floats that are not negative being in the order of their bits.
func rankOfDistance(d float64) int64 { return -int64(math.Float64bits(d)) }

// RankShape ranks a footprint in the order Nearest.
func (b *Basis) RankShape(s geo.Shape) int64 {
	if len(s) == 0 {
		return Lacking
	}
	return rankOfDistance(b.Near.ToShape(s))
}

// BestIn returns a rank that no point in a box exceeds, in the order Nearest.
func (b *Basis) BestIn(box geo.Box) int64 { return rankOfDistance(b.Near.ToBox(box)) }

// RankValue returns the Rank and the Rest of one value in the order Greatest or Least.
func (p *Page) RankValue(v property.Value) (rank int64, rest int32) {
	n, ok := v.Ordinal()
	if !ok {
		return Lacking, 0
	}
	if p.Order == Least {
		return -n, -v.Rest()
	}
	return n, v.Rest()
}

// BestOf returns the best rank in a range of ordinals, in the order Greatest or Least.
func (o Order) BestOf(low, high int64) int64 {
	switch {
	case low > high:
		return Lacking
	case o == Least:
		return -low
	}
	return high
}

// RankBody ranks a stored body by the best of its property's values.
func (p *Page) RankBody(r *property.Reader, body []byte) (best int64, bestRest int32) {
	by, best := Page{Order: p.Order, By: p.By}, int64(Lacking) // a copy, so that p may stay on its caller's stack
	r.Each(body, p.By.Property, func(v property.Value) {
		if rank, rest := by.RankValue(v); rank > best || rank == best && rest > bestRest {
			best, bestRest = rank, rest
		}
	})
	return best, bestRest
}

// Hash lets a cursor tell its own basis from most others. It is 0 for nil.
func (b *Basis) Hash() uint16 {
	if b == nil {
		return 0
	}
	return uint16(xxh3.Hash(b.append(nil)))
}

// append encodes b.
//
//	| longitude f64 | latitude f64 | length, property |
func (b *Basis) append(dst []byte) []byte {
	for _, degrees := range [...]float64{b.Near.Lon, b.Near.Lat} {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(degrees))
	}
	return wire.AppendBytes(dst, b.Property)
}

func parseBasis(data []byte) (*Basis, error) {
	r := wire.NewReader(data)
	b := &Basis{Near: geo.Origin{Lon: math.Float64frombits(r.Uint64()), Lat: math.Float64frombits(r.Uint64())}, Property: r.Text()}
	if b.Near.Check() != nil || len(b.Property) > property.MaxName {
		r.Fail()
	}
	return b, r.Done()
}
