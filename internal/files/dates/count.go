package dates

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"tidewater/internal/model/record"
)

// Unit is what a time that is written as a number counts.
type Unit string

// The units. All but Excel count from 1970, in UTC.
const (
	Seconds      Unit = "s"
	Milliseconds Unit = "ms"
	Microseconds Unit = "us"
	Nanoseconds  Unit = "ns"
	Excel        Unit = "excel" // days from 30 December 1899, by the local clock
)

// Valid reports whether u is one of the units.
func (u Unit) Valid() bool { return u == Excel || u.micros() > 0 }

func (u Unit) micros() float64 {
	switch u {
	case Seconds:
		return 1e6
	case Milliseconds:
		return 1e3
	case Microseconds:
		return 1
	case Nanoseconds:
		return 1e-3
	}
	return 0
}

// unitOf returns the unit that puts a number within three centuries of 1970.
// It returns none for other text, and for a number that may be a year, a
// spreadsheet's day number, or a date without separators.
func unitOf(text string) Unit {
	count, ok := parseCount(text)
	if !ok || count >= 1000 && count < 1e5 || isCompactDate(text) {
		return ""
	}
	return unitsBySize[sizeOf(count)]
}

var unitsBySize = [...]Unit{Seconds, Milliseconds, Microseconds, Nanoseconds}

// sizeOf returns a place in unitsBySize.
func sizeOf(count float64) int {
	switch size := math.Abs(count); {
	case size < 1e10:
		return 0
	case size < 1e13:
		return 1
	case size < 1e16:
		return 2
	}
	return 3
}

func parseCount(text string) (float64, bool) {
	if len(text) > 4 && strings.ContainsAny(text[1:5], "-/") || strings.Trim(text, digits+"+-.,eE") != "" {
		return 0, false
	}
	count, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return count, err == nil
}

// isCompactDate does not check the calendar, so that 20230231 is an error and not a moment in 1970.
func isCompactDate(text string) bool {
	return (len(text) == 8 || len(text) == 14) && leadingDigits(text) == len(text) && text[:4] >= "1500" && text[:4] <= "2100"
}

func inRange(micros float64) bool {
	return float64(record.MinTime) <= micros && micros <= float64(record.MaxTime)
}

func (r Reader) readCount(text string) (t record.Time, isCount bool, err error) {
	count, ok := parseCount(text)
	if !ok || r.Unit == "" && (isCompactDate(text) || len(text) == 4 && leadingDigits(text) == 4) {
		return 0, false, nil
	}
	unit := cmp.Or(r.Unit, unitOf(text))
	if unit == "" {
		return 0, true, whichUnit(text)
	}
	t, err = unit.Epoch().moment(count, r.zone(), text)
	return t, true, err
}

func whichUnit(text string) error {
	return Question(fmt.Sprintf("is %.60q a spreadsheet's day number, or seconds since 1970? Give --epoch excel or --epoch s", text))
}
