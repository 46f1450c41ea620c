package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// Peers are the other hosts of a load.
type Peers interface {
	// Hand returns what Loader.Hand does on another host.
	Hand(ctx context.Context, host string, archive, slice, piece int) (sorted.Hand, error)
	// Pass returns what Loader.Take does on another host, or false if that does not reply.
	Pass(ctx context.Context, host string, pass Pass) bool
	// Lost lists the hosts that no longer answer.
	Lost() []string
}

// A build is this host's part in making the final segments of one archive, in its shelves' folders. The host of each
// shelf deals one slice of the records to the pieces, and the builder of a piece collects its hand of every slice.
// An archive without shelves has its node in their place.
type build struct {
	sorted.Share
	name    string
	shelves []testbed.Node
	dealer  func() (*sorted.Dealer, error)
	slices  []func() ([]sorted.Hand, error) // each deals one, once
	dealt   []atomic.Bool                   // by slice: it is dealt here, or was for want of its host
	records int64                           // about those of a piece
	each    sorted.RecordBytes
	pieces  map[int]progress
}

func (l *Loader) newBuild(archive int) *build {
	shelves, size := l.cluster.Nodes[archive].Shelves, l.corpus.Members[archive].Size
	most := shelver.SegmentDocs(len(shelves), size)
	if !l.onShelves(archive) {
		shelves, most = []testbed.Node{l.cluster.Nodes[archive]}, index.MaxDocs
	}
	b := &build{
		Share:   sorted.Share{Corpus: l.corpus, Archive: archive, PieceRecords: most},
		shelves: shelves, dealt: make([]atomic.Bool, len(shelves)), pieces: map[int]progress{},
		each: sorted.BytesOf(l.corpus, archive), records: size / ((size-1)/int64(sorted.Planned(most)) + 1),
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

// turn says when an archive is built. The very largest come first, since their folds and their layers take minutes. Those without
// shelves follow: their pieces cannot be passed on, and for each record they have several times the layers of the others.
func (b *build) turn() int {
	const manyShelves = 20
	switch {
	case len(b.shelves) >= manyShelves:
		return 0
	case b.shelves[0].Archive != "": // a node
		return 1
	}
	return 2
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
	l.started.Store(true)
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
