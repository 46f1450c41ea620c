package dates

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"tidewater/internal/model/record"
)

// Order says which of day and month comes first. Orders combine with |, and
// a file that shows both decides nothing.
type Order uint8

// The orders.
const (
	Unknown Order = iota
	DayFirst
	MonthFirst
)

// orderOf returns the order that a date proves, as 31/01/2021 does.
func orderOf(text string) (proved Order) {
	if leadingDigits(text) > 2 {
		return Unknown
	}
	text, _ = cutClock(text)
	d, err := Reader{FirstYear: 2000, Order: func() Order { return Unknown }}.readDate(text)
	switch {
	case err != nil || d.day <= 12 || strings.ContainsFunc(text, unicode.IsLetter):
		return Unknown
	case number(text[:leadingDigits(text)]) == d.day:
		return DayFirst
	}
	return MonthFirst
}

// date has a day of 0 for a whole month, and a month of 0 too for a whole year.
type date struct{ year, month, day int }

func (d date) span(zone *time.Location) record.Span {
	next := date{d.year, d.month, d.day + 1}
	switch {
	case d.month == 0:
		next = date{d.year + 1, 1, 1}
	case d.day == 0:
		next = date{d.year, d.month + 1, 1}
	}
	return record.Span{Start: d.start(zone), End: next.start(zone) - 1}
}

func (d date) start(zone *time.Location) record.Time {
	t := time.Date(d.year, time.Month(max(d.month, 1)), max(d.day, 1), 0, 0, 0, 0, zone)
	if t.Hour() == 23 { // the clocks skipped this midnight
		t = t.Add(time.Hour)
	}
	return record.TimeOf(t)
}

func (r Reader) readDate(text string) (date, error) {
	year, month, day, ordered := dateParts(text)
	return r.makeDate(text, year, month, day, ordered)
}

// makeDate checks the digits of a date's parts. Errors quote text.
func (r Reader) makeDate(text, year, month, day string, ordered bool) (date, error) {
	d := date{number(year), number(month), number(day)}
	if !ordered && d.month != d.day && (d.month > 12 || d.day <= 12 && r.order() == DayFirst) {
		d.month, d.day = d.day, d.month
	}
	if len(year) == 2 {
		d.year = r.FirstYear + ((d.year-r.FirstYear)%100+100)%100
	}
	switch {
	case len(year) != 2 && len(year) != 4 || len(month) > 2 || len(day) > 2:
		return d, fmt.Errorf("%.60q is not a date; write it like 2023-04-02", text)
	case d.month > 12 || month != "" && d.month == 0 ||
		day != "" && time.Date(d.year, time.Month(d.month), d.day, 0, 0, 0, 0, time.UTC).Day() != d.day:
		return d, fmt.Errorf("%.60q is not a date of the calendar", text)
	case len(year) == 2 && r.FirstYear == 0:
		return d, Question(fmt.Sprintf("which century is %.60q in? Give the earliest possible year, as in --first-year 1950", text))
	case !ordered && d.month != d.day && d.day <= 12 && r.order() == Unknown:
		return d, Question(fmt.Sprintf("%.60q is ambiguous: is the day or the month first? Give --day-first or --month-first", text))
	}
	return d, nil
}

func (r Reader) order() Order {
	if r.Order == nil {
		return Unknown
	}
	if order := r.Order(); order == DayFirst || order == MonthFirst {
		return order
	}
	return Unknown
}

// dateParts returns digits only, and no year if text is not a date. Unless
// ordered, month and day may be each other.
func dateParts(text string) (year, month, day string, ordered bool) {
	var room [4]string
	parts, named := room[:0], ""
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(" -/.,\u00a0\u2010\u2011\u2013", r) }) {
		n := leadingDigits(part)
		switch rest := strings.ToLower(part[n:]); {
		case n > 8:
			return "", "", "", true
		case n > 0 && (rest == "" || rest == "st" || rest == "nd" || rest == "rd" || rest == "th"):
			parts = append(parts, part[:n])
		case n == 0 && named == "" && monthNamed(rest) != "":
			named = monthNamed(rest)
		case n > 0 || !isWeekday(rest):
			return "", "", "", true
		}
	}
	n, yearFirst := len(parts), len(parts) > 0 && len(parts[0]) == 4
	switch {
	case named != "" && n == 1 && yearFirst:
		return parts[0], named, "", true
	case named != "" && n == 2 && yearFirst:
		return parts[0], named, parts[1], true
	case named != "" && n == 2:
		return parts[1], named, parts[0], true
	case named != "":
	case n == 1 && len(text) == 8 && len(parts[0]) == 8:
		return text[:4], text[4:6], text[6:], true
	case n == 1 && yearFirst && len(text) == 4:
		return text, "", "", true
	case n == 2 && yearFirst && !strings.ContainsAny(text, ".,"): // 2021.5 is not May
		return parts[0], parts[1], "", true
	case n == 2 && len(parts[1]) == 4:
		return parts[1], parts[0], "", true
	case n == 3 && yearFirst:
		return parts[0], parts[1], parts[2], true
	case n == 3:
		return parts[2], parts[0], parts[1], false
	}
	return "", "", "", true
}

func monthNamed(word string) string {
	for m := time.January; m <= time.December; m++ {
		if abbreviates(word, m.String()) {
			return fmt.Sprint(int(m))
		}
	}
	return ""
}

func isWeekday(word string) bool {
	for d := time.Sunday; d <= time.Saturday; d++ {
		if abbreviates(word, d.String()) {
			return true
		}
	}
	return false
}

func abbreviates(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}
