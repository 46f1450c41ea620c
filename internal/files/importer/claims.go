package importer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidwall/gjson"
)

// envelope is a collection in JSON without its records, and the number of those.
type envelope struct {
	json    string
	records int
}

// The members by which servers say that a collection is not all that matched.
var (
	totalPaths = []string{"numberMatched", "totalFeatures", "context.matched", "total", "totalResults", "properties.totalResults", "count"}
	// Each of these holds the way to another page, or true.
	nextPaths = []string{
		`links.#(rel=="next").rel`, "links.next", "_links.next", "next", "nextLink", `\@odata\.nextLink`, "nextPageToken", "pagination.next",
		"exceededTransferLimit", "properties.exceededTransferLimit", "hasMore", "has_more", "truncated", "partial",
	}
	previousPaths = []string{`links.#(rel=="prev").rel`, `links.#(rel=="previous").rel`, "links.prev", "previous"}
)

// claims is what the collections in a file say about whether it is whole. Several are taken for the pages of one answer, in order.
type claims struct {
	collections    int
	records, total int64
	// lacking stays once it is set, and more is about the last collection alone.
	lacking, more error
}

func (c *claims) add(e *envelope) {
	members := gjson.Parse(e.json)
	says := func(paths []string) bool {
		for _, path := range paths {
			if v := members.Get(path); v.Type != gjson.Null && v.Type != gjson.False && v.String() != "" {
				return true
			}
		}
		return false
	}
	c.collections, c.records, c.more = c.collections+1, c.records+int64(e.records), nil
	for _, path := range totalPaths {
		c.total = max(c.total, members.Get(path).Int())
	}
	switch status := members.Get("coverage.status").Str; {
	case status != "" && status != "complete":
		c.lacking = fmt.Errorf("the file says that its coverage is %.20q", status)
	case members.Get("missing_archives.0").Exists(): // the map page writes it
		c.lacking = errors.New("the file says that archives are missing from it")
	case members.Get("numberReturned").Int() > int64(e.records):
		c.lacking = fmt.Errorf("the file says that it has %d records where it has %d", members.Get("numberReturned").Int(), e.records)
	case c.collections == 1 && says(previousPaths):
		c.lacking = errors.New("the file says that a page comes before it")
	}
	if says(nextPaths) {
		c.more = errors.New("the file says that more records follow, on another page")
	}
}

// partial returns how the file says that it is not whole, or nil.
func (c *claims) partial() error {
	if err := cmp.Or(c.lacking, c.more); err != nil || c.total <= c.records {
		return err
	}
	return fmt.Errorf("the file says that it has only %d of %d records", c.records, c.total)
}
