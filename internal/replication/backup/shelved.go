package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// transfers is how many shelved segments are copied at once.
const transfers = 8

// shelved is the segments that some placements name, each once, with the shelves of the last.
type shelved struct {
	layout.Setup
	segments []layout.Segment
}

func shelvedIn(placements []*layout.Placement) (s shelved) {
	seen := map[layout.Digest]bool{}
	for _, p := range placements {
		s.Setup = p.Setup
		for _, seg := range p.Segments {
			if !seen[seg.Digest] {
				s.segments, seen[seg.Digest] = append(s.segments, seg), true
			}
		}
	}
	return s
}

func poolName(seg layout.Segment) string { return seg.Digest.String() + ".seg" }

// hold keeps the shelves from dropping the segments, until release is called.
func (s shelved) hold(host shelf.Host) (release func()) {
	var names []layout.Name
	for _, seg := range s.segments {
		names = append(names, seg.Digest.Name())
	}
	return shelf.Hold(host, s.Shelves, names)
}

// save copies the segments from their shelves.
func (s shelved) save(ctx context.Context, host shelf.Host, to *pool) error {
	if len(s.segments) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transfers)
	stop := func() bool { return ctx.Err() != nil }
	census := shelf.TakeCensus(host, s.Shelves, stop)
	for _, seg := range s.segments {
		group.Go(func() error {
			failure := fmt.Errorf("no shelf gives the segment %s", seg.Digest)
			for _, at := range census.Holders[seg.Digest] {
				err := to.add(ctx, to.storedAs(poolName(seg)), seg.Size, func(w io.Writer) error {
					return shelf.Download(w, host, &s.Shelves[at], seg.Digest, seg.Size, stop)
				})
				if err == nil {
					return nil
				}
				failure = errors.Join(failure, err)
			}
			for _, at := range seg.Copies {
				failure = errors.Join(failure, census.Problems[at])
			}
			// An earlier backup may have it.
			return to.add(ctx, to.storedAs(poolName(seg)), seg.Size, func(io.Writer) error { return failure })
		})
	}
	return group.Wait()
}

// Shelves says how a restore reaches an archive's shelves.
type Shelves shelf.Access

// restore puts each shelved segment of some restored data on one shelf, unless one has it, and replaces each copy that is damaged.
// The node makes the other copies.
func (s Shelves) restore(ctx context.Context, data vfs.FS, from Place) error {
	placements, err := store.Placements(vfs.Sub(data, datadir.StoreDir))
	all := shelvedIn(placements)
	if err != nil || len(all.segments) == 0 {
		return err
	}
	setup, err := s.Wanted(all.Setup)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transfers)
	stop := func() bool { return ctx.Err() != nil }
	census, client, given := shelf.TakeCensus(s.Host, setup.Shelves, stop), shelf.NewClient(s.Host), make([]int64, len(setup.Shelves))
	var usable []int
	for at, known := range setup.Shelves {
		if known.Service == layout.Active && census.Problems[at] == nil {
			usable = append(usable, at)
		}
	}
	for _, seg := range all.segments {
		at := seg.Copies[0]
		if usable != nil && !slices.Contains(usable, at) {
			at = slices.MinFunc(usable, func(a, b int) int { return cmp.Compare(given[a], given[b]) })
		}
		listers := census.Listers(seg.Digest)
		if len(listers) == 0 {
			given[at] += seg.Size
		}
		put := func(at int) error {
			upload := client.NewUpload(&setup.Shelves[at], stop)
			defer upload.Abandon()
			if err := readPooled(ctx, from, poolName(seg), upload); err != nil {
				return err
			}
			_, err := upload.Seal()
			return err
		}
		group.Go(func() error {
			sound := false
			for _, at := range listers { // a shelf knows only of the damage that it has met
				err := shelf.Download(io.Discard, s.Host, &setup.Shelves[at], seg.Digest, seg.Size, stop)
				sound = err == nil || put(at) == nil || sound
			}
			switch {
			case sound:
				return nil
			case usable == nil:
				return fmt.Errorf("the archive has shelves, and none is running: start them, or add others with `tidewater shelf add`: %w", errors.Join(census.Problems...))
			}
			err := put(at)
			for _, other := range usable {
				if err != nil && other != at && !stop() && put(other) == nil {
					return nil
				}
			}
			return err
		})
	}
	return group.Wait()
}
