package changes

import (
	"reflect"
	"testing"
)

func TestACursorKeepsItsReaderAndNumberingBesideAnyFirstPlace(t *testing.T) {
	for _, first := range []Place{{}, {Point: Point{Seq: 7, Maker: 9}}, begun} {
		for _, reader := range []Reader{0, PublicReader, OwnReader("harbor")} {
			c := Cursor{Places: []Place{first, begun}, Reader: reader, Numbering: int64(reader) << 30, Initial: reader == PublicReader}
			if got, ok := ParseCursor(c.Encode(nil), nil); !ok || !reflect.DeepEqual(got, c) || Furthest(c.Encode(nil)) != max(first.Seq, begun.Seq) {
				t.Errorf("%v came back as %v", c, got)
			}
		}
	}
}
