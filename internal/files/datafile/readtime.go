package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/dates"
	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/record"
)

var stacTimeNames = [...]string{"datetime", "start_datetime", "end_datetime"}

// endless is how PostgreSQL writes an end that never comes.
const endless = "infinity"

// rowTimes is the time of one row.
type rowTimes struct {
	values  [3]string // of stacTimeNames
	stand   bool      // they are the row's own columns of those names
	undated bool
}

// stacTimes returns the values of stacTimeNames, if they are valid.
func stacTimes(columns fields) (values [3]string, parsed [3]record.Time) {
	for i, name := range stacTimeNames {
		f := columns.get(name)
		if f.text == "" && (f.json == "" || f.json == "null") {
			continue
		}
		t, err := record.ParseTime(f.text)
		if err != nil {
			return [3]string{}, parsed
		}
		// The node refuses a leap second, which many clients cannot read.
		if values[i], parsed[i] = f.text, t; f.json == "" || f.text[17:19] == "60" {
			values[i] = t.String()
		}
	}
	return values, parsed
}

func (t *timeLayout) read(columns fields) (rowTimes, error) {
	name := t.start
	if t.stac {
		values, parsed := stacTimes(columns)
		span, instant := record.Span{Start: parsed[1], End: parsed[2]}, record.Span{Start: parsed[0], End: parsed[0]}
		switch hasSpan := values[1] != "" && values[2] != ""; {
		case hasSpan && span.Start > span.End:
			return rowTimes{}, errors.New("start_datetime is after end_datetime")
		case hasSpan && values[0] != "" && contradicts(columns, instant, span) && !t.wasExported(columns):
			if !t.instantNamed {
				return rowTimes{}, conflict(columns, span)
			}
		case hasSpan || values[0] != "" && (!t.clockCounts || columns.value(t.startClock) == ""):
			return rowTimes{values: values, stand: true}, t.checkStandIns(columns, name)
		}
		if slices.Contains(stacTimeNames[:], name) && columns.value(name) == "" && columns.value("datetime") != "" {
			name = "datetime"
		}
	}
	if date := columns.value(name); date == "" || dates.Undated(date) {
		return t.orUndated(fmt.Errorf("%s is missing", cmp.Or(name, "the time")))
	}
	span, err := t.readSpan(columns, name)
	if errors.Is(err, dates.ErrPlaceholder) {
		return t.orUndated(err)
	} else if err = cmp.Or(t.checkStandIns(columns, name), err); err != nil {
		return rowTimes{}, err
	}
	if text := columns.value("datetime"); t.stac && name == "start_datetime" && text != "" {
		if instant, err := t.starts.Read(text, ""); err != nil {
			return rowTimes{}, fmt.Errorf("datetime: %w", err)
		} else if contradicts(columns, instant, span) {
			return rowTimes{}, conflict(columns, span)
		}
	}
	times := rowTimes{values: [3]string{span.Start.String()}}
	if span.End > span.Start {
		times.values[1], times.values[2] = times.values[0], span.End.String()
	}
	return times, nil
}

// wasExported holds for a row of an exported table whose datetime lay outside its span already, and has not been edited.
func (t *timeLayout) wasExported(columns fields) bool {
	return t.exported && columns.value(spreadsheet.StoredDatetime) == columns.value("datetime")
}

// endsAsADay holds for a span that ends a microsecond before a whole second, as those do that an import makes of days.
func endsAsADay(span record.Span) bool { return (span.End+1)%1e6 == 0 }

// contradicts reports whether a row would show one time and be found by another.
// In JSON an hour is let pass, since satellites' catalogues often stamp a scene just outside its span.
func contradicts(columns fields, instant, span record.Span) bool {
	const hour = 3600e6
	if columns.get("datetime").json != "" && !endsAsADay(span) {
		span.Start, span.End = span.Start-hour, span.End+hour
	}
	return !span.Overlaps(instant)
}

func conflict(columns fields, span record.Span) error {
	return fmt.Errorf("datetime, %.60s, conflicts with start_datetime and end_datetime, %v to %v; change all three, or give --time datetime",
		columns.value("datetime"), span.Start, span.End)
}

func (t *timeLayout) orUndated(cause error) (rowTimes, error) {
	if t.undated == nil {
		return rowTimes{}, fmt.Errorf("%w; --undated gives such rows a time, as in --undated 1990/2020", cause)
	}
	return rowTimes{values: [3]string{"", t.undated.Start.String(), t.undated.End.String()}, undated: true}, nil
}

func (t *timeLayout) readSpan(columns fields, name string) (span record.Span, err error) {
	start := columns.value(name)
	readDate := func(c dates.Column, clock string) (record.Span, error) {
		if day := columns.value(t.dayAndMonth); hasDigit(day) {
			return c.Read(withYear(day, start), clock)
		}
		if t.inParts {
			return c.ReadParts(dates.Parts{
				Year: columns.value(name), Month: columns.value(t.month), Day: columns.value(t.day), DayOfYear: columns.value(t.dayOfYear),
			}, clock)
		}
		return c.Read(start, clock)
	}
	if unit := columns.value(t.starts.units); unit != "" && unit != t.starts.unit {
		if _, isEpoch := dates.ParseEpoch(unit); isEpoch || t.starts.unit != "" {
			return span, fmt.Errorf("%s differs from row to row; import the rows of each epoch apart", t.starts.units)
		}
	}
	if err := cmp.Or(t.starts.checkSeconds(columns, t.startClock), t.ends.checkSeconds(columns, t.endClock)); err != nil {
		return span, err
	}
	starts := t.zoned(&t.starts, columns)
	readDay := func() (record.Span, error) { return readDate(starts, "") }
	clock, err := t.starts.bareClock(starts, t.startClock, columns.value(t.startClock), columns.value(name), readDay)
	if err != nil {
		return span, err
	}
	if clock = t.starts.withZeros(clock); t.clockMayBeWords && !hasDigit(clock) {
		clock = ""
	}
	if t.startsInHours && clock != "" {
		second, fraction, _ := strings.Cut(withoutPoint(columns.value(t.second)), ".")
		clock = join(".", fmt.Sprintf("%s:%02s:%02s", withoutPoint(clock), withoutPoint(columns.value(t.minute)), second), fraction)
	}
	start, clock = t.starts.withHalf(columns, start, clock)
	if span, err = readDate(starts, clock); err != nil {
		return span, fmt.Errorf("%s: %w", name, err)
	}
	date := columns.value(t.end)
	if date != "" {
		readDay = func() (record.Span, error) { return t.zoned(&t.ends, columns).Read(date, "") }
	}
	if clock, err = t.ends.bareClock(starts, t.endClock, columns.value(t.endClock), date, readDay); err != nil {
		return span, err
	}
	var end record.Span
	switch date, clock = t.ends.withHalf(columns, date, t.ends.withZeros(clock)); {
	case date == endless:
		end.End = record.MaxTime
	case date != "" && t.endMonth != "":
		end, err = t.zoned(&t.ends, columns).ReadParts(dates.Parts{Year: date, Month: columns.value(t.endMonth), Day: columns.value(t.endDay)}, clock)
	case date != "":
		end, err = t.zoned(&t.ends, columns).Read(date, clock)
	case clock != "":
		ends := t.zoned(&t.ends, columns)
		// A watch may pass midnight. If it would then last 12 hours, its end may as well be a slip, or lack its PM.
		if end, err = readDate(ends, clock); err == nil && span.Start-end.End > MicrosPerDay/2 {
			end, err = ends.NextDay(end.End, clock)
		}
	default:
		return span, nil
	}
	if errors.Is(err, dates.ErrPlaceholder) { // as if the end were blank
		return span, nil
	} else if err != nil {
		return span, fmt.Errorf("%s: %w", join(" + ", t.end, t.endClock), err)
	}
	if span.End = end.End; span.End < span.Start {
		return span, fmt.Errorf("the end, %v, is before the start, %v", span.End, span.Start)
	}
	return span, nil
}
