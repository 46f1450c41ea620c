package datafile

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/dates"
)

// holdsClocks holds if most values of a column are times of day alone. Beside a start that has no time of its own, and if they may be dated,
// it also holds for times of day with a date, unless all are midnight and so dates.
func (t *timeLayout) holdsClocks(s *sample, name string, mayBeDated bool) bool {
	pastMidnight := func(v string) bool { stamp, ok := dates.CutStamp(v); return ok && !stamp.IsMidnight() }
	mayBePastMidnight := func(v string) bool {
		stamp, _ := dates.CutStamp(v)
		return dates.LooksStamped(v) && !stamp.IsMidnight()
	}
	return s.share(name, isClock) > 0.5 || mayBeDated && s.share(t.start, pastMidnight) < 0.5 && s.share(name, mayBePastMidnight) > 0 &&
		s.share(name, func(v string) bool { return dates.LooksStamped(v) || dates.IsClock(v) }) > 0.5
}

// isClock also holds for 930.0.
func isClock(text string) bool { return dates.IsClock(wholeClock(text)) }

// wholeClock takes the point from a time of day without a colon.
func wholeClock(text string) string {
	if whole := withoutPoint(text); allDigits(whole) {
		return whole
	}
	return text
}

func mayBeHour(text string) bool {
	return allDigits(text) && (len(text) == 1 || len(text) == 2 && text <= "24")
}

func hasBareSeconds(text string) bool { return len(text) > 4 && allDigits(text) && dates.IsClock(text) }

// withoutPoint undoes what a table library does to whole numbers in a column that has a blank.
func withoutPoint(text string) string { return strings.TrimSuffix(text, ".0") }

// readForm decides what a time of day means that has no colon.
func (c *timeColumn) readForm(s *sample, date, clock string) {
	// A short value that has kept a zero is whole. Otherwise the header says whether there are seconds, or else the values do.
	form, has := strings.ToLower(s.header(clock)), func(test func(string) bool) bool {
		return s.share(clock, func(v string) bool { return test(wholeClock(v)) }) > 0
	}
	switch c.lacksSeconds = false; {
	case has(func(v string) bool { return len(v) == len("0930") && v[0] == '0' }):
	case strings.Contains(form, "hhmm"):
		if strings.Count(form, "hhmm") == strings.Count(form, "hhmmss") {
			c.clockDigits = len("150405")
		}
	case showsSeconds(s, date, clock):
		c.clockDigits = len("150405")
	default:
		c.lacksSeconds = c.clockDigits == 0 && has(allDigits)
	}
	c.bareHours = c.clockDigits == 0 && has(hasColon) && !strings.Contains(form, "hhmm") && !has(func(v string) bool { return allDigits(v) && !mayBeHour(v) })
}

// showsSeconds holds if most times of day have five or six digits, or two do in rows with a date. One may be a slip, or the sum in a row of totals.
func showsSeconds(s *sample, date, clock string) bool {
	rows := 0
	for _, it := range s.items {
		if hasBareSeconds(wholeClock(it.columns.value(clock))) && strings.ContainsAny(it.columns.value(date), "0123456789") {
			rows++
		}
	}
	return rows > 1 || rows*2 >= max(1, len(s.values(clock)))
}

// checkUnread refuses a column that is named for the time of day and holds numbers that are none, such as 9.30. Its rows would pass for whole days.
func (t *timeLayout) checkUnread(s *sample) error {
	if t.startClock != "" || t.exported || s.share(t.start, hasColon) > 0.5 {
		return nil
	}
	isUnread := func(v string) bool { return strings.ContainsAny(v, "0123456789") && !isClock(v) && !isDate(v) }
	name := s.find(clockNames, func(name string) bool {
		return name != t.start && s.share(name, isUnread) > 0 && s.share(name, func(v string) bool { return isUnread(v) || isClock(v) }) > 0.5
	})
	if name == "" || t.start == "" {
		return nil
	}
	values := s.values(name)
	return fmt.Errorf("%s: %.60q is not a time of day such as 09:30. Write it so; or, if the column is something else, rename it or give --time %q to read that column alone",
		name, values[slices.IndexFunc(values, isUnread)], t.start)
}

// checkSeconds refuses a time of day that casts doubt on how the first rows were read. It may as well be a slip, so it does not change them.
func (c *timeColumn) checkSeconds(columns fields, name string) error {
	if !c.lacksSeconds || !hasBareSeconds(wholeClock(columns.value(name))) {
		return nil
	}
	return fmt.Errorf("%s: %s has seconds, but the first rows were read without, 130 as 01:30; put (hhmmss) or (hhmm) in the header to say which they are, and import again", name, columns.value(name))
}

// withZeros gives a time of day the zeros that it has lost.
func (c *timeColumn) withZeros(text string) string {
	switch text = wholeClock(text); {
	case c.bareHours && mayBeHour(text):
		return text + ":00"
	case len(text) < c.clockDigits && allDigits(text):
		return strings.Repeat("0", c.clockDigits-len(text)) + text
	}
	return text
}
