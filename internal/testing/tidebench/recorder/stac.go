package recorder

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"tidewater/internal/testing/tidebench/history"
)

// feature is a record as the API takes and returns it.
type feature struct {
	Type       string `json:"type"`
	ID         string `json:"id"`
	Collection string `json:"collection,omitzero"`
	Geometry   *point `json:"geometry"`
	Properties struct {
		Instant     time.Time `json:"datetime,omitzero"`
		Start       time.Time `json:"start_datetime,omitzero"`
		End         time.Time `json:"end_datetime,omitzero"`
		Title       string    `json:"title"`
		Instruments []string  `json:"instruments"`
		Keywords    []string  `json:"keywords"`
		Visibility  string    `json:"tidewater:visibility,omitzero"`
		Embargo     time.Time `json:"tidewater:embargo_until,omitzero"`
	} `json:"properties"`
}

type point struct {
	Type        string    `json:"type"`
	Coordinates []float64 `json:"coordinates"`
}

// page is the reply to a search.
type page struct {
	Features      []feature
	NumberMatched *int
	Coverage      *history.Coverage
	Links         []struct {
		Rel  string
		Body json.RawMessage
	}
}

func utc(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

func encodeRecord(record history.Record, keyword string) []byte {
	f := feature{Type: "Feature", ID: record.ID}
	if record.Point != nil {
		f.Geometry = &point{"Point", record.Point}
	}
	p := &f.Properties
	p.Title, p.Instruments, p.Keywords = record.Title, []string{record.Instrument}, []string{keyword}
	if p.Visibility = record.Visibility; record.Embargo != 0 {
		p.Embargo = utc(record.Embargo)
	}
	if record.Start == record.End {
		p.Instant = utc(record.Start)
	} else {
		p.Start, p.End = utc(record.Start), utc(record.End)
	}
	line, _ := json.Marshal(f) // plain data always encodes
	return append(line, '\n')
}

func (r *recorder) item(f feature) history.Item {
	p := f.Properties
	record := history.Record{ID: f.ID, Title: p.Title, Instrument: strings.Join(p.Instruments, ","),
		Start: cmp.Or(p.Start, p.Instant).Unix(), End: cmp.Or(p.End, p.Instant).Unix()}
	if record.Visibility = p.Visibility; !p.Embargo.IsZero() {
		record.Embargo = p.Embargo.Unix()
	}
	if f.Geometry != nil {
		record.Point = f.Geometry.Coordinates
	}
	return history.Item{Archive: slices.Index(r.archives, f.Collection), ID: f.ID, Digest: record.Digest()}
}

func (r *recorder) encodeSearch(q history.Query, options history.Options) []byte {
	body := struct {
		history.Options
		Text        string         `json:"q,omitzero"`
		Box         []float64      `json:"bbox,omitzero"`
		Within      map[string]any `json:"within,omitzero"`
		Datetime    string         `json:"datetime,omitzero"`
		Instruments []string       `json:"instruments,omitzero"`
		Keywords    []string       `json:"keywords"`
		Collections []string       `json:"collections,omitzero"`
		IDs         []string       `json:"ids,omitzero"`
	}{Options: options, Text: freeText(q), Box: q.Box, Keywords: []string{r.mark}, IDs: q.IDs}
	if b := q.Box; q.Within {
		ring := [][2]float64{{b[0], b[1]}, {b[2], b[1]}, {b[2], b[3]}, {b[0], b[3]}, {b[0], b[1]}}
		body.Box, body.Within = nil, map[string]any{"type": "Polygon", "coordinates": []any{ring}}
	}
	if q.From != 0 || q.To != 0 {
		body.Datetime = intervalEnd(q.From) + "/" + intervalEnd(q.To)
	}
	if q.Tag != "" {
		body.Instruments = []string{q.Tag}
	}
	for _, archive := range q.Archives {
		body.Collections = append(body.Collections, r.archives[archive])
	}
	encoded, _ := json.Marshal(body) // plain data always encodes
	return encoded
}

func intervalEnd(seconds int64) string {
	if seconds == 0 {
		return ".."
	}
	return utc(seconds).Format(time.RFC3339)
}

func freeText(q history.Query) string {
	var parts []string
	if q.Phrases != nil {
		parts = append(parts, `("`+strings.Join(q.Phrases, `" OR "`)+`")`)
	}
	if q.Prefix != "" {
		parts = append(parts, q.Prefix+"*")
	}
	if q.Not != "" {
		parts = append(parts, "NOT "+q.Not)
	}
	return strings.Join(parts, " AND ")
}
