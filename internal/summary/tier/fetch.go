package tier

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/ratelimit"
)

// A layer in a file is read through the process's page cache, and a look-up never waits in the middle. It notes the pages
// that the cache lacks, and fails. Its caller, who knows what locks it holds, may then have those of many look-ups read in
// one batch, and try again.

// lackedPage is a page of a layer's file.
type lackedPage struct {
	layer *Layer
	at    uint64
}

// lack notes the pages of some bytes of a filed layer that are not in memory. Look-ups in order often lack the same ones.
func (r *reader) lack(l *Layer, from, to uint32) {
	const lately = 4
	for at := l.at + uint64(from); at < l.at+uint64(to); at = at | (pagecache.PageBytes - 1) + 1 {
		p := lackedPage{l, at &^ (pagecache.PageBytes - 1)}
		if !l.file.Holds(at, 1) && !slices.Contains(r.lacking[max(len(r.lacking)-lately, 0):], p) {
			r.lacking = append(r.lacking, p)
		}
	}
}

// Await reads the pages that were lacking since the last call, and reports whether it got to their end. Stop, unless it is
// nil, is polled while the disk is waited for. Reads that have begun go on without the caller.
func (r *reader) Await(stop func() bool) bool {
	const batchPages, roundPages = 64, 256
	defer r.forget()
	r.pages.Stop = stop
	for round := range slices.Chunk(r.lacking, roundPages) {
		for batch := range slices.Chunk(round, batchPages) {
			for _, p := range batch {
				r.pages.Want(p.layer.file, p.at, 1)
			}
			r.pages.Start()
			for _, p := range batch {
				if !p.layer.file.Holds(p.at, 1) {
					r.fromDisk++
				}
			}
		}
		for _, p := range round {
			var one [1]byte
			if err := r.pages.Read(p.layer.file, one[:], p.at); errors.Is(err, pagecache.ErrStopped) {
				return false
			} else if err != nil {
				p.layer.damaged.Store(true)
			}
		}
	}
	return true
}

func (r *reader) forget() {
	clear(r.lacking)
	r.lacking = r.lacking[:0]
}

// spareReads limits the pages that the disk gives to the look-ups which only save work: a sixth of an ordinary disk.
var (
	spareReads = ratelimit.Limit{PerSecond: 500, Burst: 2000}
	spare      = struct {
		sync.Mutex
		bucket ratelimit.Bucket
		since  time.Time
	}{since: time.Now().Add(-time.Hour)}
)

// awaitIfIdle is Await for such a look-up. It adds nothing to a disk that is behind.
func (r *reader) awaitIfIdle(stop func() bool) bool {
	const behind = 20 * time.Millisecond
	spare.Lock()
	allowed := spareReads.Has(spare.bucket, time.Since(spare.since), 1)
	spare.Unlock()
	if !allowed || pagecache.Shared().Backlog() > behind {
		r.forget()
		return false
	}
	r.fromDisk = 0
	done := r.Await(stop)
	spare.Lock()
	defer spare.Unlock()
	spareReads.Borrow(&spare.bucket, time.Since(spare.since), r.fromDisk)
	return done
}

// End follows the look-ups of one search or write. The cache counts them as one use of each page.
func (r *reader) End() {
	r.forget()
	r.pages.Reset()
}

// AtOnce is the stop of a caller that cannot wait for the disk. It still gets the pages that the kernel has.
func AtOnce() bool { return true }

// After returns a stop that lets the disk be waited for so long, from the first wait.
func After(patience time.Duration) (stop func() bool) {
	var began time.Time
	return func() bool {
		if began.IsZero() {
			began = time.Now()
		}
		return time.Since(began) >= patience
	}
}

// Fetcher brings into memory what Open, AppendSent or Store will read of filed layers, so that those need not wait. Its
// zero value is ready.
type Fetcher struct{ reader }

// ForOpen adds what opening a layer reads of those below it.
func (f *Fetcher) ForOpen(label *Label, below *Slice) {
	depth := label.Shape.depth
	for _, l := range slices.Backward(below.layers()) {
		if depth > l.Shape.depth || depth <= l.crest.depth() {
			return
		}
		if depth <= l.Shape.depth-l.omitted {
			f.add(l, l.nodeAt(depth, 0), l.nodeAt(depth+1, 0))
			return
		}
		f.ForStore(l)
		depth = l.Shape.depth
	}
}

// ForSent adds what AppendSent reads.
func (f *Fetcher) ForSent(l *Layer, offset, n int) {
	f.add(l, uint32(headerSize+offset), uint32(headerSize+min(offset+n, l.SentSize())))
}

// ForStore adds all of a layer.
func (f *Fetcher) ForStore(l *Layer) { f.add(l, 0, l.sumsAt) }

func (f *Fetcher) add(l *Layer, from, to uint32) {
	const most = 16 << 20 // more would push its own start out of a small cache
	if l.file != nil && from < to {
		from, to, sumsFrom, sumsTo := l.summedAround(from, min(to, from+most))
		f.lack(l, from, to)
		f.lack(l, sumsFrom, sumsTo)
	}
}

// Fetch is Await and End.
func (f *Fetcher) Fetch(stop func() bool) bool {
	defer f.End()
	return f.Await(stop)
}
