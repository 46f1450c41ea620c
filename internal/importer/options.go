package importer

import (
	"fmt"

	"tidewater/internal/record"
	"tidewater/internal/when"
)

// Options override what the importer would choose. Errors name them as the
// flags of the import command.
type Options struct {
	// Names of columns or properties.
	ID, Time, TimeOfDay, End, EndTimeOfDay string
	Lon, Lat                               string
	Title, Keywords, Instruments           string
	Text                                   []string

	IDPrefix string // begins every id

	Zone      string // of times that name none; UTC if empty
	Order     when.Order
	FirstYear int
	Epoch     string // a when.Unit
	Undated   string // the time of rows that have none

	Encoding    string // of a file without a byte order mark; UTF-8 if empty
	LooseQuotes bool
}

type namedColumn struct {
	flag string
	name *string
}

func (o *Options) columns() []namedColumn {
	columns := []namedColumn{
		{"id", &o.ID}, {"time", &o.Time}, {"time-of-day", &o.TimeOfDay}, {"end", &o.End}, {"end-time-of-day", &o.EndTimeOfDay},
		{"lon", &o.Lon}, {"lat", &o.Lat}, {"title", &o.Title}, {"keywords", &o.Keywords}, {"instruments", &o.Instruments},
	}
	for i := range o.Text {
		columns = append(columns, namedColumn{"text", &o.Text[i]})
	}
	return columns
}

func (o *Options) timeReader() (r when.Reader, undated *record.Span, err error) {
	r = when.Reader{FirstYear: o.FirstYear, Order: func() when.Order { return o.Order }}
	if o.FirstYear < 0 || o.FirstYear > 9900 {
		return r, nil, fmt.Errorf("--first-year: %d is not a year from 1 to 9900", o.FirstYear)
	}
	if o.Zone != "" {
		if r.Zone, err = when.Zone(o.Zone); err != nil {
			return r, nil, fmt.Errorf("--timezone: %w", err)
		}
	}
	if o.Undated != "" {
		span, err := r.ReadCatalogued(o.Undated, "")
		if err != nil {
			return r, nil, fmt.Errorf("--undated: %w", err)
		}
		undated = &span
	}
	if r.Unit = when.Unit(o.Epoch); r.Unit != "" && !r.Unit.Valid() {
		return r, nil, fmt.Errorf("--epoch: %q is not one of s, ms, us, ns and excel", o.Epoch)
	}
	return r, undated, nil
}
