package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/files/dates"
)

// isTime leaves out 930 and the like, which are times of day or measurements.
func isTime(text string) bool {
	_, err := dates.Reader{}.Read(text, "")
	return len(text) > 3 && (err == nil || isQuestion(err))
}

// isDate holds only for what can be nothing else.
func isDate(text string) bool { return len(text) >= 8 && !isPlainNumber(text) && isTime(text) }

// holdsDates holds for a column that its values, or they and its name, show to be of dates.
func holdsDates(s *sample, name string) bool {
	k := key(name)
	return s.share(name, isDate) > 0.5 || (strings.Contains(k, "date") || strings.Contains(k, "timestamp")) && s.share(name, isTime) > 0.5
}

// holdsBareNumbers holds for a column such as Start or End whose 1400 may be a year, a time of day or a distance.
func holdsBareNumbers(s *sample, name string) bool {
	return isOneOf(key(name), "start begin end epoch") && !strings.Contains(strings.ToLower(s.header(name)), "year") &&
		s.share(name, func(v string) bool { return len(v) <= 4 && allDigits(v) }) > 0.5
}

func mayBeYear(text string) bool {
	return len(text) != 4 || !allDigits(text) || text <= "2100" || text == "9999"
}

// isNamed holds for a column that a flag has given another part than the start.
func (t *timeLayout) isNamed(name string) bool {
	return name == t.startClock || name == t.end || name == t.endClock
}

func (t *timeLayout) findStart(s *sample) error {
	t.start = s.find(timeNames, func(name string) bool {
		return !t.isNamed(name) && s.share(name, isTime) > 0 && (!strings.HasSuffix(key(name), "time") || s.share(name, dates.IsClock) < 0.5)
	})
	if t.start != "" && !holdsBareNumbers(s, t.start) {
		return nil
	}
	named := s.filter(func(name string) bool { return !t.isNamed(name) && holdsDates(s, name) })
	year, month := s.find("year", nil), s.find("month", nil)
	switch {
	case t.start != "" && year != "" && month != "":
		return fmt.Errorf("is the time of a record in %s, or in %s and %s? Rename %[1]s, as to start_time, or name it with --time", t.start, year, month)
	case t.start != "" && (len(named) == 0 || s.share(t.start, dates.IsClock) < 0.9 && s.share(t.start, func(v string) bool { return len(v) == 4 && v >= "1500" && mayBeYear(v) }) >= 0.9):
	case t.start != "":
		return fmt.Errorf("which of %s, %s is the time of a record? Name it with --time, and a time of day with --time-of-day", t.start, strings.Join(named, ", "))
	case year != "" && (month != "" || len(named) == 0):
		t.start = year
	case len(named) == 1:
		t.start = named[0]
	case len(named) > 1:
		return fmt.Errorf("which of %s is the time of a record? Name it with --time, and any end with --end", strings.Join(named, ", "))
	default: // its rows will say what is wrong with them
		t.start = cmp.Or(s.find(timeNames, func(name string) bool { return !t.isNamed(name) }), s.first(func(name string) bool {
			_, ok := dates.ParseEpoch(s.header(name))
			return ok
		}))
		if t.start == "" { // such as yr, mo and dy
			t.start = s.find(yearNames, nil)
		}
	}
	if len(s.items) == 0 {
		t.start = cmp.Or(t.start, "datetime")
	}
	if t.start == "" && t.undated == nil {
		return errors.New("no column holds a time: name one with --time, or date every row, as in --undated 1990/2020; " + s.listNames())
	}
	return nil
}

// findParts looks for the month and the day that go with a column of years. A short name such as mm
// counts only among the other parts, and over numbers that suit it, since it may also be for minutes or millimetres.
func (t *timeLayout) findParts(s *sample) error {
	if !isOneOf(key(t.start), yearNames) {
		return nil
	}
	upTo := func(name string, limit float64) bool {
		return s.share(name, func(v string) bool {
			n, err := strconv.ParseFloat(v, 64)
			return err == nil && n >= 0 && n <= limit && n == math.Trunc(n) || limit == 12 && isDate("1 "+v+" 2000")
		}) >= 0.5
	}
	beside := func(limit float64, parts ...string) func(string) bool {
		return func(name string) bool {
			at := slices.Index(s.names, name)
			return upTo(name, limit) && slices.ContainsFunc(s.names[max(at-1, 0):min(at+2, len(s.names))], func(next string) bool { return slices.Contains(parts, next) })
		}
	}
	t.day = s.find(dayNames, nil)
	t.month = cmp.Or(s.find(monthNames, nil), s.find(shortMonthNames, beside(12, t.start, t.day)))
	if t.month != "" {
		t.day = cmp.Or(t.day, s.find(shortDayNames, beside(31, t.start, t.month)))
		return nil
	}
	day := t.day
	if t.day, t.dayOfYear = "", s.find(dayOfYearNames, nil); t.dayOfYear == "" && upTo(day, 366) {
		return fmt.Errorf("%s and %s have no month to go with them: name its column month, or a day of the year doy, or give --time %[1]s for the year alone; %[3]s", t.start, day, s.listNames())
	}
	return nil
}

func (t *timeLayout) findCompanions(s *sample) {
	if t.start == "" {
		return
	}
	if s.isExported() && slices.Contains(stacTimeNames[:], t.start) { // its other columns are properties, which say nothing of these
		own := *s
		s, own.names = &own, s.filter(func(name string) bool { return slices.Contains(stacTimeNames[:], name) })
	}
	holdsClocks := func(name string) bool { return name != t.start && t.holdsClocks(s, name, true) }
	clockOf := func(date string) string { return strings.Replace(key(date), "date", "time", 1) }
	zone := dates.ZoneIn(s.header(t.start))
	// Of time_local and time_utc, the one that goes with date_utc is in its zone.
	suits := func(name string) bool {
		own := dates.ZoneIn(s.header(name))
		return holdsClocks(name) && (own == "" || zone == "" || own == zone)
	}
	namedClock := t.startClock != ""
	t.startClock = cmp.Or(t.startClock, s.find(clockOf(t.start)+" "+clockNames, suits), s.first(func(name string) bool {
		return (strings.HasPrefix(key(name), "time") && dates.ZoneIn(name) != "" || isZone(name)) && s.share(name, hasColon) > 0.5 && suits(name)
	}))
	t.end = cmp.Or(t.end, s.find(endNames, func(name string) bool {
		// After a day, bare numbers are no years if they are too large, or go with such times of day or with a start that is not the record's.
		noYears := holdsBareNumbers(s, name) && (t.day != "" || s.share(t.start, isDate) > 0.5) && (s.share(name, mayBeYear) < 0.9 || s.share(t.startClock, allDigits) > 0.5 && holdsClocks(name) ||
			s.find("start begin", func(start string) bool { return start != t.start && holdsBareNumbers(s, start) }) != "")
		return name != t.start && name != t.endClock && s.share(name, isTime) > 0.5 && !noYears && (key(name) != "endtime" || !t.holdsClocks(s, name, false))
	}))
	if t.startClock != "" {
		t.endClock = cmp.Or(t.endClock, s.find("endtime timeend", func(name string) bool { return name != t.end && holdsClocks(name) }))
	}
	// Where no time of day is over 24, 9 may be nine o'clock or 00:09, so the whole day stands.
	if over24 := func(v string) bool { return !mayBeHour(wholeClock(v)) && strings.ContainsAny(v, "0123456789") }; !namedClock &&
		s.share(t.startClock, over24)+s.share(t.endClock, over24) == 0 {
		t.startClock, t.endClock = "", ""
	}
	if t.startClock == "" {
		t.findHours(s)
	}
	t.startClock = cmp.Or(t.startClock, s.find(clockOf(t.start)+" "+clockNames, func(name string) bool { return name != t.start && s.isUnseen(name) }))
	if t.end == "" {
		t.end = s.find("enddatetime enddate dateend", s.isUnseen)
		t.endUnseen = t.end != ""
	}
}

// findHours looks for a time of day in columns of hours, minutes and seconds.
func (t *timeLayout) findHours(s *sample) {
	below := func(limit int) func(name string) bool {
		return func(name string) bool {
			// A table library writes 30.0 in a column that has a blank. Under mm, and under min beside max, that is a measurement unless the hours are written so too.
			mayMeasure := key(name) == "mm" && key(t.startClock) != "hh" || key(name) == "min" && s.find("max", nil) != ""
			mayHavePoint := s.share(name, func(v string) bool { return strings.Contains(withoutPoint(v), ".") }) == 0 &&
				(!mayMeasure || s.share(t.startClock, func(v string) bool { return v != withoutPoint(v) }) > 0)
			return name != t.month && s.share(name, func(v string) bool {
				n, err := strconv.Atoi(withoutPoint(v))
				return err == nil && n >= 0 && n < limit && (mayHavePoint || v == withoutPoint(v))
			}) > 0.9
		}
	}
	hours := s.find("hour hh", below(25))
	if minutes := s.find(minuteNames, below(60)); hours == "" && minutes != "" {
		hours = s.find("hr", below(25)) // alone, this may be a heart rate or a duration
	}
	if hours != "" {
		t.startClock, t.startsInHours = hours, true
		next := s.names[min(slices.Index(s.names, hours)+1, len(s.names)-1)]
		// A repeated name has gained its column's number, as in YY,mm,dd,hh,mm_5.
		if isOneOf(strings.TrimRight(key(next), "0123456789"), minuteNames) && below(60)(next) {
			t.minute = next
		} else {
			t.minute = s.find("minute", below(60))
		}
		t.second = s.find("second sec ss", func(name string) bool {
			return t.minute != "" && s.share(name, func(v string) bool { n, err := strconv.ParseFloat(v, 64); return err == nil && n >= 0 && n < 61 }) > 0.9
		})
	}
}
