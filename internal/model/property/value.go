// Package property is the one reading of a record's properties that filters, columns and summaries share.
//
// A property has any number of values: none if it is absent or null, one if it is a number, a string
// or a boolean, and those of its entries if it is a list. A string that spells a time or a decimal
// number has that as a second value. The member b of an object a is the property "a.b".
package property

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/model/record"
)

// Version changes whenever an earlier census would rule out a record that matches. Packed has the one exception.
const Version = 2

// Value is a Kind followed by bytes, such that values of one kind compare as Go strings do.
type Value string

// Kind is the first byte of a Value. Only values of one kind can be compared.
type Kind byte

// The kinds of value.
const (
	Other Kind = 1 + iota // an object or a list that has no value of its own, but is not null
	Boolean
	Number
	Text
	Time

	kinds
)

// Kind returns the kind of v.
func (v Value) Kind() Kind { return Kind(v[0]) }

// Next returns the least Value above v.
func (v Value) Next() Value { return v + "\x00" }

// First returns a Value that is above every value of an earlier kind, and above none of this one.
func (k Kind) First() Value { return Value([]byte{byte(k)}) }

// End returns a Value that is above every value of this kind.
func (k Kind) End() Value { return (k + 1).First() }

// OfBoolean returns the value of true or false.
func OfBoolean(b bool) Value {
	if b {
		return Boolean.First() + "\x01"
	}
	return Boolean.First()
}

// OfText returns the value of a string.
func OfText(s string) Value { return Text.First() + Value(s) }

// OfTime returns the value of a time.
func OfTime(t record.Time) Value { return Value(appendTime(nil, t)) }

// OfNumber returns the value of a decimal number.
func OfNumber(text string) Value {
	f, _ := strconv.ParseFloat(text, 64) // out of range, it is an infinity
	return Value(appendNumber(nil, text, f))
}

var leastNumber, greatestNumber = OfNumber("-Inf"), OfNumber("+Inf")

const signBit = 1 << 63

func appendTime(dst []byte, t record.Time) []byte {
	return binary.BigEndian.AppendUint64(append(dst, byte(Time)), uint64(t)^signBit)
}

// appendNumber appends f, the nearest float64, without trailing zeros. A whole number of 64 bits is kept exactly.
// One that fits an int64 is the float64 below it, and then the difference. A number in the range unsigned is f, and
// then its distance from f plus a half of 2¹⁶, so that f alone decides its bin in a census.
func appendNumber(dst []byte, text string, f float64) []byte {
	var rest int64
	if math.Abs(f) >= 1<<53 {
		f, rest = splitLarge(text, f)
	}
	bits := math.Float64bits(f) | signBit // as -0 has it too
	if f < 0 {
		bits = -bits &^ signBit
	}
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(append(dst, byte(Number)), bits), uint16(rest))
	for dst[len(dst)-1] == 0 {
		dst = dst[:len(dst)-1]
	}
	return dst
}

func splitLarge(text string, f float64) (_ float64, rest int64) {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		if f >= 1<<63 || int64(f) > n {
			f = math.Nextafter(f, math.Inf(-1))
		}
		return f, n - int64(f)
	}
	if f < 1<<63 || f > 1<<64 {
		return f, 0
	}
	if n, err := strconv.ParseUint(strings.TrimPrefix(text, "+"), 10, 64); err == nil {
		rest = int64(n - 2*uint64(f/2)) // 2⁶⁴ itself wraps to 0
	}
	return f, 1<<15 + rest
}

// unsigned is the numbers whose nearest float64 is from 2⁶³ to 2⁶⁴, but for the whole ones that fit an int64.
var unsigned = Range{Number.First() + "\xc3\xe0", Number.First() + "\xc3\xf0\x00\x00\x00\x00\x00\x01"}

// spellsNumber reports whether s is digits, perhaps with a sign and a point, within the range of a float64. An exponent is
// left out, since codes look like that.
func spellsNumber(s string) bool {
	const mostWholeDigits = 308
	if s == "" || s[0] > '9' {
		return false
	}
	if s[0] == '-' || s[0] == '+' {
		s = s[1:]
	}
	whole, fraction, _ := strings.Cut(s, ".")
	return len(whole)+len(fraction) > 0 && strings.Trim(whole, "0123456789") == "" && strings.Trim(fraction, "0123456789") == "" &&
		len(strings.TrimLeft(whole, "0")) <= mostWholeDigits
}

// SpellsLongNumber reports whether v is a Text that spells a number, and was too long to count as one in 0.4.0.
func (v Value) SpellsLongNumber() bool {
	const longestBefore = 40
	return len(v[1:]) > longestBefore && v.Spells() == Number
}

// Rest puts the values that have one Ordinal in order. It is 0 for all but some numbers from 2⁵³ in size.
func (v Value) Rest() int32 {
	var whole [11]byte
	if v.Kind() == Number {
		copy(whole[:], v)
	}
	return int32(binary.BigEndian.Uint16(whole[9:]))
}

// MayHaveRest reports whether an Ordinal is that of numbers from 2⁵³ in size, which only their Rest puts in order.
func MayHaveRest(ordinal int64) bool {
	within := func(from, to Value) bool {
		low, _ := from.Ordinal()
		high, _ := to.Ordinal()
		return low <= ordinal && ordinal <= high
	}
	return within(leastNumber, OfNumber("-9007199254740992")) || within(OfNumber("9007199254740992"), greatestNumber)
}

// Nearest returns the float64 that is nearest to a Number.
func (v Value) Nearest() float64 {
	f := v.Float()
	if rest := v.Rest(); rest != 0 && f < 1<<63 {
		return float64(int64(f) + int64(rest))
	}
	return f
}

// Float returns a Number, or a float64 next to it.
func (v Value) Float() float64 {
	bits := v.word()
	if bits&signBit == 0 {
		return -math.Float64frombits(-bits &^ signBit)
	}
	return math.Float64frombits(bits &^ signBit)
}

// Time returns a Time.
func (v Value) Time() record.Time { return record.Time(v.word() ^ signBit) }

func (v Value) word() uint64 {
	var b [8]byte
	copy(b[:], v[1:])
	return binary.BigEndian.Uint64(b[:])
}

// ParseTime reads an RFC 3339 time, one that lacks only its zone and is taken as UTC,
// or a date, which stands for its first moment. The type is Date or DateTime, or else 0.
func ParseTime(s string) (record.Time, Type) {
	const date = len(time.DateOnly)
	if len(s) < date || s[4] != '-' || s[7] != '-' {
		return 0, 0
	}
	typ := DateTime
	switch {
	case len(s) == date:
		s, typ = s+"T00:00:00Z", Date
	case !strings.ContainsAny(s[date:], "Zz+-"):
		s += "Z"
	}
	t, err := record.ParseTime(s)
	if err != nil {
		return 0, 0
	}
	return t, typ
}
