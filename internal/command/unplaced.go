package command

import (
	"context"
	"fmt"
	"io"

	"tidewater/internal/client"
	"tidewater/internal/search/coverage"
)

// printUnplaced says how many records a search of an area cannot find, for want of a position. Unless the search has counted them, another does,
// so that the archives which only that needs do not make the answer partial.
func printUnplaced(ctx context.Context, out io.Writer, node client.Client, search client.Search, page *client.Page) {
	hasArea := search.BBox != nil || search.Intersects != nil || search.Within != nil
	asked, complete := page.Unplaced != nil, page.Coverage.Status == coverage.Complete
	if !asked && hasArea && search.MaxFanout == nil && page.Refusal == "" {
		search.Unplaced, search.Limit, search.Cursor, search.SortBy, search.Near, search.MinCoverage = true, 1, "", "", nil, 0
		page, _ = node.Search(ctx, search) // a node of 0.5.0 cannot count them
	}
	if page == nil || page.Unplaced == nil {
		return
	}
	count, whole := fmt.Sprint(*page.Unplaced), page.Coverage.Status == coverage.Complete
	if *page.Unplaced == 0 && !asked {
		if whole || !complete {
			return
		}
		count = "not known, since an archive that may hold some is missing"
	} else if !whole {
		count = "at least " + count
	}
	fmt.Fprintf(out, "Records with no position that meet the other conditions: %s.\n", count)
}
