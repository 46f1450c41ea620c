package changes

import (
	"testing"
	"time"

	"tidewater/internal/model/record"
)

// A place has the time of its archive's last embargo that has ended, and only its full form has room for that.
func TestKnownEndedEmbargoesThatMakeACursorTooLongForAURL(t *testing.T) {
	c := Cursor{Reader: PublicReader}
	for i := range 1000 {
		ended := record.Time(time.Date(2021, 1, 1+i, 0, 0, 0, 0, time.UTC).UnixMicro())
		c.Places = append(c.Places, Place{Point: Point{Seq: 10_000, Maker: Maker(65535 - i), Lapsed: ended}})
	}
	if size := len(c.Encode(nil)); size <= 8000 {
		t.Fatalf("it has %d characters, and docs/changes.md should say so", size)
	}
	t.Log("fails as expected")
}
