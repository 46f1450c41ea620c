package record

import (
	"fmt"
	"strings"
	"time"
)

// Time is microseconds since 1970, UTC.
type Time int64

// The first and last moments of the years 1 to 9999.
const (
	MinTime Time = -62135596800_000000
	MaxTime Time = 253402300799_999999
)

// TimeOf drops what t has beyond microseconds.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// String gives t in RFC 3339 form.
func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format(time.RFC3339Nano) }

// Span is an interval whose ends count.
type Span struct{ Start, End Time }

// AllTime holds every time that a record can have.
var AllTime = Span{MinTime, MaxTime}

// Overlaps reports whether the spans share a moment.
func (s Span) Overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }

// Contains reports whether all of o lies in s.
func (s Span) Contains(o Span) bool { return s.Start <= o.Start && o.End <= s.End }

// Union returns the shortest span around both.
func (s Span) Union(o Span) Span { return Span{min(s.Start, o.Start), max(s.End, o.End)} }

// ParseTime is ParseBound for a time that a record can have. It overlooks stray
// digits and points after a leap second, since logs may hold such records.
func ParseTime(text string) (Time, error) {
	t, err := parseTime(text)
	if err == nil && (t < MinTime || t > MaxTime) {
		return 0, fmt.Errorf("%.50q is outside the years 1 to 9999", text)
	}
	return t, err
}

// ParseBound reads any RFC 3339 date and time. Digits beyond microseconds are
// dropped, and a leap second is the last microsecond of its minute.
func ParseBound(text string) (Time, error) {
	if len(text) > afterSeconds && text[17:afterSeconds] == "60" {
		if _, err := parseTime(text[:17] + "59" + text[afterSeconds:]); err != nil {
			return 0, notATime(text)
		}
	}
	return parseTime(text)
}

const afterSeconds = len("2006-01-02T15:04:05")

// usualTime reads a valid time in UTC with no leap second, which is most, in a fraction of what package time takes.
func usualTime(text string) (_ Time, ok bool) {
	last := len(text) - 1
	if last < afterSeconds || text[last] != 'Z' || text[4] != '-' || text[7] != '-' || text[10] != 'T' || text[13] != ':' || text[16] != ':' {
		return 0, false
	}
	ok = true
	two := func(at int) int64 {
		tens, ones := text[at]-'0', text[at+1]-'0'
		ok = ok && tens < 10 && ones < 10
		return int64(tens)*10 + int64(ones)
	}
	year, month, day, hour, minute, second, micros := two(0)*100+two(2), two(5), two(8), two(11), two(14), two(17), int64(0)
	if last == afterSeconds+len(".000000") && text[afterSeconds] == '.' {
		micros = (two(afterSeconds+1)*100+two(afterSeconds+3))*100 + two(afterSeconds+5)
	} else if last != afterSeconds {
		return 0, false
	}
	if !ok || year < 1 || month < 1 || month > 12 || day < 1 || day > shortestMonths[month-1] || hour > 23 || minute > 59 || second > 59 {
		return 0, false
	}
	if month -= 3; month < 0 { // years that begin in March end with their leap day
		year, month = year-1, month+12
	}
	const daysTo1970 = 719468
	days := 365*year + year/4 - year/100 + year/400 + (153*month+2)/5 + day - 1 - daysTo1970
	return Time((((days*24+hour)*60+minute)*60+second)*1e6 + micros), true
}

var shortestMonths = [12]int64{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}

func parseTime(text string) (Time, error) {
	if t, ok := usualTime(text); ok {
		return t, nil
	}
	// The time package would take a one-digit hour or a comma.
	if len(text) <= afterSeconds || text[13] != ':' || text[afterSeconds] == ',' {
		return 0, notATime(text)
	}
	s := strings.ToUpper(text)
	if len(s) != len(text) {
		return 0, notATime(text)
	}
	if s[10] == ' ' {
		s = s[:10] + "T" + s[11:]
	}
	if s[17:afterSeconds] == "60" {
		s = s[:17] + "59.999999" + strings.TrimLeft(s[afterSeconds:], ".0123456789")
	}
	parsed, err := time.Parse(time.RFC3339, s)
	if offset := s[len(s)-5:]; err != nil || (s[len(s)-1] != 'Z' && (offset[:2] > "23" || offset[3:] > "59")) {
		return 0, notATime(text)
	}
	return TimeOf(parsed), nil
}

func notATime(text string) error {
	return fmt.Errorf("%.50q is not an RFC 3339 date and time such as 2023-04-02T09:30:00Z", text)
}
