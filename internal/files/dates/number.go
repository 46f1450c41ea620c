package dates

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/record"
)

// agreeingCounts is how many counts of one size fix the unit of a number that has another size.
const agreeingCounts = 8

// Round moments of these years, in microseconds since 1970.
const year1976, year2001, year2096 = 2e14, 1e15, 4e15

// readNumber reads a year, a date of digits alone, or a count since an epoch.
func (c Column) readNumber(text string, count float64, clock string) (record.Span, error) {
	digits := wholeDigits(text)
	if isPlaceholder(text, count) && !c.believes(text, count) {
		return record.Span{}, fmt.Errorf("%.60q %w", text, ErrPlaceholder)
	}
	switch mantissa, _, ok := strings.Cut(text, "E+"); {
	case ok && len(mantissa) <= len("2.02103"):
		return record.Span{}, fmt.Errorf("%.60q has been rounded, as a spreadsheet does with long numbers; save it with all its digits", text)
	case c.Epoch.micros > 0:
		return c.readCount(c.Epoch, text, count, clock)
	case c.Uncounted != nil:
		return record.Span{}, c.Uncounted
	case c.Format != "" && c.Format.pad(digits) != "" && digits != "":
		return c.readDigits(c.Format, digits, clock)
	case len(digits) == 4:
		return c.Reader.readOne(digits, clock)
	}
	if c.Head != nil {
		if size, ofCounts := c.Head.unit(); ofCounts && isLarge(count) && sizeOf(count) == size {
			return c.readCount(unitsBySize[size].Epoch(), text, count, clock)
		} else if f := Format("YYYYMMDDhhmmss"[:min(len(digits), 14)]); !ofCounts && (len(f) == 8 || len(f) == 14) && f.fits(digits) {
			return c.readDigits(f, digits, clock)
		}
	}
	return c.readDoubtful(text, count, clock)
}

// readDoubtful reads a number by all the values of its column.
func (c Column) readDoubtful(text string, count float64, clock string) (record.Span, error) {
	digits, e := wholeDigits(text), c.evidence(text)
	size, ofCounts := e.unit()
	counts, usual := e.counts[size], unitsBySize[size]
	// Near 1970 a count is small, so its size says nothing of its unit.
	reaches1970 := ofCounts && counts.least*usual.micros() < year1976
	bySize := count * unitsBySize[sizeOf(count)].micros()
	inUsualUnit := ofCounts && bySize >= year2096 || reaches1970 && (counts.n >= agreeingCounts || bySize < year2001)
	formats := c.formatsOf(digits, e)
	switch {
	case len(formats) > 0 && (!ofCounts || len(digits) <= 8 && !reaches1970):
		return c.readDigitDate(formats, digits, clock, e)
	case inUsualUnit && inRange(count*usual.micros()):
		return c.readCount(usual.Epoch(), text, count, clock)
	case isCompactDate(digits) || !ofCounts && len(digits) == 9 && isCompactDate(digits[:8]) && digits >= "19":
		return record.Span{}, Question(fmt.Sprintf("%q is not a date of the calendar; if it counts seconds since 1970, give --epoch s", text))
	case isLarge(count) || ofCounts && usual == Seconds && count >= 1e7:
		return c.readCount(unitsBySize[sizeOf(count)].Epoch(), text, count, clock)
	case count >= 1000 && count < 1e5:
		return record.Span{}, whichUnit(text)
	}
	return record.Span{}, Question(fmt.Sprintf(`%.60q is not a date; say what it counts, as in --epoch s or --epoch "days since 1950-01-01"`, text))
}

// believes reports whether a number that may be a placeholder is a real count in this column.
func (c Column) believes(text string, count float64) bool {
	stated := c.Epoch.micros > 0 && !c.Epoch.local
	switch {
	case count < -1:
		return false
	case count == 0 && stated:
		return true
	case count == 0:
		e := c.evidence(text)
		size, ofCounts := e.unit()
		return ofCounts && e.counts[size].holds(0)
	}
	return c.Epoch.micros > 0 && (count > 0 && count < 999 || c.evidence(text).numbers.holds(count))
}

func (c Column) readCount(epoch Epoch, text string, count float64, clock string) (record.Span, error) {
	// Where most days have fractions, a whole one is midnight.
	if d, ok := epoch.day(count); ok {
		if e := c.evidence(text); clock != "" || e.fractions*2 <= e.numbers.n {
			return c.at(d, clock, text)
		}
	}
	if epoch.local && c.Unzoned != nil {
		return record.Span{}, c.Unzoned
	}
	t, err := epoch.moment(count, c.zone(), text)
	if err == nil && clock == "" && epoch.local {
		return c.inTurn(t)
	}
	if err != nil || clock == "" {
		return record.Span{Start: t, End: t}, err
	}
	zone := time.UTC
	if epoch.local {
		zone = c.zone()
	}
	return c.withClock(time.UnixMicro(int64(t)).In(zone), !epoch.local, clock, text)
}

// formatsOf returns the formats that a number fits. Of several, it keeps those
// that all the column's dates of that width fit, and then those of the known order.
func (c Column) formatsOf(digits string, e *Evidence) []Format {
	var fitting, proved []Format
	for i, f := range digitFormats {
		if f.fits(digits) {
			if fitting = append(fitting, f); e.fits[i] >= e.dates[len(f)] {
				proved = append(proved, f)
			}
		}
	}
	if len(proved) > 0 {
		fitting = proved
	}
	if len(fitting) > 1 {
		if order := c.order(); order != Unknown && slices.ContainsFunc(fitting, func(f Format) bool { return f.Order() == order }) {
			return slices.DeleteFunc(fitting, func(f Format) bool { return f.Order() != order && f != "YYYYMM" })
		}
	}
	return fitting
}

// readDigitDate reads a number if all its formats agree.
func (c Column) readDigitDate(formats []Format, digits, clock string, e *Evidence) (record.Span, error) {
	if formats[0] == "YYYYMMDDhh" && e.dates[len(digits)] == 1 && e.numbers.n+e.texts == 1 {
		return record.Span{}, Question(fmt.Sprintf("is %q a date and an hour, or seconds since 1970? Give --date-format YYYYMMDDhh or --epoch s", digits))
	}
	span, err := c.readDigits(formats[0], digits, clock)
	for _, f := range formats[1:] {
		if other, otherErr := c.readDigits(f, digits, clock); other != span || (err == nil) != (otherErr == nil) {
			return span, Question(fmt.Sprintf("%q is ambiguous: give --date-format %s or --date-format %s", digits, formats[0], f))
		}
	}
	return span, err
}

func (c Column) readDigits(f Format, digits, clock string) (record.Span, error) {
	d, ownClock, err := f.split(c.Reader, f.pad(digits))
	if err != nil {
		return record.Span{}, err
	}
	return c.atEither(d, ownClock, clock, digits)
}
