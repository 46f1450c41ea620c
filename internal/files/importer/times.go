package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// timeLayout says which columns give a record's time, and how to read them.
type timeLayout struct {
	start, startClock string
	month, day        string // with start as the year
	dayOfYear         string
	minute, second    string // with startClock as the hour
	startsInHours     bool
	end, endClock     string
	zone              string
	zoneInHours       bool // a number in that column is an offset
	// stac lets valid datetime, start_datetime and end_datetime columns stand as they are.
	stac bool
	// clockCounts is set if startClock has a say even then, as it has not for a Feature or an exported row.
	clockCounts bool
	// instantNamed is set if a flag names datetime, which then beats a span that contradicts it.
	instantNamed bool
	inParts      bool // start is a column of years
	// endUnseen and zoneUnseen are set for a column that is blank in the first rows.
	endUnseen, zoneUnseen bool
	half                  string // the column that says AM or PM
	// starts and ends read the two dates. Each may get its zone from the zone column.
	starts, ends timeColumn
	// forIDs reads times for the hash of a row, by the flags and the order of day and month alone.
	forIDs  dates.Reader
	undated *record.Span

	orderNote string
}

func (t *timeLayout) columns() []string {
	return []string{t.start, t.startClock, t.month, t.day, t.end, t.endClock, t.zone}
}

// timeColumn is how a date and its time of day are read.
type timeColumn struct {
	dates.Column
	clockDigits  int    // in a time of day such as 93015, whose leading zeros may be lost
	lacksSeconds bool   // by the first rows alone, in which 130 was therefore taken for 01:30
	zoneName     string // if a flag or the header gives it
	flagged      bool   // --timezone is given
	// unit is what the column named units says in the first rows, if it gives the epoch or may give one later.
	units, unit string
}

// choose looks for a time of day and an end only if no flag names the time.
func (t *timeLayout) choose(s *sample, o *Options, survey func() *dates.Evidence) error {
	column, undated, err := o.timeColumn()
	if err != nil {
		return err
	}
	*t = timeLayout{start: o.Time, startClock: o.TimeOfDay, end: o.End, endClock: o.EndTimeOfDay, undated: undated}
	if t.start == "" {
		if err := t.findStart(s); err != nil {
			return err
		}
		if err := t.findParts(s); err != nil {
			return err
		}
		t.findCompanions(s)
	}
	t.inParts = isOneOf(key(t.start), yearNames)
	if t.inParts && t.startsInHours && t.day+t.dayOfYear == "" { // such as the means of a month, by the hour
		t.startClock, t.minute, t.second = "", "", ""
	}
	t.instantNamed = o.Time == "datetime"
	t.stac = (o.Time == "" || t.instantNamed) && (t.end == "" || t.end == "end_datetime")
	if o.Zone == "" && (o.Time == "" || t.startClock != "" || s.share(t.start, hasColon) > 0) {
		t.zone = cmp.Or(s.find(zoneNames, func(name string) bool { return len(s.values(name)) > 0 }),
			s.first(func(name string) bool { return namesZones(name) && s.share(name, isZone) > 0.5 }))
		if t.zone == "" {
			wider := s.withLater()
			t.zone, t.zoneUnseen = cmp.Or(wider.find(zoneNames, s.isUnseen),
				wider.first(func(name string) bool {
					return namesZones(name) && s.isUnseen(name) && wider.share(name, isZone) > 0.5
				})), true
		}
	}
	t.zoneInHours = countsHours(t.zone)
	if err := t.readClockColumn(s); err != nil {
		return err
	}

	column.Survey, column.Head = survey, new(dates.Evidence)
	for _, value := range append(s.values(t.start), s.values(t.end)...) {
		column.Head.Add(value)
	}
	if flagged := cmp.Or(o.Order, column.Format.Order()); flagged != dates.Unknown {
		column.Order = func() dates.Order { return flagged }
	} else {
		stated := dates.ParseFormat(s.header(t.start)).Order()
		column.Order = func() dates.Order { return stated | survey().Order }
	}
	t.forIDs = dates.Reader{Order: column.Order, FirstYear: column.FirstYear, Unit: column.Unit}
	t.starts = timeColumn{Column: column, zoneName: o.Zone, flagged: o.Zone != ""}.under(s, t.start, t.startClock)
	if t.starts.zoneName == "" && t.starts.Unzoned == nil && (t.zone == "" || t.zoneUnseen) {
		t.starts = t.starts.zonedBy(s.notes.zone())
	}
	if t.starts.Uncounted == nil && t.starts.Format == "" && !t.inParts {
		t.starts.Epoch = t.starts.WithHeader(s.notes.epoch()).Epoch
	}
	t.ends, t.starts.Starts = t.starts, true
	t.starts.ClockInHours, t.ends.ClockEnds = t.startsInHours && t.minute == "", t.end == ""
	t.clockCounts = o.TimeOfDay != "" || t.start == "datetime" && !s.isExported() && !s.hasMember("properties")
	if _, ownEpoch := dates.ParseEpoch(s.header(t.end)); ownEpoch || dates.ParseFormat(s.header(t.end)) != "" {
		t.ends.Epoch, t.ends.Format = column.Epoch, column.Format
	}
	t.ends = t.ends.under(s, t.end, t.endClock)
	return nil
}

// readClockColumn finds the column that says AM or PM, and refuses a count of seconds or minutes, in which 130 is not 01:30.
func (t *timeLayout) readClockColumn(s *sample) error {
	t.half = s.find("ampm meridiem", nil)
	if t.startClock == "" {
		return nil
	}
	if next := slices.Index(s.names, cmp.Or(t.second, t.minute, t.startClock)) + 1; t.half == "" && next < len(s.names) && strings.HasPrefix(s.names[next], "column_") &&
		s.share(s.names[next], func(v string) bool { return isOneOf(key(v), "am pm") }) > 0.5 {
		t.half = s.names[next]
	}
	words := wordsOf(s.header(t.startClock))
	if len(words) > 1 && !t.startsInHours && s.share(t.startClock, hasColon) == 0 && !slices.ContainsFunc(words, func(word string) bool { return isOneOf(word, "h hh hr hrs hour hours") }) &&
		isOneOf(words[1], "s sec secs seconds min mins minutes ms milliseconds") {
		return fmt.Errorf("%.80q is a count, and no time of day: write it as hh:mm:ss, or give --time %s to read that column alone", s.header(t.startClock), t.start)
	}
	return nil
}

// under adds what the headers of a date and its time of day say.
func (c timeColumn) under(s *sample, date, clock string) timeColumn {
	c.Column = c.WithHeader(s.header(date))
	if units := s.find(key(date)+"units "+key(date)+"unit timeunits timeunit", nil); date != "" && s.isUnseen(units) && c.Epoch.String() == "" {
		c.units = units
	} else if date != "" && len(s.values(units)) > 0 {
		values := slices.Compact(s.values(units))
		if len(values) == 1 {
			if _, ok := dates.ParseEpoch(values[0]); ok && c.Epoch.String() == "" {
				c.units, c.unit = units, values[0]
			}
			c.Column = c.WithHeader(values[0])
		} else if _, ok := dates.ParseEpoch(values[0]); ok && c.Epoch.String() == "" {
			c.Uncounted = fmt.Errorf("%s differs from row to row; import the rows of each epoch apart", units)
		}
	}
	// A short value that has kept a zero is whole. Otherwise the header says whether there are seconds, or else the values do.
	form, has := strings.ToLower(s.header(clock)), func(test func(string) bool) bool { return s.share(clock, test) > 0 }
	switch c.lacksSeconds = false; {
	case has(func(v string) bool { return len(v) == len("0930") && v[0] == '0' }):
	case strings.Contains(form, "hhmm"):
		if strings.Count(form, "hhmm") == 1 && strings.Contains(form, "hhmmss") {
			c.clockDigits = len("150405")
		}
	case has(hasBareSeconds):
		c.clockDigits = len("150405")
	default:
		c.lacksSeconds = c.clockDigits == 0 && has(allDigits)
	}
	c = c.zonedBy(s.header(date)).zonedBy(s.header(clock))
	for _, header := range []string{s.header(date), s.header(clock)} {
		if said := dates.UnknownIn(header); said != "" && c.zoneName == "" && c.Unzoned == nil {
			c.Unzoned = dates.Question(fmt.Sprintf("does %q in the header %.80q name a time zone? Give the zone, as in --timezone UTC", said, header))
		}
	}
	return c
}

func hasBareSeconds(text string) bool { return len(text) > 4 && allDigits(text) && dates.IsClock(text) }

func isQuestion(err error) bool {
	_, ok := errors.AsType[dates.Question](err)
	return ok
}

// isTime leaves out 930 and the like, which are times of day or measurements.
func isTime(text string) bool {
	_, err := dates.Reader{}.Read(text, "")
	return len(text) > 3 && (err == nil || isQuestion(err))
}

// isDate holds only for what can be nothing else.
func isDate(text string) bool { return len(text) >= 8 && !isPlainNumber(text) && isTime(text) }

func (t *timeLayout) findStart(s *sample) error {
	t.start = s.find(timeNames, func(name string) bool {
		return s.share(name, isTime) > 0 && (!strings.HasSuffix(key(name), "time") || s.share(name, dates.IsClock) < 0.5)
	})
	if t.start != "" {
		return nil
	}
	named := s.filter(func(name string) bool {
		k := key(name)
		return s.share(name, isDate) > 0.5 || (strings.Contains(k, "date") || strings.Contains(k, "timestamp")) && s.share(name, isTime) > 0.5
	})
	year, month := s.find("year", nil), s.find("month", nil)
	switch {
	case year != "" && (month != "" || len(named) == 0):
		t.start = year
	case len(named) == 1:
		t.start = named[0]
	case len(named) > 1:
		return fmt.Errorf("which of %s is the time of a record? Name it with --time", strings.Join(named, ", "))
	default: // its rows will say what is wrong with them
		t.start = cmp.Or(s.find(timeNames, nil), s.first(func(name string) bool {
			_, ok := dates.ParseEpoch(s.header(name))
			return ok
		}))
		if t.start == "" { // such as yr, mo and dy
			t.start = s.find(yearNames, nil)
		}
	}
	if len(s.items) == 0 {
		t.start = cmp.Or(t.start, "datetime")
	}
	if t.start == "" && t.undated == nil {
		return errors.New("no column holds a time: name one with --time, or date every row, as in --undated 1990/2020; " + s.listNames())
	}
	return nil
}

// findParts looks for the month and the day that go with a column of years. A short name such as mm
// counts only among the other parts, and over numbers that suit it, since it may also be for minutes or millimetres.
func (t *timeLayout) findParts(s *sample) error {
	if !isOneOf(key(t.start), yearNames) {
		return nil
	}
	upTo := func(name string, limit float64) bool {
		return s.share(name, func(v string) bool {
			n, err := strconv.ParseFloat(v, 64)
			return err == nil && n >= 0 && n <= limit && n == math.Trunc(n) || limit == 12 && isDate("1 "+v+" 2000")
		}) >= 0.5
	}
	beside := func(limit float64, parts ...string) func(string) bool {
		return func(name string) bool {
			at := slices.Index(s.names, name)
			return upTo(name, limit) && slices.ContainsFunc(s.names[max(at-1, 0):min(at+2, len(s.names))], func(next string) bool { return slices.Contains(parts, next) })
		}
	}
	t.day = s.find(dayNames, nil)
	t.month = cmp.Or(s.find(monthNames, nil), s.find(shortMonthNames, beside(12, t.start, t.day)))
	if t.month != "" {
		t.day = cmp.Or(t.day, s.find(shortDayNames, beside(31, t.start, t.month)))
		return nil
	}
	day := t.day
	if t.day, t.dayOfYear = "", s.find(dayOfYearNames, nil); t.dayOfYear == "" && upTo(day, 366) {
		return fmt.Errorf("%s and %s have no month to go with them: name its column month, or a day of the year doy, or give --time %[1]s for the year alone; %[3]s", t.start, day, s.listNames())
	}
	return nil
}

func (t *timeLayout) findCompanions(s *sample) {
	if t.start == "" {
		return
	}
	holdsClocks := func(name string) bool { return name != t.start && s.share(name, dates.IsClock) > 0.5 }
	clockOf := func(date string) string { return strings.Replace(key(date), "date", "time", 1) }
	zone := dates.ZoneIn(s.header(t.start))
	// Of time_local and time_utc, the one that goes with date_utc is in its zone.
	suits := func(name string) bool {
		own := dates.ZoneIn(s.header(name))
		return holdsClocks(name) && (own == "" || zone == "" || own == zone)
	}
	namedClock := t.startClock != ""
	t.startClock = cmp.Or(t.startClock, s.find(clockOf(t.start)+" "+clockNames, suits), s.first(func(name string) bool {
		return (strings.HasPrefix(key(name), "time") && dates.ZoneIn(name) != "" || isZone(name)) && s.share(name, hasColon) > 0.5 && suits(name)
	}))
	t.end = cmp.Or(t.end, s.find(endNames, func(name string) bool {
		return name != t.start && s.share(name, isTime) > 0.5 && (key(name) != "endtime" || !holdsClocks(name))
	}))
	if t.startClock != "" {
		t.endClock = cmp.Or(t.endClock, s.find("endtime timeend", holdsClocks))
	}
	// Where no time of day is over 24, 9 may be nine o'clock or 00:09, so the whole day stands.
	if over24 := func(v string) bool { return !allDigits(v) || len(v) > 2 || len(v) == 2 && v > "24" }; !namedClock &&
		s.share(t.startClock, over24)+s.share(t.endClock, over24) == 0 {
		t.startClock, t.endClock = "", ""
	}
	if t.startClock == "" {
		t.findHours(s)
	}
	t.startClock = cmp.Or(t.startClock, s.find(clockOf(t.start)+" "+clockNames, func(name string) bool { return name != t.start && s.isUnseen(name) }))
	if t.end == "" {
		t.end = s.find("enddatetime enddate dateend", s.isUnseen)
		t.endUnseen = t.end != ""
	}
}

// findHours looks for a time of day in columns of hours, minutes and seconds.
func (t *timeLayout) findHours(s *sample) {
	below := func(limit int) func(name string) bool {
		return func(name string) bool {
			return name != t.month && s.share(name, func(v string) bool { n, err := strconv.Atoi(v); return err == nil && n >= 0 && n < limit }) > 0.9
		}
	}
	hours := s.find("hour hh", below(25))
	if minutes := s.find(minuteNames, below(60)); hours == "" && minutes != "" {
		hours = s.find("hr", below(25)) // alone, this may be a heart rate or a duration
	}
	if hours != "" {
		t.startClock, t.startsInHours = hours, true
		next := s.names[min(slices.Index(s.names, hours)+1, len(s.names)-1)]
		// A repeated name has gained its column's number, as in YY,mm,dd,hh,mm_5.
		if isOneOf(strings.TrimRight(key(next), "0123456789"), minuteNames) && below(60)(next) {
			t.minute = next
			t.second = s.find("second sec ss", below(61))
		} else {
			t.minute = s.find("minute", below(60))
		}
	}
}

func (t *timeLayout) String() string {
	text := join(" to ", join(" + ", t.start, t.month, t.day, t.dayOfYear, t.startClock, t.minute, t.second), join(" + ", t.end, t.endClock))
	if text != "" {
		zone := "in " + cmp.Or(t.starts.zoneName, "UTC") + " unless a zone is written"
		if t.zone != "" && !t.zoneUnseen && t.starts.zoneName == "" {
			zone = "in the zone of " + t.zone
		}
		text = join(", ", text, t.orderNote, zone)
	}
	if epoch := t.starts.Epoch.String(); epoch != "" {
		text += "; numbers are " + epoch
	}
	if t.undated != nil {
		text = join("; ", text, fmt.Sprintf("undated rows span %v to %v", t.undated.Start, t.undated.End))
	}
	return text
}
