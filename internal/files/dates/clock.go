package dates

import (
	"fmt"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // a zone's name means the same on every machine
)

type clock struct {
	hour, minute, second, nano int
	zone                       *time.Location // nil if none is written
}

// IsClock reports whether text is a time of day.
func IsClock(text string) bool {
	_, err := readClock(text)
	return err == nil
}

// readClock takes 9:30, 09:30:15.5, 930, 093015 or 9 PM, and then a zone.
func readClock(text string) (c clock, err error) {
	n := leadingDigits(text)
	rest, valid := text[n:], n >= 1 && n <= 6
	if !valid {
		return c, notAClock(text)
	}
	switch first := number(text[:n]); {
	case strings.HasPrefix(rest, ":"):
		c.hour = first
		for _, part := range []*int{&c.minute, &c.second} {
			if strings.HasPrefix(rest, ":") && leadingDigits(rest[1:]) == 2 {
				*part, rest = number(rest[1:3]), rest[3:]
			}
		}
	case n > 4:
		c.hour, c.minute, c.second = first/10000, first/100%100, first%100
	case n <= 2 && rest != "":
		c.hour = first
	default:
		c.hour, c.minute = first/100, first%100
	}
	if len(text)-len(rest) >= len("150405") && strings.IndexAny(rest, ".,") == 0 {
		n = leadingDigits(rest[1:])
		c.nano, rest = number((rest[1:1+n] + "000000000")[:9]), rest[1+n:]
	}
	rest = strings.TrimSpace(rest)
	word, after, _ := strings.Cut(rest, " ")
	if half := strings.ToUpper(strings.ReplaceAll(word, ".", "")); half == "AM" || half == "PM" {
		valid, c.hour, rest = c.hour <= 12, c.hour%12, after
		if half == "PM" {
			c.hour += 12
		}
	}
	if !valid || c.minute > 59 || c.second > 60 || c.hour > 24 || c.hour == 24 && c.minute+c.second+c.nano > 0 {
		return c, notAClock(text)
	}
	if rest != "" {
		if c.zone, err = Zone(rest); err != nil {
			return c, fmt.Errorf("%w: %w", notAClock(text), err)
		}
	}
	return c, nil
}

func notAClock(text string) error { return fmt.Errorf("%.60q is not a time of day", text) }

var namedZones sync.Map // only names that exist, so it stays small

// Zone reads America/New_York, UTC, +05:30, EST-5, or a common abbreviation.
// Those that have several meanings are the North American zones.
func Zone(name string) (*time.Location, error) {
	if strings.Contains(name, "/") {
		if zone, ok := namedZones.Load(name); ok {
			return zone.(*time.Location), nil
		}
		if zone, err := time.LoadLocation(name); err == nil {
			namedZones.Store(name, zone)
			return zone, nil
		}
	} else if seconds, ok := offset(strings.ToUpper(name)); ok {
		return time.FixedZone("", seconds), nil
	}
	return nil, fmt.Errorf("%.60q is not a time zone such as America/New_York, UTC or -05:00", name)
}

func offset(name string) (seconds int, ok bool) {
	at := strings.IndexAny(name, "+-")
	if at < 0 {
		hours, ok := abbreviations[name]
		return int(hours * 3600), ok
	}
	hours, minutes, _ := strings.Cut(name[at+1:], ":")
	if len(hours) == 4 && minutes == "" {
		hours, minutes = hours[:2], hours[2:]
	}
	if strings.ContainsAny(name[:at], digits+":.,") || hours == "" || len(hours) > 2 || len(minutes) > 2 ||
		leadingDigits(hours+minutes) < len(hours+minutes) || number(hours) > 14 || number(minutes) > 59 {
		return 0, false
	}
	seconds = number(hours)*3600 + number(minutes)*60
	if name[at] == '-' {
		seconds = -seconds
	}
	return seconds, true
}

// abbreviations gives the offsets of zones, in hours.
var abbreviations = map[string]float64{
	"Z": 0, "UTC": 0, "GMT": 0, "UT": 0, "WET": 0, "WEST": 1, "CET": 1, "CEST": 2, "EET": 2, "EEST": 3, "SAST": 2,
	"HKT": 8, "SGT": 8, "JST": 9, "KST": 9, "AWST": 8, "ACST": 9.5, "ACDT": 10.5, "AEST": 10, "AEDT": 11, "NZST": 12, "NZDT": 13,
	"NST": -3.5, "NDT": -2.5, "AST": -4, "ADT": -3, "EST": -5, "EDT": -4, "CST": -6, "CDT": -5, "MST": -7, "MDT": -6,
	"PST": -8, "PDT": -7, "AKST": -9, "AKDT": -8, "HST": -10,
}
