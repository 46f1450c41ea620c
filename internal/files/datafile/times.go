package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// timeLayout says which columns give a record's time, and how to read them.
type timeLayout struct {
	start, startClock string
	month, day        string // with start as the year
	dayOfYear         string
	dayAndMonth       string // such as 3-Apr
	endMonth, endDay  string // with end as the year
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
	exported     bool // the table is one that export wrote
	inParts      bool // start is a column of years
	// endUnseen and zoneUnseen are set for a column that is blank in the first rows. The first is also set for an end that only its values showed, and keeps it out of ids.
	endUnseen, zoneUnseen bool
	// clockMayBeWords lets a word such as "unknown" in startClock stand for the whole day.
	clockMayBeWords bool
	// starts and ends read the two dates. Each may get its zone from the zone column.
	starts, ends timeColumn
	// forIDs reads times for the hash of a row, by the flags and the order of day and month alone.
	forIDs  dates.Reader
	undated *record.Span

	id        string // the column of ids, which says nothing of the time unless its name does
	orderNote string
}

func (t *timeLayout) columns() []string {
	return []string{t.start, t.startClock, t.month, t.day, t.end, t.endClock, t.zone}
}

// timeColumn is how a date and its time of day are read.
type timeColumn struct {
	dates.Column
	clockDigits  int    // in a time of day such as 93015, whose leading zeros may be lost
	bareHours    bool   // 14 is 14:00, since the other times of day have colons
	lacksSeconds bool   // by the first rows alone, in which 130 was therefore taken for 01:30
	zoneName     string // if a flag or the header gives it
	half         string // the column that says AM or PM
	amMayBeCode  bool   // it has no PM in the first rows, so AM may be a country or a state
	flagged      bool   // --timezone is given
	standIns     standInPolicy
	// clockFlag is the flag for the column of times of day, and clockNamed is set if it is given.
	clockFlag  string
	clockNamed bool
	// unit is what the column named units says in the first rows, if it gives the epoch or may give one later.
	units, unit string
}

// choose looks for a time of day and an end only if no flag names the time.
func (t *timeLayout) choose(s *sample, o *Options, id string, survey func() *dates.Evidence) error {
	column, undated, err := o.timeColumn()
	if err != nil {
		return err
	}
	*t = timeLayout{id: id, start: o.Time, startClock: o.TimeOfDay, end: o.End, endClock: o.EndTimeOfDay, undated: undated, exported: s.isExported()}
	if t.start == "" {
		if err := t.findStart(s); err != nil {
			return err
		}
		if err := t.findParts(s); err != nil {
			return err
		}
		t.findCompanions(s)
		if err := t.checkUnread(s); err != nil {
			return err
		}
	}
	for _, name := range []*string{&t.startClock, &t.end, &t.endClock} {
		if *name == noColumn && !slices.Contains(s.names, noColumn) {
			*name = ""
		}
	}
	if o.Time == "" {
		if err := t.findUnused(s, o); err != nil {
			return err
		}
	}
	t.inParts = isOneOf(key(t.start), yearNames)
	if t.inParts && t.startsInHours && t.day+t.dayOfYear == "" { // such as the means of a month, by the hour
		t.startClock, t.minute, t.second = "", "", ""
	}
	t.instantNamed = o.Time == "datetime"
	t.stac = (o.Time == "" || t.instantNamed) && (t.end == "" && (t.endClock == "" || t.startClock != "") || t.end == "end_datetime") && !slices.Contains(stacTimeNames[:], o.TimeOfDay)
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
	var unzoned error
	if o.Zone == "" && t.zone == "" && !t.exported {
		t.zone, unzoned = t.findUnusedZone(s)
		t.zoneUnseen = false
	}
	t.zoneInHours = countsHours(t.zone)
	if err := t.checkCount(s); err != nil {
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
	t.starts = timeColumn{Column: column, zoneName: o.Zone, flagged: o.Zone != ""}.under(s, t.start, t.start, t.startClock)
	if t.starts.zoneName == "" && t.starts.Unzoned == nil && (t.zone == "" || t.zoneUnseen) {
		t.starts.Unzoned = unzoned
		t.starts = t.starts.zonedBy(s.notes.zone())
		if t.starts.zoneName == "" && t.starts.Unzoned == nil {
			t.starts = t.starts.zonedByMention(s.notes)
		}
		if t.starts.zoneName == "" && t.starts.Unzoned == nil {
			t.starts.Unzoned = askAboutPlace(t.start, t.startClock)
		}
	}
	if t.starts.Uncounted == nil && t.starts.Format == "" && !t.inParts {
		t.starts.Epoch = t.starts.WithHeader(s.notes.epoch()).Epoch
	}
	t.ends, t.starts.Starts = t.starts, true
	t.starts.bareHours = t.starts.bareHours && !t.startsInHours
	t.starts.ClockInHours, t.ends.ClockEnds = t.startsInHours && t.minute == "", t.end == ""
	t.clockCounts = o.TimeOfDay != "" || t.start == "datetime" && !s.isExported() && !s.hasMember("properties")
	if _, ownEpoch := dates.ParseEpoch(s.header(t.end)); ownEpoch || dates.ParseFormat(s.header(t.end)) != "" {
		t.ends.Epoch, t.ends.Format = column.Epoch, column.Format
	}
	t.ends = t.ends.under(s, t.start, t.end, t.endClock)
	t.starts.standIns, t.starts.clockFlag, t.starts.clockNamed = t.standInPolicyOf(s, t.start, o.Time != ""), "--time-of-day", o.TimeOfDay != ""
	t.ends.standIns, t.ends.clockFlag, t.ends.clockNamed = t.standInPolicyOf(s, t.end, o.End != ""), "--end-time-of-day", o.EndTimeOfDay != ""
	return t.findHalves(s, o)
}

// isCount holds for a header such as "time (s)".
func isCount(header string) bool {
	words := wordsOf(header)
	return len(words) > 1 && !hasWord(header, "h hh hr hrs hour hours") &&
		isOneOf(words[min(max(slices.Index(words, "time"), 0)+1, len(words)-1)], "s sec secs seconds min mins minutes ms milliseconds")
}

// checkCount refuses a count of seconds or minutes, in which 130 is not 01:30.
func (t *timeLayout) checkCount(s *sample) error {
	if !t.startsInHours && s.share(t.startClock, hasColon) == 0 && isCount(s.header(t.startClock)) {
		return fmt.Errorf("%.80q is a count, and no time of day: write it as hh:mm:ss, or give --time %s to read that column alone", s.header(t.startClock), t.start)
	}
	return nil
}

// under adds what the headers of a date and its time of day say. An end with no date has that of the start.
func (c timeColumn) under(s *sample, start, date, clock string) timeColumn {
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
	c.readForm(s, cmp.Or(date, start), clock)
	c = c.zonedBy(s.header(date)).zonedBy(s.header(clock))
	for _, header := range []string{s.header(date), s.header(clock)} {
		if said := dates.UnknownIn(header); said != "" && !isOneOf(strings.ToLower(said), endWords) && c.zoneName == "" && c.Unzoned == nil {
			c.Unzoned = dates.Question(fmt.Sprintf("does %q in the header %.80q name a time zone? Give the zone, as in --timezone UTC", said, header))
		}
	}
	return c
}

func isQuestion(err error) bool {
	_, ok := errors.AsType[dates.Question](err)
	return ok
}

func (t *timeLayout) String() string {
	text := join(" to ", join(" + ", t.start, t.month, t.day, t.dayOfYear, t.dayAndMonth, t.startClock, t.minute, t.second, t.starts.half),
		join(" + ", t.end, t.endMonth, t.endDay, t.endClock, t.ends.half))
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
