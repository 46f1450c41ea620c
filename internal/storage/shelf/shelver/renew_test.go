package shelver

import (
	"strings"
	"testing"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

func TestAnOutlineOfTheLastReleaseIsReadAgain(t *testing.T) {
	inRig(t, 2, 100, func(r *rig) {
		r.apply(r.nest(0, `,"`+strings.Repeat("n", 70)+`":1`))
		r.fill(3000)
		outline, err := shelf.DecodeOutline(r.head.Shelved().Outline)
		if r.must(err); !outline.Properties.More || r.shelver.Status().Outdated != 0 {
			r.Fatalf("the long name is not on current shelves: %+v", *r.shelver.Status())
		}
		outline.Properties.More = false
		earlier, err := shelf.EncodeOutline(outline)
		r.must(err)
		for i := range r.shelves {
			r.stopShelf(i)
		}
		_, err = r.head.Apply([]store.Op{store.ShelvingOp(layout.Outline, func(*store.Snapshot) (*layout.Change, error) {
			return &layout.Change{Step: layout.Outline, Outline: earlier}, nil
		})})
		if r.must(err); r.shelver.Status().Outdated == 0 {
			r.Error("no record counts as outdated")
		}
		for i := range r.shelves {
			r.startShelf(i)
		}
		r.eventually("the outline tells of the long name", func() bool {
			outline, err := shelf.DecodeOutline(r.head.Shelved().Outline)
			return err == nil && outline.Properties.More && r.shelver.Status().Outdated == 0
		})
	})
}
