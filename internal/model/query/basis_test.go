package query

import (
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestAsksAndTokensSayWhichRanksTheyHold(t *testing.T) {
	for _, order := range []Order{Nearest, Greatest, Least} {
		for _, coarse := range []bool{false, true} {
			by, after := &Basis{Coarse: coarse}, Position{Rank: 5, Archive: "a", ID: "r"}
			if order != Nearest {
				if by.Property = "serial"; !coarse {
					after.Rest = -7
				}
			}
			page := Page{Order: order, By: by, After: &after, Strict: !coarse}
			if got, err := ParsePage(page.Append(nil)); err != nil || !cmp.Equal(got, page) {
				t.Errorf("%+v came back as %+v: %v", page, got, err)
			}
			cursor := Cursor{Order: order, After: after, Basis: by.Hash(), Coarse: coarse}
			if got, ok := ParseCursor(cursor.String()); !ok || !cmp.Equal(got, cursor) {
				t.Errorf("%+v came back as %+v", cursor, got)
			}
		}
	}
}
