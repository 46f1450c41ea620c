package dates

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/record"
)

// at is Reader.at, but refuses a time of day whose offset may be the end of a range.
func (c Column) at(d date, clock, text string) (record.Span, error) {
	clock = WithoutPOSIXOffset(clock)
	span, err := c.atLocal(d, clock, text)
	if err != nil || !strings.Contains(clock, "-") || offsetForm().MatchString(clock) || strings.HasSuffix(text, "T"+clock) {
		return span, err
	}
	if c.Zone != nil { // the offset is that of the zone which was given, so it is no chance
		written, _ := readClock(clock) // it was read above
		moment := time.UnixMicro(int64(span.Start))
		_, given := moment.In(c.Zone).Zone()
		if _, offset := moment.In(written.zone).Zone(); offset == given {
			return span, nil
		}
	}
	return record.Span{}, Question(fmt.Sprintf("is %.60q a range of times, or a time and its zone? Put the end in a column of its own, or give that zone with --timezone", clock))
}

// offsetForm matches a time whose hyphen is known to begin no range: it has seconds, a zone's name, or the form 14:07-0600 of Darwin Core.
var offsetForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:(?::\d\d:\d\d|^\d{6})(?:[.,]\d+)?(?: ?[ap]m)?|utc|[a-z]{1,3}t) ?-[\d:]+$|^(?:\d\d:\d\d|[\d:]+:\d\d(?: ?[ap]m)? )-\d{4}$|/`)
})

// atEither is at for a date that may have a time of day of its own, and another in a second column.
func (c Column) atEither(d date, ownClock, clock, text string) (record.Span, error) {
	span, err := c.at(d, cmp.Or(ownClock, clock), text)
	if err != nil || ownClock == "" || clock == "" {
		return span, err
	}
	own, _ := readClock(ownClock) // it was read above
	return c.withClock(time.UnixMicro(int64(span.Start)).In(cmp.Or(own.zone, c.zone())), own.zone != nil, clock, text)
}

// withClock joins a moment with the time of day that another column gives it. Programs write a date as its
// midnight, so that gives way. Any other time must be the same in both. The moment is in the zone that it was written in.
func (c Column) withClock(moment time.Time, zoned bool, clock, text string) (record.Span, error) {
	own := record.TimeOf(moment)
	if first, _ := turnsOf(moment.In(c.zone())); zoned && first.Before(moment) {
		c.Turn = SecondTurn
	} else if zoned {
		c.Turn = FirstTurn
	}
	inOwnZone := c
	if zoned {
		inOwnZone.Zone, inOwnZone.Unzoned = moment.Location(), nil
	}
	on := func(c Column, t time.Time) (record.Span, error) {
		return c.at(date{t.Year(), int(t.Month()), t.Day()}, clock, text)
	}
	span, err := on(inOwnZone, moment)
	if err != nil || c.ClockEnds {
		return span, err
	}
	precision := record.Time(time.Minute.Microseconds())
	if c.ClockInHours {
		precision *= 60
	}
	agrees := func(span record.Span) bool { return max(own-span.Start, span.Start-own) < precision }
	local, errLocal := on(c, moment.In(c.zone()))
	hour, minute, second := moment.Clock()
	switch midnight := hour+minute+second+moment.Nanosecond() == 0; {
	case midnight && (!zoned || c.Zone == nil && c.Unzoned == nil || local == span):
		return span, nil
	case agrees(span) || errLocal == nil && agrees(local) || zoned && !midnight && c.Unzoned != nil: // the last is a local time beside a universal one
		return record.Span{Start: own, End: own}, nil
	}
	return record.Span{}, Question(fmt.Sprintf("%.60q and the time of day %.60q disagree; mend one, or give --time alone to take the first as it is", text, clock))
}
