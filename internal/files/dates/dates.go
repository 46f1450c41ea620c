// Package dates reads dates and times as people and programs write them. What
// can be read in two ways is a Question, never a guess.
//
// A Reader reads one value by itself. A Column reads it in the light of its
// header and of the column's other values, and gives a record its time.
package dates

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tidewater/internal/model/record"
)

// Reader holds what the text of a time leaves open. Its zero value reads UTC.
//
// The id of a row that has none is a hash of what Read makes of its time, so
// Read must never change for a value that a release has loaded. A better
// reading belongs in Column.
type Reader struct {
	Zone *time.Location // of times that name none
	// Unzoned is the error for a time of day that names no zone, if Zone is known not to be its zone.
	Unzoned error
	// Order is called only for a date such as 03/04/2021. Nil means Unknown.
	Order func() Order
	// FirstYear is the earliest year that two digits can mean, or 0 if unknown.
	FirstYear int
	// Unit is what every number counts, if the user has said.
	Unit Unit
}

// Question is an error that an option of the import answers.
type Question string

func (q Question) Error() string { return string(q) }

// Read returns the span that text stands for: one moment, a whole day, month
// or year, or an ISO 8601 interval of those. The time of day may come apart
// from the date, in clock.
func (r Reader) Read(text, clock string) (record.Span, error) {
	return readEnds(text, clock, r.readOne)
}

// readEnds reads text with readOne, or each of its ends if it is an interval.
func readEnds(text, clock string, readOne func(text, clock string) (record.Span, error)) (span record.Span, err error) {
	if from, to, ok := cutInterval(text); ok {
		if span, err = readOne(from, ""); err != nil {
			return span, err
		}
		var last record.Span
		last, err = readOne(to, "")
		span.End = last.End
	} else {
		span, err = readOne(text, clock)
	}
	if err != nil {
		return span, err
	}
	return checked(text, span)
}

// checked refuses a span that no record can have.
func checked(text string, span record.Span) (record.Span, error) {
	switch {
	case span.Start > span.End:
		return span, fmt.Errorf("%.60q ends before it starts", text)
	case span.Start < record.MinTime || span.Start > record.MaxTime || span.End > record.MaxTime:
		return span, fmt.Errorf("%.60q is outside the years 1 to 9999", text)
	}
	return span, nil
}

// cutInterval splits "2007/2008" and "2007-11-13/15", whose end borrows what it lacks.
func cutInterval(text string) (from, to string, ok bool) {
	from, to, ok = strings.Cut(text, "/")
	from, to = strings.TrimSpace(from), strings.TrimSpace(to)
	switch {
	case !ok || strings.Contains(to, "/") || leadingDigits(from) < 4 || leadingDigits(to) == 0:
		return "", "", false
	case leadingDigits(to) >= 4:
		return from, to, true
	case len(from) == len(time.DateOnly) && (len(to) == 2 || len(to) == 5):
		return from, from[:len(from)-len(to)] + to, true
	}
	return "", "", false
}

func (r Reader) readOne(text, clock string) (record.Span, error) {
	if len(text) > len(time.DateTime) && text[4] == '-' {
		if t, err := record.ParseTime(text); err == nil {
			return record.Span{Start: t, End: t}, nil
		}
	}
	if t, isCount, err := r.readCount(text); isCount {
		return record.Span{Start: t, End: t}, err
	}
	dateText, ownClock := cutClock(text)
	d, err := r.readDate(dateText)
	if err != nil {
		return record.Span{}, err
	}
	return r.at(d, cmp.Or(ownClock, clock), text)
}

// at returns a moment of a date, or all of it if clock is empty. Errors quote text.
func (r Reader) at(d date, clock, text string) (record.Span, error) {
	zone := r.zone()
	if clock == "" {
		return d.span(zone), nil
	}
	c, err := readClock(clock)
	if err != nil {
		return record.Span{}, err
	}
	if d.day == 0 {
		return record.Span{}, fmt.Errorf("%.60q has a time of day but no day", text)
	}
	if c.zone != nil {
		zone = c.zone
	} else if r.Unzoned != nil {
		return record.Span{}, r.Unzoned
	}
	in := func(zone *time.Location) time.Time {
		return time.Date(d.year, time.Month(d.month), d.day, c.hour, c.minute, c.second, c.nano, zone)
	}
	moment := in(zone)
	if _, offset := moment.Zone(); in(time.UTC).Sub(moment) > time.Duration(offset)*time.Second { // clocks skipped it, so it is by one that was not yet put forward
		moment = in(time.FixedZone("", offset))
	}
	t := record.TimeOf(moment)
	return record.Span{Start: t, End: t}, nil
}

func (r Reader) zone() *time.Location { return cmp.Or(r.Zone, time.UTC) }

// cutClock splits text where its time of day begins.
func cutClock(text string) (date, clock string) {
	switch digits := leadingDigits(text); {
	case digits == len("20060102150405"):
		return text[:8], text[8:]
	case digits == 8 && len(text) > 9 && (text[8] == 'T' || text[8] == ' '):
		return text[:8], text[9:]
	}
	colon := strings.IndexByte(text, ':')
	if colon < 0 {
		return text, ""
	}
	date = strings.TrimRight(text[:colon], digits)
	return strings.TrimRight(date, "Tt ,_"), text[len(date):]
}

const digits = "0123456789"

func leadingDigits(text string) (n int) {
	for n < len(text) && text[n]-'0' <= 9 {
		n++
	}
	return n
}

// number returns 0 for empty text. It takes at most 18 digits.
func number(digits string) (n int) {
	for i := range len(digits) {
		n = n*10 + int(digits[i]-'0')
	}
	return n
}
