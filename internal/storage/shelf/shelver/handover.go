package shelver

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

const (
	// mostLeaving is about the most records of one hand-over, which bounds its memory and the pause of writes at its end.
	mostLeaving = 8 * index.MaxDocs
	// Segments are so large that each shelf is the first copy of segmentsPerShelf, within leastDocs and index.MaxDocs.
	segmentsPerShelf, leastDocs = 4, 64
	// buildTime is more than a load takes for each record of a piece.
	buildTime = 40 * time.Microsecond
	// LoadPatience is how long a load that is known to lack pieces may bring none. The hosts of its shelves may have other archives to load first.
	LoadPatience = 30 * time.Minute

	handingOver = "handing records over"
)

// SegmentDocs returns how large segments should be once so many shelves have so many records.
func SegmentDocs(shelves int, records int64) int {
	return int(min(max(records/int64(segmentsPerShelf*max(shelves, 1)), leastDocs), index.MaxDocs))
}

// handOver moves the head's oldest records to shelves once it has a quarter too many. It leaves a quarter too few.
func (p *plan) handOver() {
	switch own := p.cfg.Store.MayLeave(); {
	case p.Fence != 0: // unless its job is running, that has failed or its process has died
		p.start(handingOver, nil, (*job).lift)
	case own > p.HeadRecords+p.HeadRecords/4 && p.canPlace() && !p.cfg.Store.AwaitsMerges():
		p.start(handingOver, nil, (*job).handOver)
	}
}

func (j *job) lift() error { return j.logAsIs(layout.Change{Step: layout.Lift}) }

func (j *job) handOver() (err error) {
	fence, err := j.log(layout.Fence, func(*store.Snapshot) (*layout.Change, error) { return &layout.Change{}, nil })
	if err != nil {
		return err
	}
	defer func() {
		if err != nil { // the fence holds merges up, and the next attempt may be far off
			_ = j.lift() // a later round lifts it otherwise
		}
	}()
	if err := j.await(j.cfg.Store.SettledAtFence); err != nil {
		return err
	}
	leaving, err := j.cfg.Store.Leaving(fence, j.base.HeadRecords-j.base.HeadRecords/4, mostLeaving)
	if err != nil {
		return err
	}
	defer leaving.Release()
	if leaving.Records == 0 {
		return j.lift()
	}
	pieces, moved, err := j.deal(leaving)
	if err != nil {
		return err
	}
	_, err = j.log(layout.HandOver, func(snap *store.Snapshot) (*layout.Change, error) {
		c := &layout.Change{Fence: fence, Until: leaving.Until, Clock: leaving.Clock}
		late, err := leaving.Late(snap, moved, len(pieces))
		if err != nil {
			return nil, err
		}
		outlines := [][]byte{snap.Shelved().Outline}
		for i, piece := range pieces {
			seg := layout.Segment{File: piece.File, Copies: piece.copies, Purge: j.base.PurgeBegun, Newest: leaving.Newest}
			c.Added, outlines = append(c.Added, layout.Added{Segment: seg, Deleted: late[i]}), append(outlines, piece.Outline)
		}
		c.Outline, err = shelf.JoinOutlines(outlines...)
		return c, err
	})
	return err
}

// piece is a new segment that is on all its shelves.
type piece struct {
	shelf.Description
	copies []int
}

// regions divides the map by where the records of a table are, with those of some more segments.
func regions(t *layout.Table, most int, more ...*index.Bounds) *index.Regions {
	for _, seg := range t.Segments {
		more = append(more, &seg.Bounds)
	}
	return index.RegionsOf(more, most)
}

// deal writes the records that leave as new segments, straight onto shelves. Moved is as in index.Cut.
func (j *job) deal(leaving *store.Leaving) (pieces []piece, moved [][]uint32, err error) {
	most := min(SegmentDocs(j.base.Count(layout.Active), j.base.Records+leaving.Records), leaving.MostDocs)
	cut, err := index.NewCut(leaving.Parts, regions(j.base, most, leaving.Bounds...), most, j.stopped)
	if err != nil {
		return nil, nil, err
	}
	pieces = make([]piece, cut.Pieces())
	size := leaving.Bytes / int64(max(len(pieces), 1))
	j.mu.Lock()
	fits := j.newPlan().hasRoomFor(size)
	j.mu.Unlock()
	if !fits { // a first copy that gets no second may have to stay for a day
		return nil, nil, errNoShelf
	}
	uploads, firsts := make([]io.Writer, len(pieces)), make([]*layout.Shelf, len(pieces))
	for i := range pieces {
		at, to, err := j.place(nil, size)
		if err != nil {
			return nil, nil, err
		}
		upload := j.cfg.Store.Shelves().NewUpload(to, j.stopFor(to))
		defer upload.Abandon()
		pieces[i].copies, uploads[i], firsts[i] = []int{at}, upload, to
	}
	// The pieces borrow no phrase book, since the head's have the text of hidden and deleted records.
	if err := cut.Deal(0, uploads, nil, j.stopped); err != nil {
		return nil, nil, err
	}
	for i := range pieces {
		p := &pieces[i]
		if p.Description, err = uploads[i].(*shelf.Upload).Seal(); err != nil {
			return nil, nil, err
		}
		j.noteKept(firsts[i], p.Digest)
		if p.copies, err = j.spread(p.File, p.copies...); err != nil {
			return nil, nil, err
		}
	}
	return pieces, cut.Moved, nil
}

// adopt adds the segments that a load has left on the shelves.
func (p *plan) adopt() {
	for at, w := range p.seen {
		for _, name := range slices.Sorted(maps.Keys(w.files)) {
			held := w.files[name]
			if p.offered(held) && w.hasSound(name) && p.Shelves[at].Service == layout.Active && p.canPlace() {
				name := fmt.Sprintf("adopting the load %s at %s", layout.LoadOf(held.Load), p.Shelves[at].Addr)
				p.assign(p.start(name, nil, func(j *job) error { return j.adopt(at, held) }), at, 0)
			}
		}
	}
}

// offered reports whether a file waits to be adopted.
func (p *plan) offered(held shelf.Held) bool {
	return held.Load != "" && !p.Load.Has(held.Load)
}

// takesLoad returns nil if the archive has no records but those of a load. Nothing has compared its ids with any others.
func takesLoad(t *layout.Table, own int64, load string) error {
	if own > 0 || t.Records > 0 && t.Load.Name != layout.LoadOf(load) {
		return errors.New("the archive has other records, and only one that has none can adopt a load")
	}
	return nil
}

func (j *job) adopt(at int, held shelf.Held) error {
	if err := takesLoad(j.base, j.cfg.Store.OwnRecords(), held.Load); err != nil {
		return err
	}
	described, err := j.keep(at, held.Digest, 0)
	if err != nil {
		return err
	}
	if described.Bounds.Hidden > 0 {
		return errors.New("it has records with a visibility or an embargo, which must be written to the node")
	}
	j.adopts = true
	copies, err := j.spread(described.File, at)
	if err != nil {
		return err
	}
	outline, err := shelf.DecodeOutline(described.Outline)
	if err != nil {
		return err
	}
	j.expectMore(held.Load, described.Bounds.Docs)
	defer j.expectMore(held.Load, described.Bounds.Docs)
	defer j.cfg.Widen(outline)()
	_, err = j.log(layout.Adopt, func(snap *store.Snapshot) (*layout.Change, error) {
		t, seg := snap.Shelved(), layout.Segment{File: described.File, Copies: copies, Newest: snap.Seq() + 1}
		seg.Purge = t.PurgeBegun // none of its records has been deleted
		joined, err := shelf.JoinOutlines(t.Outline, described.Outline)
		c := &layout.Change{Load: held.Load, Added: []layout.Added{{Segment: seg}}, Outline: joined}
		return c, errors.Join(err, takesLoad(t, snap.Records()-t.Records, held.Load))
	})
	// An entry that has failed may still be pending, and the summary must cover it for as long as it can be shown.
	last, pause := j.cfg.Store.Last(), j.cfg.Host.NewSignal()
	for err != nil && !j.closed.Load() && j.cfg.Store.Seq() < min(last, j.cfg.Store.Last()) {
		pause.Wait(roundEvery / 4)
	}
	return err
}

// expectMore has merges and moves wait for the next piece of a load, after one with so many docs. If the load names its
// size they wait longer, but only until it is whole. Folds then wait too, but only for the next piece.
func (j *job) expectMore(piece string, docs int) {
	const slack = time.Minute
	j.mu.Lock()
	defer j.mu.Unlock()
	now, wait := j.cfg.Host.Now(), time.Duration(docs)*buildTime
	switch t, size := j.table(), layout.SizeOfLoad(piece); {
	case size == 0:
		j.loadingUntil = max(j.loadingUntil, now+wait)
	case t.Records+t.Dead < size:
		j.loadingUntil = max(j.loadingUntil, now+LoadPatience)
		j.cfg.Store.Shelves().ExpectSegments(now + 2*wait + slack)
	default:
		j.loadingUntil = 0
		j.cfg.Store.Shelves().ExpectSegments(0)
	}
}
