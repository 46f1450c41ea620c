package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/files/dates"
)

// datedClock matches a time of day after a date. The first group is set for a date near the zero of a spreadsheet, a database or Unix.
var datedClock = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:(1899-12-3[01]|(?:12.3[01]|3[01].12).1899|190[04]-01-\d\d|0?1.0?1.(?:190[04]|1970)|1970-01-01)|([-/.\d]{8,10}))[ T](\d\d?:\d\d[\d:.]*(?: ?[AaPp][Mm])?)$`)
})

// cutDate returns a time of day without its date, and that date. It is blank if there is none, or if it only stands for none, as 1899-12-30 does
// beside a row of any other year.
func cutDate(text, rowDate string) (clock, date string) {
	if len(text) < len("1/1/1900 9:30") {
		return text, ""
	}
	switch found := datedClock().FindStringSubmatch(text); {
	case found == nil:
		return text, ""
	case found[1] != "" && !slices.ContainsFunc(wordsOf(found[1]), func(part string) bool { return len(part) == 4 && strings.Contains(rowDate, part) }):
		return found[3], ""
	default:
		return found[3], found[1] + found[2]
	}
}

// holdsOnlyClocks tells times of day from a series that begins in 1900 or 1970, in which each value has a date and none is of 1899.
func holdsOnlyClocks(s *sample, name string) bool {
	return s.share(name, func(v string) bool { clock, date := cutDate(v, ""); return date == "" && dates.IsClock(clock) }) >= 0.5 &&
		s.share(name, func(v string) bool { return dates.IsClock(v) || strings.Contains(v, "1899") }) > 0
}

// standInDays are the dates that programs give to a bare time of day.
var standInDays = []string{"1899-12-30", "1899-12-31", "1900-01-01", "1904-01-01", "1970-01-01"}

var dayAndClock = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(.{8,11})[ T](\d\d?:[\d:]+)`) })

// standInYear returns the year of a column whose values all have one of standInDays, or mostly do with a time after midnight. Otherwise it returns "".
func standInYear(s *sample, name string) string {
	values, all, timed := s.values(name), map[string]int{}, map[string]int{}
	for _, v := range values {
		found := dayAndClock().FindStringSubmatch(v)
		if found == nil {
			continue
		}
		span, err := dates.Reader{}.Read(found[1], "")
		day := time.UnixMicro(int64(span.Start)).UTC().Format(time.DateOnly)
		if err != nil || !slices.Contains(standInDays, day) {
			continue
		}
		if all[day]++; strings.Trim(found[2], "0:") != "" {
			timed[day]++
		}
		if all[day] == len(values) || 2*timed[day] > len(values) {
			return day[:len("1900")]
		}
	}
	return ""
}

// clockIn returns a row's time of day, and whether its cell has a date too. One of another day than the row's says nothing of it.
func (t *timeLayout) clockIn(columns fields, name string) (clock string, dated bool) {
	rowDate := columns.value(t.start)
	clock, date := cutDate(columns.value(name), rowDate)
	if day, own, _ := strings.Cut(rowDate, " "); date != "" && (date != day || strings.Trim(own, "0:") != "") {
		return "", true
	}
	return clock, date != ""
}

// holdsClocks holds if most values of a column are times of day alone. If they may be dated, it also holds if all repeat the row's date.
func (t *timeLayout) holdsClocks(s *sample, name string, mayBeDated bool) bool {
	clocks := map[bool]int{}
	for _, it := range s.items {
		if clock, dated := t.clockIn(it.columns, name); dates.IsClock(clock) {
			clocks[dated]++
		}
	}
	values := len(s.values(name))
	if s.share(name, func(v string) bool { clock, _ := cutDate(v, ""); return clock != v && strings.Trim(clock, "0:") == "" }) == 1 { // those are dates
		return false
	}
	return clocks[false]*2 > values || mayBeDated && values > 0 && clocks[false]+clocks[true] == values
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
		if strings.Count(form, "hhmm") == strings.Count(form, "hhmmss") {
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

// clockOf returns a row's time of day, with the zeros that it has lost.
func (t *timeLayout) clockOf(c *timeColumn, columns fields, name string) string {
	text, _ := t.clockIn(columns, name)
	switch {
	case c.bareHours && mayBeHour(text):
		return text + ":00"
	case len(text) < c.clockDigits && allDigits(text):
		return strings.Repeat("0", c.clockDigits-len(text)) + text
	}
	return text
}
