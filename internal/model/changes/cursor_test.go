package changes

import (
	"reflect"
	"testing"

	"tidewater/internal/model/query"
)

var begun = Place{Point{5, 9, 77}, &Open{Point{8, 9, 78}, query.Position{Rank: -4, ID: "a"}, Gone{6, "b"}}}

func TestACursorOfAThousandArchivesFitsInAURL(t *testing.T) {
	c := Cursor{Places: []Place{{}, begun}, First: 1, Backlog: true}
	for i := range uint64(998) { // the largest has had 200 million writes
		c.Places = append(c.Places, Place{Point: Point{Seq: 200e6 / (i + 1), Maker: Maker(65535 - i)}})
	}
	text := c.Encode([]byte("ours"))
	if got, ok := ParseCursor(text, []byte("ours")); !ok || !reflect.DeepEqual(got, c) || len(text) > 7000 {
		t.Errorf("a cursor of %d characters came back as %v", len(text), got)
	}
	for _, bad := range [][2]string{{text, "theirs"}, {text[:len(text)-4], "ours"}, {"", "ours"}, {"AAAA", "ours"}} {
		if _, ok := ParseCursor(bad[0], []byte(bad[1])); ok {
			t.Errorf("%.20q was taken", bad)
		}
	}
}

func FuzzParsePlace(f *testing.F) {
	f.Add(begun.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := ParsePlace(data); err == nil {
			if again, err := ParsePlace(p.Append(nil)); err != nil || !reflect.DeepEqual(p, again) {
				t.Errorf("%v came back as %v: %v", p, again, err)
			}
		}
	})
}
