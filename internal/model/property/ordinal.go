package property

import (
	"math"

	"tidewater/internal/model/record"
)

// Ordinal returns the place of a Number or a Time in one order, in which times follow numbers. It can be negated.
// Numbers go by their Float, and those nearer to zero than 2⁻⁹⁵⁹ count as zero, which makes room for the times.
func (v Value) Ordinal() (_ int64, ok bool) {
	const tiny, infinity, firstTime = 1 << 58, 0x7ff << 52, 0x78 << 56
	switch v.Kind() {
	case Number:
		f := v.Float()
		size := max(int64(min(math.Float64bits(f)&^signBit, infinity))-tiny, 0) // the end of a bin can lie beyond infinity
		if math.Signbit(f) {
			size = -size
		}
		return size - tiny, true
	case Time:
		return firstTime + int64(min(max(v.Time(), record.MinTime-2*day), record.MaxTime+2*day)-record.MinTime), true
	}
	return 0, false
}

// day bounds how far a zone's offset can take a time outside the years 1 to 9999.
const day = 24 * 60 * 60 * 1_000_000

// Each visits the values of one property of a stored body.
func (r *Reader) Each(body []byte, name string, visit func(Value)) {
	r.read(body, name, nil, func(_ string, v Value, _ Type) { visit(v) })
}

// Ordinals returns a range around the ordinals of a property's values, unless p says nothing of them.
// If there are none, low is above high.
func (p Packed) Ordinals(name string) (low, high int64, known bool) {
	if record.IsCore(name) || len(name) > maxListedName {
		return 0, 0, false
	}
	var texts [maxTexts]uint16
	e := Entry{texts: texts[:0]}
	low, high, known = math.MaxInt64, math.MinInt64, p.find(name, &e)
	for _, k := range [...]Kind{Number, Time} {
		if e.hasBins(k) {
			first, _ := binStart(k, e.bins[k][0]).Ordinal()
			last, _ := binEnd(k, e.bins[k][1]).Ordinal()
			low, high = min(low, first), max(high, last)
		}
	}
	return low, high, known
}
