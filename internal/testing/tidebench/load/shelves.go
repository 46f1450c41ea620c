package load

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// Peers are the other hosts of a load.
type Peers interface {
	// Hand returns what Loader.Hand does on another host.
	Hand(ctx context.Context, host string, archive, slice, piece int) (sorted.Hand, error)
	// Lost lists the hosts that no longer answer.
	Lost() []string
}

// A build is this host's part in making the final segments of one archive, in its shelves' folders. The host of each
// shelf deals one slice of the records to the pieces, and the builder of a piece collects its hand of every slice.
type build struct {
	sorted.Share
	name    string
	shelves []testbed.Node
	dealer  func() (*sorted.Dealer, error)
	slices  []func() ([]sorted.Hand, error) // each deals one, once
	dealt   []atomic.Bool                   // by slice: it is dealt here, or was for want of its host
	begun   map[int]bool                    // by piece
}

func (l *Loader) newBuild(archive int) *build {
	shelves, size := l.cluster.Nodes[archive].Shelves, l.corpus.Members[archive].Size
	b := &build{
		Share:   sorted.Share{Corpus: l.corpus, Archive: archive, PieceRecords: shelver.SegmentDocs(len(shelves), size)},
		shelves: shelves, dealt: make([]atomic.Bool, len(shelves)), begun: map[int]bool{},
	}
	b.name = fmt.Sprintf("tidebench-%016x-of-%d", xxh3.HashString(fmt.Sprint(l.corpus.Spec, archive, b.PieceRecords)), size)
	b.dealer = sync.OnceValues(b.Dealer)
	for slice, shelf := range shelves {
		b.dealt[slice].Store(l.isHere(shelf))
		b.slices = append(b.slices, sync.OnceValues(func() ([]sorted.Hand, error) {
			d, err := b.dealer()
			if err != nil {
				return nil, err
			}
			return d.Deal(slice, len(shelves)), nil
		}))
	}
	return b
}

// Hand returns the records of a piece that are in one slice of an archive.
func (l *Loader) Hand(archive, slice, piece int) (sorted.Hand, error) {
	at := slices.IndexFunc(l.builds, func(b *build) bool { return b.Archive == archive })
	if at < 0 || slice < 0 || slice >= len(l.builds[at].slices) {
		return nil, fmt.Errorf("this host deals no slice %d of archive %d", slice, archive)
	}
	hands, err := l.builds[at].slices[slice]()
	if err != nil {
		return nil, err
	}
	if piece < 0 || piece >= len(hands) {
		return nil, fmt.Errorf("archive %d has no piece %d", archive, piece)
	}
	return hands[piece], nil
}

// dealOwn deals this host's slices, for which other hosts will wait.
func (l *Loader) dealOwn(ctx context.Context) {
	for _, b := range l.builds {
		for slice, shelf := range b.shelves {
			if l.isHere(shelf) && ctx.Err() == nil {
				_, _ = b.slices[slice]() // whoever needs it gets the error
			}
		}
	}
}

// collect joins a piece's hands. It deals a slice itself if that one's host is lost or slow.
func (l *Loader) collect(ctx context.Context, b *build, piece int) (sorted.Hand, error) {
	const atOnce, patience = 32, 20 * time.Second
	hands := make([]sorted.Hand, len(b.shelves))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for slice, shelf := range b.shelves {
		group.Go(func() (err error) {
			if !b.dealt[slice].Load() && !slices.Contains(l.lost(), shelf.Host()) {
				asking, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				if hands[slice], err = l.Peers.Hand(asking, shelf.Host(), b.Archive, slice, piece); err == nil || ctx.Err() != nil {
					return err
				}
			}
			b.dealt[slice].Store(true)
			hands[slice], err = l.Hand(b.Archive, slice, piece)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(hands...), err
}

// shelfOf returns the shelf that is to have a piece, unless all are lost. Pieces are dealt in turn, so that each shelf has a
// like share of the busy regions. Those of a lost shelf go to the shelves after it, one each.
func shelfOf(shelves []testbed.Node, piece int, lost []string) (testbed.Node, bool) {
	n := len(shelves)
	for try, at := 0, piece%n; try <= n; try, at = try+1, (piece+piece/n+1+try)%n {
		if !slices.Contains(lost, shelves[at].Host()) {
			return shelves[at], true
		}
	}
	return testbed.Node{}, false
}

// A task is to build one piece in a shelf's folder.
type task struct {
	*build
	piece int
	data  vfs.FS
}

func (t task) nameOf(rest int) string { return fmt.Sprintf("%s.%d-%d", t.name, t.piece, rest) }

// isBuilt reports whether an earlier attempt has built a segment.
func (t task) isBuilt(rest int) bool {
	files, _ := t.data.List(".") // a folder that cannot be read fails the build
	return slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix(file, t.nameOf(rest)+".seg") })
}

// hasRoom keeps a load from filling a disk that other archives share.
func (t task) hasRoom() bool {
	const recordBytes, spareBytes = 180, 200e6
	return t.data.Room() > recordBytes*int64(t.PieceRecords)+spareBytes || t.isBuilt(0)
}

// next takes the piece to build next. The largest archive comes first on every host, since its fold is the longest, and
// begins with its last piece. With none left it returns no build, and an error if some lack room.
func (l *Loader) next() (_ task, short error) {
	l.taking.Lock()
	defer l.taking.Unlock()
	lost := l.lost()
	for _, b := range l.builds {
		d, err := b.dealer()
		if err != nil {
			return task{}, err
		}
		for piece := range d.Division.Pieces() {
			shelf, ok := shelfOf(b.shelves, piece, lost)
			if !ok || b.begun[piece] || !l.isHere(shelf) {
				continue
			}
			if t := (task{b, piece, vfs.OS(l.cluster.DataDir(shelf))}); t.hasRoom() {
				b.begun[piece] = true
				return t, nil
			}
			short = fmt.Errorf("the disk of %s has no room for a piece", shelf.Dir)
		}
	}
	return task{}, short
}

// BuildShelved makes the pieces that this host's shelves lack, with a builder for each core. No record passes through a node.
// Call it again after an error, since folds free room, and when a host has been lost.
// A piece is the same file wherever it is built, so its archive takes that for a copy.
func (l *Loader) BuildShelved(ctx context.Context) error {
	var builders errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		builders.Go(func() error {
			for ctx.Err() == nil {
				t, err := l.next()
				if t.build == nil {
					return err
				}
				if err := l.buildPiece(ctx, t); err != nil {
					l.taking.Lock()
					defer l.taking.Unlock()
					delete(t.begun, t.piece)
					return fmt.Errorf("piece %d of %s: %w", t.piece, l.cluster.Nodes[t.Archive].Archive, err)
				}
			}
			return ctx.Err()
		})
	}
	return builders.Wait()
}

func (l *Loader) buildPiece(ctx context.Context, t task) error {
	hand, err := l.collect(ctx, t.build, t.piece)
	if err != nil {
		return err
	}
	for _, p := range t.PiecesOf(t.piece, hand) {
		if !t.isBuilt(p.Rest) {
			if err := server.Offer(t.data, t.nameOf(p.Rest), func(w io.Writer) error { return t.WritePiece(w, p.Records) }); err != nil {
				return err
			}
		}
		l.Progress(len(p.Records))
	}
	return nil
}
