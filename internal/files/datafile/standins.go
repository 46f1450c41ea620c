package datafile

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// A stand-in is a date that a program has given to a bare time of day, such as 1899-12-30 in "1899-12-30 09:30".
// Nothing in a value tells it from a true date, so it is neither kept nor dropped until a flag says which it is.

// standInPolicy says which values of a column of dates are a question.
type standInPolicy uint8

const (
	askPastMidnight standInPolicy = iota // those of a stand-in day, but for its start, which is also how the day itself is written
	askOfStandIns                        // those of a stand-in day, since most of the column is
	askOfAll                             // each with a time of day, since all have one date and another column has another
	askOfNone                            // a flag names the column, or its values are those of whole records
)

func (t *timeLayout) standInPolicyOf(s *sample, name string, named bool) standInPolicy {
	// A Feature's own times stand, as they do at the API, unless most of its file's instants are of such a day. A span from 1970 is common in catalogues.
	own := slices.Contains(stacTimeNames[:], name) && slices.ContainsFunc(s.items, func(it item) bool { return len(it.members) > 0 })
	switch {
	case named || t.exported || own && (name != "datetime" || s.hasMember("stac_version")):
		return askOfNone
	case s.share(name, func(v string) bool { stamp, ok := dates.CutStamp(v); return ok && stamp.MayStandIn() }) > 0.5:
		return askOfStandIns
	case own:
		return askOfNone
	case isOneOf(key(name), clockNames+" datetime timestamp") && name == t.start && t.isOneDayUnlikeOthers(s):
		return askOfAll
	}
	return askPastMidnight
}

// isOneDayUnlikeOthers holds if the starts all have one date, and another column that is named for a record's date has other years.
// Programs count from a 1 January, or from a day no later than the epoch of GPS. For such a date, any column of dates or years counts.
// A 1 January up to 2001, the latest that programs count from, needs no other column.
func (t *timeLayout) isOneDayUnlikeOthers(s *sample) bool {
	var days []string
	for _, v := range s.values(t.start) {
		stamp, _ := dates.CutStamp(v)
		days = append(days, stamp.Date)
	}
	startOf := func(text string) (year, rest string) {
		span, err := dates.Reader{Order: func() dates.Order { return dates.DayFirst }}.Read(text, "")
		if err != nil {
			span, err = dates.Reader{Order: func() dates.Order { return dates.MonthFirst }}.Read(text, "")
		}
		if err == nil {
			year, rest, _ = strings.Cut(span.Start.String(), "-")
		}
		return year, rest
	}
	if days = slices.Compact(days); len(days) != 1 {
		return false
	}
	year, rest := startOf(days[0])
	if strings.HasPrefix(rest, "01-01") && year <= "2001" {
		return true
	}
	mayBeEpoch := strings.HasPrefix(rest, "01-01") || year <= "1980"
	return year != "" && s.first(func(other string) bool {
		mayDate := isOneOf(key(other), timeNames+" "+yearNames) || mayBeEpoch && (holdsDates(s, other) || slices.Contains(wordsOf(other), "year"))
		return mayDate && other != t.startClock && s.share(other, func(v string) bool { its, _ := startOf(v); return its != "" && its != year }) > 0.5
	}) != ""
}

// asks reports whether a cell is a question.
func (p standInPolicy) asks(text string) bool {
	if p == askOfNone {
		return false
	}
	if strings.HasPrefix(text, "-") && len(text) >= len("-315619200") && isPlainNumber(text) { // a count that leads to a day before 1970
		if span, err := (dates.Column{}).Read(text, ""); err == nil {
			text = span.Start.String()
		}
	}
	stamp, ok := dates.CutStamp(text)
	return ok && (p == askOfAll || stamp.MayStandIn() && (p == askOfStandIns || !stamp.IsMidnight()))
}

// checkStandIns asks about a row's start, which was read from the named column, and its end.
func (t *timeLayout) checkStandIns(columns fields, start string) error {
	ask := func(name, ifTrue, clockFlag string) error {
		return dates.Question(fmt.Sprintf("%s: is %.60q a true date, or only a time of day? Give %s if it is true, or %s %[1]q to take the date from another column",
			name, columns.value(name), ifTrue, clockFlag))
	}
	switch {
	case t.starts.standIns.asks(columns.value(start)):
		return ask(start, t.flags(start), t.starts.clockFlag)
	case t.ends.standIns.asks(columns.value(t.end)):
		return ask(t.end, fmt.Sprintf("--end %q", t.end), t.ends.clockFlag)
	}
	return nil
}

// bareClock returns the time of day in a cell that may have a date too. If that is not the row's day, only a flag drops it.
// The row's date is written as rowDate, readDay reads it alone, and zoned reads others in its zone.
func (c *timeColumn) bareClock(zoned dates.Column, name, text, rowDate string, readDay func() (record.Span, error)) (string, error) {
	stamp, dated := dates.CutStamp(text)
	if !dated {
		return text, nil
	}
	own, timed := dates.CutStamp(rowDate)
	if timed && !own.IsMidnight() && !c.clockNamed { // two moments, such as a local and a universal one
		return "", nil
	}
	day, err := readDay()
	if err != nil {
		return "", nil //nolint:nilerr // the row's date is read again, and its error named
	}
	if its, err := zoned.Read(stamp.Date, ""); stamp.Date == own.Date || err == nil && its.Start == day.Start {
		return stamp.Clock, nil
	}
	switch {
	case !c.clockNamed:
		return "", dates.Question(fmt.Sprintf("%s: %.60q has another date than its row. Give %s %[1]q to take only its time of day, or name the true column of dates with --time", name, text, c.clockFlag))
	case stamp.HasZone() && (zoned.Zone != nil || zoned.Unzoned != nil):
		return "", dates.Question(fmt.Sprintf("%s: the zone of %.60q may be as made up as its date. Remove it from the cells, or give no other zone", name, text))
	}
	return stamp.Clock, nil
}

// flags returns those that name the columns which have been found. Beside --time, only a flag finds any.
func (t *timeLayout) flags(start string) string {
	flags := fmt.Sprintf("--time %q", start)
	for _, other := range [][2]string{{"--time-of-day", t.startClock}, {"--end", t.end}, {"--end-time-of-day", t.endClock}} {
		if other[1] != "" {
			flags += fmt.Sprintf(" %s %q", other[0], other[1])
		}
	}
	return flags
}
