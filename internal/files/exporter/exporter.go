// Package exporter saves every match of a search as GeoJSON, NDJSON, CSV or GeoParquet.
package exporter

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
)

// Result holds all the matches on disk. Nothing is written out until the last
// page is in, so an export that fails leaves no file that looks whole.
type Result struct {
	Records int
	// Partial is set if any page was, and Missing lists the archives that any page lacked.
	Partial bool
	Missing []coverage.Missing
	// Unchecked lists the archives whose release, or the node's, cannot tell what changed between pages.
	Unchecked []string

	plan   *plan
	mark   mark           // the last that an earlier run left
	counts map[string]int // by archive
	asOf   time.Time      // the earliest of any page
	spool  spool
	frames []place          // by lane and in the order of the search, once all are in
	left   map[name]stretch // those that have more pages
}

// place is where a page is in the spool, and the name of its stretch.
type place struct {
	name
	at int64
}

func newResult(file *os.File) *Result {
	return &Result{spool: spool{file: file}, counts: map[string]int{}, left: map[name]stretch{}}
}

// Close releases the records.
func (r *Result) Close() error { return r.spool.file.Close() }

// FirstMembers returns the Members of the Job that fetched the first page.
func (r *Result) FirstMembers() []string { return r.plan.Members }

// count takes in the note of a frame that is in the spool.
func (r *Result) count(n *note, at int64) {
	if n.Mark.Size > 0 {
		r.mark = n.Mark
		return
	}
	if n.Plan != nil {
		r.plan = n.Plan
	}
	r.frames = append(r.frames, place{n.Of, at})
	delete(r.left, n.Of)
	for _, s := range n.Rest {
		r.left[s.name] = s
	}
	for archive, records := range n.Counts {
		r.counts[strings.Clone(archive)] += records
		r.Records += records
	}
	r.Partial, r.Missing = r.Partial || n.Partial, append(r.Missing, without(n.Missing, r.Missing)...)
	if r.asOf.IsZero() || n.AsOf.Before(r.asOf) {
		r.asOf = n.AsOf
	}
}

// replay takes in the frames that an earlier run left in the spool, and cuts it off at the first that is damaged.
func (r *Result) replay() (err error) {
	if r.spool.size, err = r.spool.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	var f frame
	for at := int64(0); at < r.spool.size; at += int64(len(f.whole)) {
		var n note
		if err = r.spool.read(&f, at); errors.Is(err, errDamagedSpool) {
			r.spool.size = at
			return r.spool.file.Truncate(at)
		}
		if err = cmp.Or(err, json.Unmarshal(f.note, &n)); err != nil {
			return err
		}
		r.count(&n, at)
	}
	return nil
}

// ListMissing names each archive and its reason, to end a message with.
func ListMissing(missing []coverage.Missing) (text string) {
	for _, m := range missing {
		text += fmt.Sprintf("; missing: %s (%s)", m.Archive, m.Reason)
	}
	return text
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
		_, _ = out.WriteString(separator) // the next write has the error
		_, err := out.WriteString(unmistakable(feature))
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
		_, _ = out.WriteString(unmistakable(feature)) // the next write has the error
		return out.WriteByte('\n')
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// unmistakable returns a Feature without the spelling that makes GDAL take a file for TopoJSON,
// and with spreadsheet.StoredDatetime in its first link if it needs that.
func unmistakable(feature string) string {
	if datetime := record.OutsideSpan(feature); datetime.Exists() {
		if self := gjson.Get(feature, "links.0"); self.Get("rel").Str == "self" && !self.Get(gjson.Escape(spreadsheet.StoredDatetime)).Exists() {
			feature = fmt.Sprintf("%s{%q:%s,%s", feature[:self.Index], spreadsheet.StoredDatetime, datetime.Raw, feature[self.Index+1:])
		}
	}
	if !strings.Contains(feature, "Topology") { // a rare first byte is far quicker to look for
		return feature
	}
	return strings.ReplaceAll(feature, `"type":"Topology"`, `"type":"\u0054opology"`)
}
