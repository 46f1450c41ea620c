package property

import (
	"math"
	"testing"
)

func TestOrdinalsAscendAndACensusBoundsThem(t *testing.T) {
	var values []Value
	for _, text := range []string{"-1e999", "-1e308", "-9007199254740993", "-2", "-1e-280", "0", "1e-280", "0.3", "0.30000000000000004", "18446744073709551615", "1e999"} {
		values = append(values, OfNumber(text))
	}
	for _, text := range []string{"0001-01-01", "1969-12-31T23:59:59.999999Z", "1970-01-01", "9999-12-31"} {
		at, _ := ParseTime(text)
		values = append(values, OfTime(at))
	}
	last := int64(-math.MaxInt64 + 1)
	for _, v := range values {
		e := Entry{Name: "p"}
		e.widen(v.Kind(), v.bin(), v.bin())
		low, high, known := Census{Listed: []Entry{e}}.Pack().Ordinals("p")
		n, _ := v.Ordinal()
		if n <= last || n < low || n > high || !known {
			t.Errorf("%q has %d, after %d, and within %d to %d", v, n, last, low, high)
		}
		last = n
	}
	if _, _, known := (Census{Listed: []Entry{{Name: "a"}}, More: true}).Pack().Ordinals("p"); known {
		t.Error("a census that was cut short bounds a property that it does not list")
	}
}

func TestANumberIsLabelledExactly(t *testing.T) {
	for _, text := range []string{"0", "-2.5", "1e-09", "1e+30", "9007199254740993", "-9007199254740993", "9223372036854775807", "9223372036854775809", "18446744073709551615"} {
		if got, _ := OfNumber(text).Label(); got != text {
			t.Errorf("%s is labelled %s", text, got)
		}
	}
}
