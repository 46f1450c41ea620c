// Package exporter saves every match of a search as GeoJSON, NDJSON, CSV or GeoParquet.
package exporter

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/record"
	"tidewater/internal/node/client"
	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/vfs"
)

// Result holds all the matches on disk. Nothing is written out until the last
// page is in, so an export that fails leaves no file that looks whole.
type Result struct {
	Records int
	// Partial is set if any page was, and Missing lists the archives that any page lacked.
	Partial bool
	Missing []coverage.Missing

	spool *os.File // one Feature a line
}

// Searcher gives the pages of a search, as client.Client does.
type Searcher interface {
	Search(context.Context, client.Search) (*client.Page, error)
}

// Fetch pages through a search, and reports the number of records so far after each page.
func Fetch(ctx context.Context, node Searcher, search client.Search, progress func(records int)) (*Result, error) {
	spool, err := vfs.ScratchFile()
	if err != nil {
		return nil, err
	}
	r := &Result{spool: spool}
	if err := r.fetch(ctx, node, search, progress); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Close releases the records.
func (r *Result) Close() error { return r.spool.Close() }

func (r *Result) fetch(ctx context.Context, node Searcher, search client.Search, progress func(int)) error {
	pages := newPager(node, search)
	page, err := pages.fetch(ctx)
	if err != nil {
		return err
	}
	ranked := rankingFor(search.Q, search.Stem, page.Next)
	if ranked != nil {
		pages.search.SortBy = ""
		page, err = pages.fetch(ctx)
	}
	for ; err == nil; page, err = pages.fetch(ctx) {
		if err = r.keep(page, ranked); err != nil || page.Next == "" {
			break
		}
		pages.search.Cursor = page.Next
		progress(r.Records)
	}
	if err != nil || ranked == nil {
		return err
	}
	sorted, err := ranked.sort(r.spool)
	if err == nil {
		err, r.spool = r.spool.Close(), sorted
	}
	return err
}

// keep adds a page to the spool, and to the ranking unless that is nil.
func (r *Result) keep(page *client.Page, ranked *ranking) error {
	lines := make([]byte, 0, len(page.JSON))
	for _, feature := range page.Features {
		feature = pretty.UglyInPlace(feature)
		if lines = append(append(lines, feature...), '\n'); ranked != nil {
			if err := ranked.add(feature); err != nil {
				return err
			}
		}
	}
	r.Records += len(page.Features)
	r.Partial = r.Partial || page.Coverage.Status != coverage.Complete
	r.Missing = append(r.Missing, without(page.Coverage.Missing, r.Missing)...)
	_, err := r.spool.Write(lines)
	return err
}

// ListMissing names each archive and its reason, to end a message with.
func ListMissing(missing []coverage.Missing) (text string) {
	for _, m := range missing {
		text += fmt.Sprintf("; missing: %s (%s)", m.Archive, m.Reason)
	}
	return text
}

// each calls visit with every Feature, in the order of the search.
func (r *Result) each(visit func(feature string) error) error {
	if _, err := r.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	lines := bufio.NewReaderSize(r.spool, 1<<16)
	for range r.Records {
		line, err := lines.ReadString('\n')
		if err != nil {
			return err
		}
		if err := visit(line[:len(line)-1]); err != nil {
			return err
		}
	}
	return nil
}

// coverage says, in JSON, whether the export is whole.
func (r *Result) coverage() string {
	status := coverage.Complete
	if r.Partial {
		status = coverage.Partial
	}
	text, _ := json.Marshal(map[string]any{"status": status, "missing": append([]coverage.Missing{}, r.Missing...)}) // these types always encode
	return string(text)
}

// WriteGeoJSON writes a FeatureCollection, whose coverage member says whether it is whole.
func (r *Result) WriteGeoJSON(w io.Writer) error {
	out, separator := bufio.NewWriterSize(w, 1<<16), "\n"
	fmt.Fprintf(out, `{"type":"FeatureCollection","coverage":%s,"features":[`, r.coverage())
	err := r.each(func(feature string) error {
		_, err := fmt.Fprint(out, separator, unmistakable(feature))
		separator = ",\n"
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprint(out, "\n]}\n")
	return out.Flush()
}

// WriteNDJSON writes one Feature a line.
func (r *Result) WriteNDJSON(w io.Writer) error {
	out := bufio.NewWriterSize(w, 1<<16)
	err := r.each(func(feature string) error {
		_, err := fmt.Fprintln(out, unmistakable(feature))
		return err
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// unmistakable returns a Feature without the spelling that makes GDAL take a file for TopoJSON,
// and with spreadsheet.StoredDatetime in its first link if it needs that.
func unmistakable(feature string) string {
	if datetime := outsideSpan(feature); datetime.Exists() {
		if self := gjson.Get(feature, "links.0"); self.Get("rel").Str == "self" {
			feature = fmt.Sprintf("%s{%q:%s,%s", feature[:self.Index], spreadsheet.StoredDatetime, datetime.Raw, feature[self.Index+1:])
		}
	}
	return strings.ReplaceAll(feature, `"type":"Topology"`, `"type":"\u0054opology"`)
}

// outsideSpan returns a Feature's datetime if it lies outside the Feature's span, and otherwise nothing.
func outsideSpan(feature string) gjson.Result {
	if !strings.Contains(feature, "end_datetime") && !strings.Contains(feature, `\u00`) { // a name may be escaped
		return gjson.Result{}
	}
	properties := gjson.Get(feature, "properties")
	timeOf := func(name string) (record.Time, error) { return record.ParseTime(properties.Get(name).Str) }
	instant, errInstant := timeOf("datetime")
	start, errStart := timeOf("start_datetime")
	end, errEnd := timeOf("end_datetime")
	if errors.Join(errInstant, errStart, errEnd) != nil || start <= instant && instant <= end {
		return gjson.Result{}
	}
	return properties.Get("datetime")
}
