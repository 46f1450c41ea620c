package dates

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/record"
)

const dayMicros = 86400e6

// Epoch says what a number counts, and from when. Its zero value says nothing.
type Epoch struct {
	micros float64 // in one unit
	origin record.Time
	local  bool // it counts on the local clock, as a spreadsheet does
	name   string
}

func (e Epoch) String() string { return e.name }

// Epoch returns the zero Epoch for a unit that is not valid.
func (u Unit) Epoch() Epoch {
	if u == Excel {
		return Epoch{micros: dayMicros, origin: -25569 * dayMicros, local: true, name: "a spreadsheet's day numbers"}
	}
	if !u.Valid() {
		return Epoch{}
	}
	return Epoch{micros: u.micros(), name: string(u) + " since 1970"}
}

var sinceForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:^|[^a-z])(nanosec|microsec|millisec|msec|ms|sec|s|min|h|hr|hour|d|day)(?:ond|ute)?s? (?:since|from|after) (?:the )?([^()\[\]]+)`)
})

// ParseEpoch finds "seconds since 1981-01-01", as the CF conventions write it, in text.
func ParseEpoch(text string) (e Epoch, ok bool) {
	found := sinceForm().FindStringSubmatch(strings.ReplaceAll(text, "_", " "))
	if found == nil {
		return e, false
	}
	e.micros = map[string]float64{
		"nanosec": 1e-3, "microsec": 1, "millisec": 1e3, "msec": 1e3, "ms": 1e3, "sec": 1e6, "s": 1e6,
		"min": 60e6, "h": 3600e6, "hr": 3600e6, "hour": 3600e6, "d": dayMicros, "day": dayMicros,
	}[strings.ToLower(found[1])]
	from := strings.TrimSuffix(strings.TrimSpace(found[2]), " UTC")
	if lower := strings.ToLower(from); lower == "epoch" || lower == "unix epoch" {
		from = "1970"
	}
	from = strings.Replace(from, " 0:0:0", " 0:00:00", 1)
	dateText, clock := cutClock(from)
	d, err := Reader{}.readDate(dateText)
	if err != nil || d.year < 1583 { // before that, CF counts in the Julian calendar
		return Epoch{}, false
	}
	span, err := Reader{}.at(d, clock, from)
	if err != nil {
		return Epoch{}, false
	}
	e.origin, e.name = span.Start, strings.TrimLeft(strings.TrimSpace(found[0]), "([,;: ")
	return e, true
}

// moment returns the time of a count. Errors quote text.
func (e Epoch) moment(count float64, zone *time.Location, text string) (record.Time, error) {
	micros := count*e.micros + float64(e.origin)
	if e.micros >= 3600e6 { // a fraction of so long a unit is written to the second at best
		micros = math.Round((count+float64(e.origin)/e.micros)*(e.micros/1e6)) * 1e6
	}
	if !inRange(micros) {
		return 0, fmt.Errorf("%.60q is outside the years 1 to 9999", text)
	}
	t := record.Time(math.Round(micros))
	if e.local {
		u := time.UnixMicro(int64(t)).UTC()
		t = record.TimeOf(time.Date(u.Year(), u.Month(), u.Day(), u.Hour(), u.Minute(), u.Second(), 0, zone))
	}
	return t, nil
}

// day returns the date of a count, if it is a whole number of days from a midnight.
func (e Epoch) day(count float64) (d date, ok bool) {
	if e.micros != dayMicros || count != math.Trunc(count) || e.origin%dayMicros != 0 {
		return d, false
	}
	t, err := e.moment(count, time.UTC, "")
	year, month, day := time.UnixMicro(int64(t)).UTC().Date()
	return date{year, int(month), day}, err == nil
}
