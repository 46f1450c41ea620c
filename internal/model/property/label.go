package property

import (
	"math"
	"strconv"
)

// Label returns a Text, a Number or a Boolean as the name of a group. It may share memory with v.
func (v Value) Label() (_ string, ok bool) {
	switch v.Kind() {
	case Text:
		return string(v[1:]), true
	case Boolean:
		return strconv.FormatBool(len(v) > 1), true
	case Number:
		return v.decimal(), true
	}
	return "", false
}

// decimal undoes appendNumber.
func (v Value) decimal() string {
	f, rest := v.Float(), int64(v.Rest())
	switch size := math.Abs(f); {
	case f == math.Trunc(f) && f >= -1<<63 && f < 1<<63:
		return strconv.FormatInt(int64(f)+rest, 10)
	case f >= 1<<63 && (f < 1<<64 || f == 1<<64 && rest < 1<<15):
		return strconv.FormatUint(2*uint64(f/2)+uint64(rest)-1<<15, 10)
	case size < 1e-6 || size >= 1e21:
		return strconv.FormatFloat(f, 'g', -1, 64)
	}
	return strconv.FormatFloat(f, 'f', -1, 64)
}

// Spells returns Number or Boolean for a Text that spells one, and otherwise 0.
func (v Value) Spells() Kind {
	switch text := string(v[1:]); {
	case v.Kind() != Text:
	case spellsNumber(text):
		return Number
	case text == "true" || text == "false":
		return Boolean
	}
	return 0
}
