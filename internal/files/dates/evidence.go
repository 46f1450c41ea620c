package dates

import (
	"math"
	"strings"

	"tidewater/internal/model/record"
)

// Evidence is what the values of a column show about how it is written.
type Evidence struct {
	// Order has each order that a date has proved.
	Order Order

	texts     int // values that are not numbers
	fractions int // numbers that are not whole
	numbers   extent
	years     extent // of the values that are not numbers, nor stand for an unknown time
	// counts holds the numbers that are large and no dates, by their place in unitsBySize.
	counts [len(unitsBySize)]extent
	// dates counts the numbers that fit any format, by that format's width, and fits those of each format.
	dates [len("YYYYMMDDhhmmss") + 1]int
	fits  [len(digitFormats)]int

	yearFirst, yearLast bool // proved by 98-03-29 and by 29-03-98
	months, seasons     bool // proved by 2004-03 and by 2014-15
}

// extent is how many numbers there are, and their bounds.
type extent struct {
	n           int
	least, most float64
}

func (e *extent) add(number float64) {
	if e.n++; e.n == 1 {
		e.least, e.most = number, number
	}
	e.least, e.most = min(e.least, number), max(e.most, number)
}

func (e extent) holds(number float64) bool { return e.n > 0 && e.least <= number && number <= e.most }

// Add takes one value of the column.
func (e *Evidence) Add(text string) {
	if count, ok := parseCount(text); ok {
		e.addNumber(text, count)
		return
	}
	if text == "" {
		return
	}
	e.texts++
	if year := yearIn(text); year > 0 && !isDefaultDay(text) && !isPlaceholderDate(text) {
		e.years.add(float64(year))
	}
	e.Order |= orderOf(text)
	if first, _, last, ok := shortParts(text); ok {
		e.yearFirst, e.yearLast = e.yearFirst || number(first) > 31, e.yearLast || number(last) > 31 || len(first) == 1
	} else if year, short, ok := yearAndTwoDigits(text); ok && short != 0 {
		e.months, e.seasons = e.months || short <= 12 && short != (year+1)%100, e.seasons || short > 12 && short == (year+1)%100
	}
}

// yearIn returns the first run of just four digits in text, or 0.
func yearIn(text string) int {
	for text != "" {
		n := leadingDigits(text)
		if n == 4 {
			return number(text[:n])
		}
		text = text[max(n, 1):]
	}
	return 0
}

// isDefaultDay holds for a day that programs write where they have none: the day 0 of spreadsheets, the least date of
// SQL Server, and the ends of the calendar. In RFC 3339, with a zone, it is taken as meant.
func isDefaultDay(text string) bool {
	var day [2]int
	switch yearIn(text) {
	case 1, 1753:
		day = [2]int{1, 1}
	case 1899:
		day = [2]int{12, 30}
	case 9999:
		day = [2]int{12, 31}
	default:
		return false
	}
	if _, err := record.ParseTime(text); err == nil {
		return false
	}
	text, _ = cutClock(text)
	_, month, dayOfMonth, _ := dateParts(text)
	return day == [2]int{number(month), number(dayOfMonth)} || day == [2]int{number(dayOfMonth), number(month)}
}

// isFarFrom reports whether the column has other dates, and none within a lifetime of a year.
func (e *Evidence) isFarFrom(year int) bool {
	const lifetime = 70
	return e.years.n > 0 && (float64(year) < e.years.least-lifetime || float64(year) > e.years.most+lifetime)
}

func (e *Evidence) addNumber(text string, count float64) {
	if isPlaceholder(text, count) {
		return
	}
	if e.numbers.add(count); count != math.Trunc(count) {
		e.fractions++
	}
	digits, width := wholeDigits(text), 0
	for i, f := range digitFormats {
		if f.fits(digits) {
			e.fits[i]++
			width = len(f)
		}
	}
	if width > 0 {
		e.dates[width]++
	} else if isLarge(count) {
		e.counts[sizeOf(count)].add(count)
	}
}

// unit returns the size of the column's counts, as a place in unitsBySize, if they are most of its values.
func (e *Evidence) unit() (size int, ok bool) {
	for size, counts := range e.counts {
		if counts.n*2 > e.texts+e.numbers.n-e.small() {
			return size, true
		}
	}
	return 0, false
}

// small is how many of the numbers are neither dates nor counts.
func (e *Evidence) small() int {
	n := e.numbers.n
	for _, counts := range e.counts {
		n -= counts.n
	}
	for _, dates := range e.dates {
		n -= dates
	}
	return n
}

// isLarge holds for a number that is over three years after 1970 as seconds, or
// months before it. A smaller one is likelier a mistake or a date than a count.
func isLarge(count float64) bool { return count >= 1e8 || count <= -1e7 }

// isPlaceholder holds for the numbers that people write for "unknown": 0, -1, nines such as -9999 and 999.9, and 8888.
func isPlaceholder(text string, count float64) bool {
	if strings.ContainsAny(text, ".,") {
		text = strings.TrimRight(text, "0")
	}
	return count == 0 || count == -1 || strings.Trim(text, "-9.,") == "" || len(text) >= 4 && strings.Trim(text, "-8") == ""
}

// wholeDigits returns the digits of 20210304 and of 20210304.0, and "" for any other kind of number.
func wholeDigits(text string) string {
	n := leadingDigits(text)
	if n < len(text) && (text[n] != '.' && text[n] != ',' || strings.Trim(text[n+1:], "0") != "") {
		return ""
	}
	return text[:n]
}

// shortParts splits a date such as 21-03-04, which has no part of more than two digits.
func shortParts(text string) (first, middle, last string, ok bool) {
	if n := leadingDigits(text); n == 0 || n > 2 {
		return "", "", "", false
	}
	if text, _ = cutClock(text); len(text) > len("21. 03. 04.") || len(text) > 4 && leadingDigits(text[len(text)-4:]) == 4 {
		return "", "", "", false
	}
	last, first, middle, ordered := dateParts(text)
	return first, middle, last, !ordered && len(last) == 2
}

// yearAndTwoDigits splits 2004-05 and 2004/05, which are a month or the years 2004 and 2005.
func yearAndTwoDigits(text string) (year, short int, ok bool) {
	if len(text) != len("2004-05") || leadingDigits(text) != 4 || text[4] != '-' && text[4] != '/' || leadingDigits(text[5:]) != 2 {
		return 0, 0, false
	}
	return number(text[:4]), number(text[5:]), true
}
