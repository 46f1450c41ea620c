package query

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/model/property"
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

// That release refuses a token which is longer than its own.
func TestATokenAmongNumbersThatTheLastReleaseTiesIsRefusedThere(t *testing.T) {
	for number, refused := range map[string]bool{
		"0": false, "-5.5": false, "9007199254740991": false, "-9007199254740991": false,
		"9007199254740992": true, "1152921504606846976": true, "-1152921504606846976": true, "9223372036854775808": true,
	} {
		for _, order := range []Order{Greatest, Least} {
			page, fine := Page{Order: order, By: &Basis{Property: "serial"}}, Cursor{Order: order}
			fine.After.Rank, fine.After.Rest = page.RankValue(property.OfNumber(number))
			coarse := fine
			coarse.Coarse, coarse.After.Rest = true, 0
			if got := len(fine.String()) > len(coarse.String()); got != refused {
				t.Errorf("after %s in order %d, refused is %v", number, order, got)
			}
		}
	}
}
