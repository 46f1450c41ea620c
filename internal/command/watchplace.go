package command

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
)

// watchPlace is how far watch has come. Its file has the cursor, and then a line of JSON if any record is unconfirmed.
type watchPlace struct {
	cursor string
	// unconfirmed names the records beyond the cursor that may have been delivered. If one of them goes before the next try,
	// /changes need not say so, since it does not know that its reader has had it.
	unconfirmed []schema.Deleted
}

func loadWatchPlace(path string) (p watchPlace, err error) {
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	cursor, rest, _ := bytes.Cut(bytes.TrimSpace(saved), []byte("\n"))
	if p.cursor = string(bytes.TrimSpace(cursor)); len(rest) > 0 && json.Unmarshal(rest, &p.unconfirmed) != nil {
		return p, fmt.Errorf("%s is not a file that watch wrote for --state", path)
	}
	return p, nil
}

func (p watchPlace) write(file io.Writer) error {
	if _, err := fmt.Fprintln(file, p.cursor); err != nil || len(p.unconfirmed) == 0 {
		return err
	}
	return json.NewEncoder(file).Encode(p.unconfirmed)
}

// offering returns the place to keep while a page is being delivered.
func (p watchPlace) offering(page *client.Changes) watchPlace {
	known := map[schema.Deleted]bool{}
	for _, r := range p.unconfirmed {
		known[r] = true
	}
	return watchPlace{p.cursor, slices.Concat(p.unconfirmed, slices.DeleteFunc(writtenIn(page), func(r schema.Deleted) bool { return known[r] }))}
}

// past returns the place after a page has been delivered.
func (p watchPlace) past(page *client.Changes) watchPlace {
	named := map[schema.Deleted]bool{}
	for _, r := range slices.Concat(page.Deleted, writtenIn(page)) {
		named[r] = true
	}
	return watchPlace{page.Next, slices.DeleteFunc(slices.Clone(p.unconfirmed), func(r schema.Deleted) bool { return named[r] })}
}

// gone returns unconfirmed records that have not come again, though the last page covered their archives. They no longer match.
func (p watchPlace) gone(last *coverage.Report) (gone []schema.Deleted) {
	for _, r := range p.unconfirmed {
		missing := slices.ContainsFunc(last.Missing, func(m coverage.Missing) bool { return m.Archive == r.Collection })
		if !missing && !last.RosterInDoubt && len(gone) < query.MaxLimit {
			gone = append(gone, r)
		}
	}
	return gone
}

// skipping returns the place without what is unconfirmed in some archives, since that may not come again though it matches.
func (p watchPlace) skipping(archives []string) watchPlace {
	return watchPlace{p.cursor, slices.DeleteFunc(slices.Clone(p.unconfirmed), func(r schema.Deleted) bool { return slices.Contains(archives, r.Collection) })}
}

func writtenIn(page *client.Changes) (records []schema.Deleted) {
	for _, f := range page.Features {
		records = append(records, schema.Deleted{Collection: gjson.GetBytes(f, "collection").Str, ID: gjson.GetBytes(f, "id").Str})
	}
	return records
}
