package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/testing/tidebench/testbed"
)

const (
	// spareBytes of each disk stay free.
	spareBytes = 200e6
	// builderBytes is about the heap of one builder.
	builderBytes = 2 << 30
	// retryTime is how long a piece that has failed waits for another host to take it, before this one tries again.
	retryTime = 5 * time.Second
)

// A task is to build one piece in the folder of a shelf, or of a node that has none.
type task struct {
	*build
	piece int
	at    testbed.Node
}

// progress is what has become of a piece on this host. Loader.taking guards it.
type progress struct {
	taken   bool   // from another host
	givenTo string // another host
	began   time.Time
	done    bool
	failure error // of the last try
	retryAt time.Time
}

func (p progress) running() bool { return !p.began.IsZero() && !p.done }

func (t task) change(do func(*progress)) {
	p := t.pieces[t.piece]
	do(&p)
	t.pieces[t.piece] = p
}

func (t task) nameOf(rest int) string { return fmt.Sprintf("%s.%d-%d", t.name, t.piece, rest) }

func (l *Loader) folderOf(t task) vfs.FS {
	if !l.onShelves(t.Archive) {
		return vfs.OS(l.cluster.OfferDir(t.at))
	}
	return vfs.OS(l.cluster.DataDir(t.at))
}

// isBuilt reports whether an earlier attempt has built a segment.
func (l *Loader) isBuilt(t task, rest int) bool {
	files, _ := l.folderOf(t).List(".") // a folder that cannot be read fails the build
	return slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix(file, t.nameOf(rest)+".seg") })
}

// shelfOf returns the shelf that is dealt a piece, unless all are lost. Pieces are dealt in turn, so that each shelf has a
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

// tasksLocked lists the pieces that are this host's and are not done, in the order in which to build them. Every host
// has the archives in one order, since a fold begins only with the last piece.
func (l *Loader) tasksLocked() (tasks []task, _ error) {
	lost := l.lost()
	for _, b := range l.builds {
		d, err := b.dealer()
		if err != nil {
			return nil, err
		}
		for piece := range d.Division.Pieces() {
			p := b.pieces[piece]
			at, ok := shelfOf(b.shelves, piece, lost)
			if p.taken {
				at, ok = b.shelves[slices.IndexFunc(b.shelves, l.isHere)], true
			}
			if ok && l.isHere(at) && !p.done && (p.givenTo == "" || slices.Contains(lost, p.givenTo)) {
				tasks = append(tasks, task{b, piece, at})
			}
		}
	}
	return tasks, nil
}

// bytes returns a little more than the piece takes, with its entries.
func (t task) bytes() int64 { return (t.each.Segment + t.each.Entries) * t.records * 17 / 16 }

// roomBeside returns what is left of a task's disk once it and some others have been built. A node copies its piece as it takes it.
func (l *Loader) roomBeside(t task, others []task) int64 {
	room := vfs.OS(filepath.Dir(l.cluster.DataDir(t.at))).Room() - spareBytes - t.bytes()
	if !l.onShelves(t.Archive) {
		room -= t.bytes()
	}
	for _, other := range others {
		if l.Disks[other.at.Dir] == l.Disks[t.at.Dir] {
			room -= other.bytes()
		}
	}
	return room
}

// next takes the piece to build next. With none, it reports whether any is being built, and why others cannot be.
func (l *Loader) next() (_ task, busy bool, stuck error) {
	l.taking.Lock()
	defer l.taking.Unlock()
	tasks, err := l.tasksLocked()
	running := slices.DeleteFunc(slices.Clone(tasks), func(t task) bool { return !t.pieces[t.piece].running() })
	for _, t := range tasks {
		switch p := t.pieces[t.piece]; {
		case p.running():
		case time.Now().Before(p.retryAt):
			stuck = p.failure
		case l.roomBeside(t, running) < 0 && !l.isBuilt(t, 0):
			stuck = fmt.Errorf("the disk of %s has no room for a piece", t.at.Dir)
			t.change(func(p *progress) { p.failure = stuck })
		default:
			t.change(func(p *progress) { p.began, p.failure = time.Now(), nil })
			return t, true, nil
		}
	}
	return task{}, len(running) > 0, errors.Join(err, stuck)
}

// BuildPieces makes the pieces that this host lacks, with a builder for each core. No record passes through a node. It
// returns an error if some cannot be built now. Call it again then, since folds free room, and when a host has been lost
// or has passed a piece on. A piece is the same file wherever it is built, so its archive takes that for a copy.
func (l *Loader) BuildPieces(ctx context.Context) error {
	var builders errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		builders.Go(func() error {
			for ctx.Err() == nil {
				switch t, busy, stuck := l.next(); {
				case t.build != nil:
					l.end(t, l.buildPiece(ctx, t))
				case !busy:
					return stuck
				default:
					clock.Sleep(ctx, time.Second/4)
				}
			}
			return ctx.Err()
		})
	}
	return builders.Wait()
}

func (l *Loader) end(t task, err error) {
	l.taking.Lock()
	defer l.taking.Unlock()
	t.change(func(p *progress) {
		if p.done = err == nil; p.done {
			l.builtAt = time.Now()
			l.pace.add(t.records, time.Since(p.began))
			return
		}
		p.began, p.retryAt = time.Time{}, time.Now().Add(retryTime)
		p.failure = fmt.Errorf("piece %d of %s: %w", t.piece, l.cluster.Nodes[t.Archive].Archive, err)
	})
}

func (l *Loader) buildPiece(ctx context.Context, t task) error {
	hand, err := l.collect(ctx, t.build, t.piece)
	if err != nil {
		return err
	}
	for _, p := range t.PiecesOf(t.piece, hand) {
		if !l.isBuilt(t, p.Rest) {
			if err := server.Offer(l.folderOf(t), t.nameOf(p.Rest), func(w io.Writer) error { return t.WritePiece(w, p.Records) }); err != nil {
				return err
			}
		}
		l.Progress(len(p.Records))
	}
	return nil
}
