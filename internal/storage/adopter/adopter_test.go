package adopter_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/adopter"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
)

// node does all work at once, on a clock that only the test moves.
type node struct {
	*testing.T
	shelf.Host
	*adopter.Adopter
	now       time.Duration
	disk, dir *vfs.Mem
	store     *store.Store
	widened   int
	refuses   error
}

func (n *node) Now() time.Duration { return n.now }

func (n *node) must(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func newNode(t *testing.T, mirrored bool) *node {
	n := &node{T: t, Host: shelf.Isolated(), disk: vfs.NewMem(), dir: vfs.NewMem()}
	n.start(mirrored)
	return n
}

func (n *node) start(mirrored bool) {
	var err error
	n.store, err = store.Open(store.Config{FS: n.disk, Archive: "a", Mirrored: mirrored})
	n.must(err)
	n.Adopter = adopter.New(adopter.Config{
		Store: n.store, Dir: n.dir, Host: n, Log: slog.New(slog.NewTextHandler(n.Output(), nil)),
		Widen: func(*summary.Summary) func() { n.widened++; return func() { n.widened-- } },
		Write: func(op store.Op, _ func() bool) (uint64, error) {
			if n.widened != 1 {
				n.Error("the summary does not cover the write")
			}
			if n.refuses != nil {
				return 0, n.refuses
			}
			return n.store.Apply([]store.Op{op})
		},
	})
}

func feature(number int, more string) []byte {
	return fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"tide w%[1]d"%s}}`, number, more)
}

// offer puts in the folder a piece with a hundred records from some number on.
func (n *node) offer(load string, first int, more string) {
	n.must(server.Offer(n.dir, fmt.Sprint(load, ".", first), func(w io.Writer) error {
		return index.Build(w, 100, func(i int) []byte { return feature(first+i, more) }, nil)
	}))
}

func (n *node) want(records int64, suffixes ...string) {
	n.Helper()
	names, err := n.dir.List(".")
	n.must(err)
	for i, name := range names {
		names[i] = path.Ext(name)
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); n.store.OwnRecords() != records || !slices.Equal(names, suffixes) {
		n.Fatalf("the archive has %d records and the folder %v, want %d and %v", n.store.OwnRecords(), names, records, suffixes)
	}
}

// folded returns how many records a fold gets.
func (n *node) folded() (records int64, _ error) {
	snap := n.store.Snapshot()
	defer snap.Release()
	for _, source := range snap.Summaries() {
		if err := source.Runs(0, func(run entry.Run) error { records += run.Records(); return nil }); err != nil {
			return 0, err
		}
	}
	return records, nil
}

func TestANodeTakesALoadOnceAndFoldsItAtItsEnd(t *testing.T) {
	n := newNode(t, false)
	n.offer("load-of-200", 0, "")
	n.refuses = errors.New("no witness")
	n.Look()
	n.want(0, ".entries", ".seg", ".sketch")
	n.refuses, n.now = nil, time.Minute
	n.Look()
	if _, err := n.folded(); !errors.Is(err, summary.ErrNotYet) {
		t.Errorf("a fold of half of the load gave %v", err)
	}
	n.offer("load-of-200", 100, "")
	n.Look()
	n.Look()
	n.want(200, ".entries", ".sketch")
	for range 2 { // the second time from the segments
		if records, err := n.folded(); records != 200 {
			t.Errorf("a fold got %d records: %v", records, err)
		}
		n.want(200)
	}
	n.offer("load-of-200", 100, "")
	n.disk = n.disk.Crash(1)
	n.start(false)
	n.Look()
	n.now += 2 * time.Hour
	n.Look()
	n.want(200)
}

func TestTheEntriesOfAPieceDoNotTellOfARecordThatHasGone(t *testing.T) {
	n := newNode(t, false)
	n.offer("load", 0, "")
	n.Look()
	_, err := n.store.Apply([]store.Op{{Kind: store.Delete, ID: "r7"}})
	n.must(err)
	if records, err := n.folded(); records != 99 {
		t.Errorf("a fold got %d records: %v", records, err)
	}
}

func TestAPieceThatWouldReplaceOrHideRecordsOrIsDamagedIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*node){
		"an id is taken": func(n *node) { n.offer("load", 0, "") },
		"hidden":         func(n *node) { n.offer("load", 100, `,"tidewater:visibility":"own"`) },
		"a mirror":       func(n *node) { n.start(true); n.offer("load", 100, "") },
		"damaged": func(n *node) {
			n.offer("load", 100, "")
			offers, _, err := server.Offers(n.dir)
			n.must(err)
			content, err := vfs.ReadFile(n.dir, offers[0].Name())
			n.must(err)
			n.must(vfs.WriteFile(n.dir, offers[0].Name(), content[:len(content)/2]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, false)
			r, err := record.Parse(feature(7, ""))
			n.must(err)
			_, err = n.store.Apply([]store.Op{{Record: r}})
			n.must(err)
			spoil(n)
			n.Look()
			n.want(1, adopter.RefusedSuffix)
		})
	}
}
