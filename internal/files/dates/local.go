package dates

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"tidewater/internal/model/record"
)

// Turn says which of two moments a local time means, in the hour that repeats when clocks are put back.
type Turn uint8

// The turns. With UnknownTurn, such a time is ErrRepeated.
const (
	UnknownTurn Turn = iota
	FirstTurn
	SecondTurn
)

// ErrRepeated is the error for a time in that hour.
const ErrRepeated = Question("clocks showed this time twice, since they were put back. Write its offset, as in 01:30:00-04:00, or give that offset as --timezone")

// turnsOf returns the moments at which a clock in t's zone showed what it shows at t. They are usually the same.
func turnsOf(t time.Time) (first, second time.Time) {
	_, own := t.Zone()
	under := func(near time.Duration) time.Time {
		_, offset := t.Add(near).Zone()
		other := t.Add(time.Duration(own-offset) * time.Second)
		if _, then := other.Zone(); then == offset {
			return other
		}
		return t
	}
	return under(-3 * time.Hour), under(3 * time.Hour)
}

// Rival is a zone that shares its abbreviation with a North American one, and the box in which it is meant.
type Rival struct {
	Abbreviation, Zone       string
	West, South, East, North float64
}

// Rivals has all that are known.
var Rivals = []Rival{
	{"CST", "Asia/Shanghai", 73, 3, 135, 54}, {"CST", "Australia/Adelaide", 129, -40, 142, -9}, {"EST", "Australia/Sydney", 137, -45, 160, -9},
	{"AST", "Asia/Riyadh", 34, 12, 60, 38}, {"PST", "Asia/Manila", 116, 4, 127, 22}, {"PST", "Asia/Karachi", 60, 22, 78, 37},
}

// IsRival reports whether a zone has the standard time of another meaning of an abbreviation.
func IsRival(abbreviation string, zone *time.Location) bool {
	standard := func(zone *time.Location) int {
		_, january := time.Date(2020, time.January, 1, 0, 0, 0, 0, zone).Zone()
		_, july := time.Date(2020, time.July, 1, 0, 0, 0, 0, zone).Zone()
		return min(january, july)
	}
	return zone != nil && slices.ContainsFunc(Rivals, func(r Rival) bool {
		if !strings.EqualFold(r.Abbreviation, abbreviation) {
			return false
		}
		rival, err := Zone(r.Zone)
		return err == nil && standard(rival) == standard(zone)
	})
}

// FinalLetters returns the letters that end a time, such as CST.
func FinalLetters(text string) string {
	return text[len(strings.TrimRightFunc(text, unicode.IsLetter)):]
}

// WithoutPOSIXOffset makes AEST of a final AEST-10, in which POSIX counts the hours westward.
func WithoutPOSIXOffset(text string) string {
	if at := strings.LastIndexAny(text, "+-"); at > 0 {
		if hours := abbreviations[FinalLetters(text[:at])]; hours != 0 {
			if seconds, _ := offset(text[at:]); seconds == -int(hours*3600) {
				return text[:at]
			}
		}
	}
	return text
}

// atLocal is Reader.at, where the column's zone says what an abbreviation means, and its Turn what a repeated time does.
func (c Column) atLocal(d date, clock, text string) (record.Span, error) {
	if name := FinalLetters(clock); IsRival(name, c.Zone) {
		clock = strings.TrimSpace(strings.TrimSuffix(clock, name))
	}
	span, err := c.Reader.at(d, clock, text)
	if err != nil || clock == "" || c.Zone == nil || (Stamp{Clock: clock}).HasZone() {
		return span, err
	}
	return c.inTurn(span.Start)
}

// inTurn returns a moment that was read in local time, in the column's turn if clocks showed that time twice.
func (c Column) inTurn(t record.Time) (record.Span, error) {
	moment, second := turnsOf(time.UnixMicro(int64(t)).In(c.zone()))
	switch {
	case moment.Equal(second):
	case c.Turn == UnknownTurn:
		return record.Span{}, ErrRepeated
	case c.Turn == SecondTurn:
		moment = second
	}
	return record.Span{Start: record.TimeOf(moment), End: record.TimeOf(moment)}, nil
}

// NextDay returns the moment of a time of day on the day after that on which it meant t.
func (c Column) NextDay(t record.Time, clock string) (record.Span, error) {
	next := time.UnixMicro(int64(t)).In(c.zone())
	if (Stamp{Clock: clock}).HasZone() {
		c.Zone, next = nil, next.UTC()
	}
	c.Unzoned = nil // t was read, so its zone is known
	return c.atLocal(date{next.Year(), int(next.Month()), next.Day() + 1}, next.Format("15:04:05.999999"), clock)
}
