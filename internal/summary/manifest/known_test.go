package manifest_test

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
)

// cutShort counts the readings of its segment, and fails the first at its very end.
type cutShort struct {
	manifest.Snapshot
	readings *int
}

func (c cutShort) Summaries() []summary.Source {
	sources := c.Snapshot.Summaries()
	segment := sources[0]
	sources[0].Entries = func(after uint64, emit func(entry.Run) error) error {
		err := segment.Runs(after, emit)
		if after == 0 {
			*c.readings++
		}
		if after == 0 && *c.readings == 1 {
			return errors.New("a shelf has stopped")
		}
		return err
	}
	return sources
}

// This is expected to fail.
func TestKnownFoldThatFailsBeginsAgain(t *testing.T) {
	o, readings := newOwner(), 0
	o.write(notes("old", 20_000))
	o.store.Merge(2)
	o.cfg.Snapshot = func() manifest.Snapshot { return cutShort{o.store.Snapshot(), &readings} }
	o.open(2)
	for try := 0; readings == 0 && try < 100; try++ {
		_, _ = o.Maintain(o.now) // one of which fails
		o.now = o.now.Add(time.Second)
	}
	if m := o.run(2 * time.Minute).Manifest; !ruledOut(t, wordQuery("kelp"), m, o) || readings != 2 {
		t.Fatalf("wanted a fold after two whole readings, as docs/known-issues.md says, and there were %d", readings)
	}
	t.Log("fails as expected")
}
