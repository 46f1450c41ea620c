package importer

import (
	"fmt"
	"regexp"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// datedClock matches a time of day after a date. The first group is set for a date near the zero of a spreadsheet, a database or Unix.
var datedClock = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:(1899-12-3[01]|(?:12.3[01]|3[01].12).1899|190[04]-01-\d\d|0?1.0?1.(?:1900|1970)|1970-01-01)|([-/.\d]{8,10}))[ T](\d\d?:\d\d[\d:.]*(?: ?[AaPp][Mm])?)$`)
})

// withoutDate drops the date from a time of day if it only stands for none, as 1899-12-30 does, or repeats that of the row.
func withoutDate(text, rowDate string) string {
	if len(text) < len("1/1/1900 9:30") {
		return text
	}
	if day, clock, _ := strings.Cut(rowDate, " "); strings.Trim(clock, "0:") == "" {
		rowDate = day
	}
	if found := datedClock().FindStringSubmatch(text); found != nil && (found[1] != "" || found[2] == rowDate) {
		return found[3]
	}
	return text
}

func isClock(text string) bool { return dates.IsClock(withoutDate(text, "")) }

func (t *timeLayout) clockIn(columns fields, name string) string {
	return withoutDate(columns.value(name), columns.value(t.start))
}

// holdsClocks holds if most values of a column are times of day. Those that repeat the row's date count only if all do.
func (t *timeLayout) holdsClocks(s *sample, name string) bool {
	clocks := 0
	for _, it := range s.items {
		if dates.IsClock(t.clockIn(it.columns, name)) {
			clocks++
		}
	}
	return s.share(name, isClock) > 0.5 || clocks > 0 && clocks == len(s.values(name))
}

func mayBeHour(text string) bool {
	return allDigits(text) && (len(text) == 1 || len(text) == 2 && text <= "24")
}

func hasBareSeconds(text string) bool { return len(text) > 4 && allDigits(text) && dates.IsClock(text) }

// withoutPoint undoes what a table library does to whole numbers in a column that has a blank.
func withoutPoint(text string) string { return strings.TrimSuffix(text, ".0") }

// readForm decides what a time of day means that has no colon.
func (c *timeColumn) readForm(s *sample, clock string) {
	// A short value that has kept a zero is whole. Otherwise the header says whether there are seconds, or else the values do.
	form, has := strings.ToLower(s.header(clock)), func(test func(string) bool) bool { return s.share(clock, test) > 0 }
	switch c.lacksSeconds = false; {
	case has(func(v string) bool { return len(v) == len("0930") && v[0] == '0' }):
	case strings.Contains(form, "hhmm"):
		if strings.Count(form, "hhmm") == 1 && strings.Contains(form, "hhmmss") {
			c.clockDigits = len("150405")
		}
	case has(hasBareSeconds):
		c.clockDigits = len("150405")
	default:
		c.lacksSeconds = c.clockDigits == 0 && has(allDigits)
	}
	c.bareHours = c.clockDigits == 0 && has(hasColon) && !strings.Contains(form, "hhmm") && !has(func(v string) bool { return allDigits(v) && !mayBeHour(v) })
}

// checkSeconds refuses a time of day that casts doubt on how the first rows were read. It may as well be a slip, so it does not change them.
func (c *timeColumn) checkSeconds(columns fields, name string) error {
	if !c.lacksSeconds || !hasBareSeconds(columns.value(name)) {
		return nil
	}
	return fmt.Errorf("%s: %s has seconds, but the first rows were read without, 130 as 01:30; put (hhmmss) or (hhmm) in the header to say which they are, and import again", name, columns.value(name))
}

// clock gives back the zeros that a time of day has lost.
func (c *timeColumn) clock(text string) string {
	switch {
	case c.bareHours && mayBeHour(text):
		return text + ":00"
	case len(text) < c.clockDigits && allDigits(text):
		return strings.Repeat("0", c.clockDigits-len(text)) + text
	}
	return text
}
