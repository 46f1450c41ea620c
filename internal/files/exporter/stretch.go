package exporter

import (
	"encoding/json"
	"math"
	"sort"

	"tidewater/internal/client"
	"tidewater/internal/model/query"
)

// A stretch is a part of an export that is paged through by itself: the records of one lane whose ranks, in an order by time, are
// at most Top and above Floor. Several are fetched at once, since each page needs the cursor of the one before.
type stretch struct {
	name
	Floor  int64
	Cursor string // of its next page
}

// A name tells a stretch from the others.
type name struct {
	Archive string // if it is of one that has a lane
	Top     int64
}

var everything = stretch{name: name{Top: math.MaxInt64}, Floor: math.MinInt64}

// A stretch is cut to hold from shortestStretch to longestStretch pages. Its last page is partly wasted.
const shortestStretch, longestStretch = 4, 64

// within returns those of a page's records that belong to the stretch, and whether more may follow them.
func (s stretch) within(page *client.Page) (_ []json.RawMessage, more bool, err error) {
	if next, ok := query.ParseCursor(page.Next); s.Floor == everything.Floor || ok && next.After.Rank > s.Floor {
		return page.Features, page.Next != "", nil
	}
	from, _ := query.ParseCursor(s.Cursor) // or the stretch would not have been cut
	ranks := ranking{page: query.Page{Order: from.Order}}
	end := sort.Search(len(page.Features), func(i int) bool {
		at, failure := ranks.positionOf(string(page.Features[i]))
		if failure != nil {
			err = failure
		}
		return at.Rank <= s.Floor
	})
	return page.Features[:end], false, err
}

// cut divides a stretch about so many pages on, judging by the page that led from an earlier cursor to its own.
// It returns the stretch whole if that seems too short to be worth it.
func (s stretch) cut(earlier string, pages int) []stretch {
	from, began := query.ParseCursor(earlier)
	at, ok := query.ParseCursor(s.Cursor)
	page := float64(from.After.Rank) - float64(at.After.Rank)
	length := min(page*float64(min(pages, longestStretch)), (float64(at.After.Rank)-float64(s.Floor))/2)
	if !began || !ok || !at.Order.ByTime() || page < 1 || length < shortestStretch*page {
		return []stretch{s}
	}
	rank := at.After.Rank - int64(length)
	before := query.Cursor{Order: at.Order, Basis: at.Basis, After: query.Position{Rank: rank}} // every archive's name comes after ""
	return []stretch{{s.name, rank, s.Cursor}, {name{s.Archive, rank}, s.Floor, before.String()}}
}
