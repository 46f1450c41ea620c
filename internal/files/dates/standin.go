package dates

import (
	"slices"
	"strings"
	"time"
)

// standInDays are the dates that spreadsheets, databases and statistics programs give to a bare time of day.
var standInDays = []string{"0001-01-01", "1582-10-14", "1753-01-01", "1899-12-30", "1899-12-31", "1900-01-01", "1904-01-01", "1960-01-01", "1970-01-01"}

// Stamp is the text of a date that has a time of day, in its two parts.
type Stamp struct{ Date, Clock string }

// CutStamp splits text that has both a date and a time of day.
func CutStamp(text string) (s Stamp, ok bool) {
	if len(text) < len("1/1/00 9:30") {
		return s, false
	}
	if isOfCamera(text) {
		text = strings.Replace(text, ":", "-", 2)
	}
	s.Date, s.Clock = cutClock(text)
	return s, len(s.Date) >= len("1/1/00") && s.Clock != "" && IsClock(s.Clock)
}

// LooksStamped holds for text with a year and a time of day, in any spelling, even one that cannot be read.
func LooksStamped(text string) bool {
	_, ok := CutStamp(text)
	return ok || len(text) > len("1/1/1900 9:30") && yearIn(text) > 0 && strings.Contains(text, ":")
}

// IsMidnight reports whether the time of day is the start of the day, which is how many programs write a date alone.
func (s Stamp) IsMidnight() bool {
	c, err := readClock(s.Clock)
	return err == nil && c.hour+c.minute+c.second+c.nano == 0
}

// HasZone reports whether the time of day names its zone.
func (s Stamp) HasZone() bool {
	c, err := readClock(s.Clock)
	return err == nil && c.zone != nil
}

// MayStandIn reports whether the date, in any reading, is one that programs give to a bare time of day.
func (s Stamp) MayStandIn() bool {
	if year := yearIn(s.Date); year > 1970 {
		return false
	}
	for _, order := range []Order{DayFirst, MonthFirst} {
		d, err := Reader{FirstYear: 1899, Order: func() Order { return order }}.readDate(s.Date)
		if err == nil && slices.Contains(standInDays, time.Date(d.year, time.Month(d.month), d.day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)) {
			return true
		}
	}
	return false
}
