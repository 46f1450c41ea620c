package manifest_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
)

// failingDisk gives its segment's entries from a mapping that cannot be read, while it has one. It does so in some copies,
// and from another goroutine, as a shelf's come.
type failingDisk struct {
	manifest.Snapshot
	mapping *entry.Run
	copies  int
}

func (f failingDisk) Summaries() []summary.Source {
	sources := f.Snapshot.Summaries()
	if *f.mapping != nil {
		sources[0].Entries = func(_ uint64, emit func(entry.Run) error) (err error) {
			for range f.copies {
				done := make(chan error)
				go func() { done <- emit(*f.mapping) }()
				err = errors.Join(err, <-done)
			}
			return err
		}
	}
	return sources
}

func TestAFoldSurvivesARunThatCannotBeRead(t *testing.T) {
	unreadable := must(unix.Mmap(-1, 0, 1<<16, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE))
	defer func() { must(0, unix.Munmap(unreadable)) }()
	for _, copies := range []int{1, 2} {
		o, mapping := newOwner(), entry.Run(unreadable)
		o.write(notes("old", 5000))
		o.store.Merge(2)
		o.cfg.Snapshot = func() manifest.Snapshot { return failingDisk{o.store.Snapshot(), &mapping, copies} }
		o.open(2)
		var err error
		for try := 0; err == nil && try < 100; try++ {
			_, err = o.Maintain(o.now)
			o.now = o.now.Add(time.Second)
		}
		if !errors.Is(err, entry.ErrDamaged) {
			t.Fatalf("the fold gives %v", err)
		}
		mapping = nil
		if m := o.run(2 * time.Minute).Manifest; !ruledOut(t, wordQuery("kelp"), m, o) || ruledOut(t, wordQuery("old7"), m, o) {
			t.Error("no sound filter was built once the disk could be read")
		}
	}
}
