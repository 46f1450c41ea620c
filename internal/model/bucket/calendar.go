package bucket

import (
	"time"

	"tidewater/internal/model/record"
)

const (
	daySeconds = 24 * 60 * 60
	dayMicros  = daySeconds * 1_000_000
	// firstDay is 1 January of the year 1, a Monday.
	firstDay = -719_162
)

// DayOf returns the number of a moment's day.
func DayOf(t record.Time) int64 {
	return int64(uint64(int64(t)-firstDay*dayMicros)/dayMicros) + firstDay
}

// StartOf returns the first moment of a day.
func StartOf(day int64) record.Time { return record.Time(day * dayMicros) }

// Period is the days from First until Next.
type Period struct{ First, Next int64 }

func (k Kind) periodOf(day int64) Period {
	switch k {
	case Day:
		return Period{day, day + 1}
	case Week:
		monday := day - (day-firstDay)%7
		return Period{monday, monday + 7}
	}
	year, month, _ := time.Unix(day*daySeconds, 0).UTC().Date()
	months := [...]time.Month{Month: 1, Quarter: 3, Year: 12}[k]
	first := func(m time.Month) int64 { return time.Date(year, m, 1, 0, 0, 0, 0, time.UTC).Unix() / daySeconds }
	month -= (month - 1) % months
	return Period{first(month), first(month + months)}
}

// Calendar finds the periods of one kind, and remembers those of about the last year that it was asked for.
type Calendar struct {
	Kind  Kind
	known [512]Period
}

// PeriodOf returns the period that holds a day.
func (c *Calendar) PeriodOf(day int64) Period {
	at := uint64(day) % uint64(len(c.known))
	if p := c.known[at]; day < p.First || day >= p.Next {
		c.learn(day)
	}
	return c.known[at]
}

func (c *Calendar) learn(day int64) {
	p := c.Kind.periodOf(day)
	for d := max(p.First, day-16); d < min(p.Next, day+16); d++ {
		c.known[uint64(d)%uint64(len(c.known))] = p
	}
}
