package dates

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/record"
)

// ErrPlaceholder is the error for a value such as -9999 or 0000-00-00.
var ErrPlaceholder = errors.New("stands for an unknown time")

// Column reads the values of one column of times. Its zero value reads each by itself, in UTC.
type Column struct {
	Reader
	// Epoch and Format are what the user or the header has said about numbers and dates.
	Epoch  Epoch
	Format Format
	// Turn is that of a local time which clocks showed twice.
	Turn Turn
	// YearLast is set if the user has said that the day or the month is first.
	YearLast bool
	// Uncounted is the error for a number, if the header names an epoch that is not understood.
	Uncounted error
	// Survey returns the evidence of all the column's values. It is called only
	// for a value that has two readings, since it may read the whole file.
	Survey func() *Evidence
	// Head is the evidence of the first values, or nil. A number that is like them needs no survey.
	Head *Evidence
	// Starts is set if the column says when records start. An end may be 9999-12-31, for never.
	Starts bool
	// ClockInHours is set if the times of day in another column have no minutes. ClockEnds is set if
	// they say when a record ends, and so take the place of any that is written with the date.
	ClockInHours, ClockEnds bool
}

func (c Column) evidence(text string) *Evidence {
	if c.Survey != nil {
		return c.Survey()
	}
	e := new(Evidence)
	e.Add(text)
	return e
}

// Read returns the span that text stands for, as Reader.Read does. It also
// takes forms that are times only because their column is, such as 1914-1918.
func (c Column) Read(text, clock string) (record.Span, error) {
	plain, err := c.spellOut(text)
	if err != nil {
		return record.Span{}, err
	}
	span, err := readEnds(plain, clock, c.readOne)
	if err == nil && c.Starts && isDefaultDay(text) && c.evidence(text).isFarFrom(yearIn(text)) {
		return record.Span{}, fmt.Errorf("%.60q %w", text, ErrPlaceholder)
	}
	if err == nil || clock != "" || errors.Is(err, ErrPlaceholder) {
		return span, err
	}
	if _, isNumber := parseCount(text); isNumber {
		return span, err
	}
	return c.readCatalogued(plain, err)
}

// Parts is a date that is spread over columns. All but the year may be empty.
type Parts struct{ Year, Month, Day, DayOfYear string }

// ReadParts is Read for such a date.
func (c Column) ReadParts(p Parts, clock string) (record.Span, error) {
	year, month, day := p.Year, p.Month, p.Day
	text := strings.TrimRight(year+"-"+cmp.Or(month, p.DayOfYear)+"-"+day, "-")
	digits := wholeDigits(year)
	if month+p.DayOfYear == "" && (digits == "" || len(digits) > 2) {
		return c.Read(year, clock)
	}
	if year == "9999" || strings.HasPrefix(year, "-") {
		return record.Span{}, fmt.Errorf("%.60q %w", year, ErrPlaceholder)
	}
	if len(digits) == 1 {
		digits = "0" + digits
	}
	month, day = cmp.Or(monthNamed(strings.TrimSuffix(month, ".")), wholeDigits(month), month), cmp.Or(wholeDigits(day), day)
	if leadingDigits(month+day) < len(month+day) {
		return record.Span{}, fmt.Errorf("%.60q is not a year, a month and a day", text)
	}
	d, err := c.knownParts(text, digits, month, day)
	if month == "" && p.DayOfYear != "" {
		d, err = c.dayOfYear(text, digits, wholeDigits(p.DayOfYear))
	}
	if err != nil {
		return record.Span{}, err
	}
	span, err := c.at(d, clock, text)
	if err != nil {
		return span, err
	}
	return checked(text, span)
}

var mixedForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:(\d{4})-(\d\d?) ?(?:/|--|–|to) ?(\d\d?)|(\d\d?)-(\d\d?)/(\d{4})|\d+/\d+-\d\d?)$`)
})

// spellOut writes both ends of an interval in full: of the months 2004-05/06, and of the years 2014-15.
func (c Column) spellOut(text string) (string, error) {
	if year, short, ok := yearAndTwoDigits(text); ok && short == (year+1)%100 {
		years := fmt.Sprintf("%d/%d", year, year+1)
		switch e := c.evidence(text); {
		case c.Format == "YYYYMM" || !e.seasons && short >= 1 && short <= 12:
			return text, nil
		case e.seasons && !e.months:
			return years, nil
		case short != 0:
			return "", fmt.Errorf("%q can be a month or two years, and its column has both; write it like %s or %d-%02d-00", text, years, year, short)
		}
	}
	if len(text) > len("2004-05 – 06") || !strings.Contains(text, "-") || !strings.ContainsAny(text, "/–t") && !strings.Contains(text, "--") {
		return text, nil
	}
	switch found := mixedForm().FindStringSubmatch(text); {
	case found == nil:
		return text, nil
	case found[1] == "" || number(found[3]) > 12:
		return "", fmt.Errorf("%q can be a day or an interval; write it like 2004-05-06 or 2004-05/2004-06", text)
	default:
		return found[1] + "-" + found[2] + "/" + found[1] + "-" + found[3], nil
	}
}

func (c Column) readOne(text, clock string) (record.Span, error) {
	if count, ok := parseCount(text); ok {
		return c.readNumber(text, count, clock)
	}
	if isPlaceholderDate(text) {
		return record.Span{}, fmt.Errorf("%.60q %w", text, ErrPlaceholder)
	}
	if len(text) > len(time.DateTime) && text[4] == '-' {
		if t, err := record.ParseTime(text); err == nil && clock == "" {
			return record.Span{Start: t, End: t}, nil
		}
	}
	if isOfCamera(text) {
		return c.readOne(strings.Replace(text, ":", "-", 2), clock)
	}
	dateText, ownClock := cutClock(text)
	if len(ownClock) == 2 && leadingDigits(ownClock) == 2 && number(ownClock) <= 24 { // after a date, as in 20230422T14, that is the hour
		ownClock += ":00"
	}
	if len(dateText) > 4 && strings.ContainsAny(dateText[len(dateText)-2:], "Xx?") && dateText[4] == '-' {
		dateText = strings.NewReplacer("-XX", "-00", "-xx", "-00", "-??", "-00").Replace(dateText)
	}
	d, err := c.readDate(dateText)
	if err != nil {
		return record.Span{}, err
	}
	return c.atEither(d, ownClock, clock, text)
}

// isOfCamera holds for a date such as 2023:04:02.
func isOfCamera(text string) bool {
	return len(text) >= len(time.DateOnly) && text[4] == ':' && text[7] == ':' && leadingDigits(text) == 4
}

// isPlaceholderDate holds for the zero of a database and of a spreadsheet, and for 99/99/9999.
func isPlaceholderDate(text string) bool {
	return strings.HasPrefix(text, "0000-00") || strings.HasPrefix(text, "1900-01-00") ||
		slices.Contains([]string{"1/0/1900", "01/00/1900", "0/1/1900", "00/01/1900", "00.01.1900"}, text) ||
		len(text) >= len("99/99/99") && (strings.Trim(text, "9-/.") == "" || strings.Trim(text, "0-/.") == "")
}

func (c Column) readDate(text string) (date, error) {
	if first, middle, last, ok := shortParts(text); ok && len(first) == 2 && !c.YearLast && c.Format.Order() == Unknown {
		switch e := c.evidence(text); {
		case strings.HasPrefix(string(c.Format), "YY") || e.yearFirst && !e.yearLast:
			return c.knownParts(text, first, middle, last)
		case last <= "31" && number(middle) <= 12 && (e.yearFirst || !e.yearLast && text[2] == '-'):
			return date{}, Question(fmt.Sprintf("is the year first or last in %q? Give --date-format YY-MM-DD, --day-first or --month-first", text))
		}
	}
	year, month, day, ordered := dateParts(text)
	if !ordered && len(year) == 4 && number(month)*number(day) == 0 { // the part that is known is the month
		month, day, ordered = max(strings.TrimLeft(month, "0"), strings.TrimLeft(day, "0")), "", true
	}
	if ordered {
		return c.knownParts(text, year, month, day)
	}
	return c.makeDate(text, year, month, day, false)
}

// knownParts is makeDate for parts in order, where zeros stand for a day or a month that is unknown.
func (r Reader) knownParts(text, year, month, day string) (date, error) {
	if day != "" && number(day) == 0 {
		if day = ""; number(month) == 0 {
			month = ""
		}
	}
	if month == "" {
		day = ""
	}
	return r.makeDate(text, year, month, day, true)
}

func (r Reader) dayOfYear(text, year, ordinal string) (date, error) {
	d, err := r.makeDate(text, year, "", "", true)
	if err != nil {
		return d, err
	}
	n, _ := strconv.Atoi(ordinal) // 0 is refused below
	t := time.Date(d.year, time.January, min(n, 400), 0, 0, 0, 0, time.UTC)
	if t.Year() != d.year {
		return d, fmt.Errorf("%.60q is not a date of the calendar", text)
	}
	return date{d.year, int(t.Month()), t.Day()}, nil
}
