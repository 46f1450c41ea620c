package datafile

import (
	"fmt"

	"golang.org/x/text/encoding/htmlindex"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// Options override what the importer would choose. Errors name them as the
// flags of the import command.
type Options struct {
	// Names of columns or properties.
	ID, Time, TimeOfDay, End, EndTimeOfDay string
	Lon, Lat                               string
	Title, Keywords, Instruments           string
	Text                                   []string

	// PlaceColumn names, for a row with no position, one of the places in the GeoJSON file at Places.
	PlaceColumn, Places string

	// Changed is a column that says when its row was last written, and so is no end.
	Changed string

	IDPrefix string // begins every id

	Zone      string // of times that name none; UTC if empty
	Order     dates.Order
	FirstYear int
	Epoch     string // a when.Unit, or such as "days since 1950-01-01"
	Format    string // of dates, such as DDMMYY
	Undated   string // the time of rows that have none

	Lon360      bool // longitudes over 180 are west of Greenwich
	AssumeWGS84 bool // whatever system the file names

	DecimalMark string // point or comma; if empty, each column shows its own

	Sheet          string // of a workbook; its first visible one if empty
	Encoding       string // of a file without a byte order mark; UTF-8 if empty
	LooseQuotes    bool
	MultilineCells bool // a quoted cell is one even if each of its lines could be a row of text

	// Scanning, if not nil, is called at the start of each pass that looks through a file of some size and loads nothing.
	// Its result is told of the bytes read so far.
	Scanning func(size int64) func(bytes int64)
	// Refused, if not nil, is shown a file that cannot be opened though its rows can be told apart. See AllWishes.
	Refused func(*File) error
}

// noColumn is given for the id, a time of day, an end or tags, to say that no column holds it.
const noColumn = "none"

type namedColumn struct {
	flag string
	name *string
}

func (o *Options) columns() []namedColumn {
	columns := []namedColumn{
		{"id", &o.ID}, {"time", &o.Time}, {"time-of-day", &o.TimeOfDay}, {"end", &o.End}, {"end-time-of-day", &o.EndTimeOfDay},
		{"lon", &o.Lon}, {"lat", &o.Lat}, {"title", &o.Title}, {"keywords", &o.Keywords}, {"instruments", &o.Instruments},
		{"place-column", &o.PlaceColumn},
	}
	for i := range o.Text {
		columns = append(columns, namedColumn{"text", &o.Text[i]})
	}
	return columns
}

// Check returns an error for an option that fits no file.
func (o *Options) Check() error {
	if o.DecimalMark != "" && o.DecimalMark != markPoint && o.DecimalMark != markComma {
		return fmt.Errorf("--decimal-mark: %q is neither point nor comma", o.DecimalMark)
	}
	_, _, err := o.timeColumn()
	if _, unknown := htmlindex.Get(o.Encoding); err == nil && unknown != nil && o.Encoding != "" {
		return fmt.Errorf("--encoding: %q is not an encoding such as windows-1252, shift_jis or utf-16le", o.Encoding)
	}
	return err
}

// timeColumn returns what the options say about every column of times, and the time of rows that have none.
func (o *Options) timeColumn() (c dates.Column, undated *record.Span, err error) {
	c.FirstYear, c.YearLast = o.FirstYear, o.Order != dates.Unknown
	c.Order = func() dates.Order { return o.Order }
	if o.FirstYear < 0 || o.FirstYear > 9900 {
		return c, nil, fmt.Errorf("--first-year: %d is not a year from 1 to 9900", o.FirstYear)
	}
	if o.Zone != "" {
		if c.Zone, err = dates.Zone(o.Zone); err != nil {
			return c, nil, fmt.Errorf("--timezone: %w", err)
		}
	}
	if o.Undated != "" {
		span, err := c.Read(o.Undated, "")
		if err != nil {
			return c, nil, fmt.Errorf("--undated: %w", err)
		}
		undated = &span
	}
	if c.Format = dates.ParseFormat(o.Format); c.Format == "" && o.Format != "" {
		return c, nil, fmt.Errorf("--date-format: %q is not a pattern such as YYYYMMDD, DD/MM/YY or YYYYMMDDhhmm", o.Format)
	}
	var ok bool
	if unit := dates.Unit(o.Epoch); unit.Valid() {
		c.Unit, c.Epoch = unit, unit.Epoch()
	} else if c.Epoch, ok = dates.ParseEpoch(o.Epoch); !ok && o.Epoch != "" {
		return c, nil, fmt.Errorf(`--epoch: %q is not s, ms, us, ns, excel, or such as "days since 1950-01-01"`, o.Epoch)
	}
	return c, undated, nil
}
