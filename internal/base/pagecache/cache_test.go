package pagecache

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/vfs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// way is how a test's file reaches the cache.
type way struct {
	vfs.DiskMapping
	resident bool
	buffered *os.File // if not nil, the filesystem refuses direct reads
	fd       int      // of buffered; taken once, as a mapping's is, since a read ahead may outlast the file
}

func (w way) Resident(at, n uint64) []byte {
	if w.resident {
		return w.DiskMapping.Resident(at, n)
	}
	return nil
}

func (w way) Descriptor() (int, bool) {
	if w.buffered != nil {
		return w.fd, false
	}
	return w.DiskMapping.Descriptor()
}

// twin is a file, and what it holds.
type twin struct {
	*File
	mapping vfs.Mapping
	path    string
	content []byte
}

var ways = []string{"direct", "buffered", "resident", "heap"}

func newTwin(t testing.TB, c *Cache, how string, seed byte, size int) *twin {
	dir := t.TempDir()
	w := &twin{path: filepath.Join(dir, "f"), content: make([]byte, size)}
	must(rand.NewChaCha8([32]byte{seed}).Read(w.content))
	disk := vfs.OS(dir)
	if how == "heap" {
		disk = vfs.NewMem()
	}
	must(0, vfs.WriteFile(disk, "f", w.content))
	if w.mapping = must(disk.Map("f")); how != "heap" {
		through := way{DiskMapping: w.mapping.(vfs.DiskMapping), resident: how == "resident"}
		if how == "buffered" {
			through.buffered = must(os.Open(w.path))
			through.fd = int(through.buffered.Fd())
			t.Cleanup(func() { through.buffered.Close() })
		}
		w.mapping = through
	}
	w.File = c.Open(w.mapping, uint64(size), func(page uint32, content []byte) bool {
		return bytes.Equal(content, w.content[int(page)*PageBytes:min(int(page+1)*PageBytes, size)])
	})
	return w
}

func (w *twin) expect(t *testing.T, r *Reader, at, n int) {
	t.Helper()
	got := make([]byte, n)
	if err := r.Read(w.File, got, uint64(at)); err != nil || !bytes.Equal(got, w.content[at:at+n]) {
		t.Errorf("%d bytes at %d are wrong; error %v", n, at, err)
	}
}

// Frames are reused, given back and wiped all the while that they are read.
func TestReadsAgreeWithTheFilesInATinyCache(t *testing.T) {
	for _, frames := range []int64{1, 6, 40} {
		c := New(frames * PageBytes)
		var files []*twin
		for i, how := range ways {
			files = append(files, newTwin(t, c, how, byte(i), 20*PageBytes+i*1000))
		}
		var readers, others sync.WaitGroup
		var done atomic.Bool
		for seed := range uint64(8) {
			readers.Go(func() {
				dice, r := rand.New(rand.NewPCG(seed, 1)), new(Reader)
				for range 400 {
					w := files[dice.IntN(len(files))]
					at := dice.IntN(len(w.content))
					n := dice.IntN(min(len(w.content)-at, 3*PageBytes) + 1)
					switch dice.IntN(8) {
					case 0:
						r.Warm(w.File, uint64(at), uint64(n))
					case 1:
						r.Want(w.File, uint64(at), uint64(n))
						r.Start()
					case 2:
						r.Reset()
					default:
						w.expect(t, r, at, n)
					}
				}
			})
		}
		others.Go(func() {
			for i := int64(0); !done.Load() && i < 50; i++ {
				c.Resize((i%frames + 1) * PageBytes)
				w := newTwin(t, c, ways[i%3], 9, 5*PageBytes)
				r := new(Reader)
				w.expect(t, r, 0, 2*PageBytes)
				r.Want(w.File, 0, 5*PageBytes)
				r.Start()
				must(0, w.mapping.Close())
			}
		})
		readers.Wait()
		done.Store(true)
		others.Wait()
	}
}

// Two pages take turns in one frame, so a copy is often overtaken.
func TestAFrameThatIsReusedDuringACopyIsNoticed(t *testing.T) {
	w := newTwin(t, New(PageBytes), "resident", 1, 2*PageBytes)
	var readers sync.WaitGroup
	for i := range 4 {
		readers.Go(func() {
			r := new(Reader)
			for n := 0; n < 20_000 && !t.Failed(); n++ {
				w.expect(t, r, i%2*PageBytes, PageBytes)
			}
		})
	}
	readers.Wait()
}

func TestWantedPagesComeInOneRoundAndNeighboursInOneRead(t *testing.T) {
	for _, how := range ways[:2] {
		c, r := New(1<<20), new(Reader)
		w := newTwin(t, c, how, 1, 50*PageBytes)
		r.Want(w.File, 10*PageBytes, 3*PageBytes)
		r.Warm(w.File, 30*PageBytes, 1)
		for _, page := range []int{9, 10, 12, 30} {
			w.expect(t, r, page*PageBytes, 100)
		}
		if r.Reset(); c.Cold() || !w.Holds(9*PageBytes, 4*PageBytes) || w.Holds(9*PageBytes, 4*PageBytes+1) {
			t.Errorf("%s: the wrong pages are held", how)
		}
		if s := c.Stats(); s.Reads != 2 || s.Waits > 1 || s.Misses != 5 || s.Hits != 4 || s.Queued != 0 {
			t.Errorf("%s: %+v", how, s)
		}
	}
}

func TestAShortGapIsReadAcrossEvenIfItIsHeld(t *testing.T) {
	c, r := New(1<<20), new(Reader)
	w := newTwin(t, c, "direct", 1, 9*PageBytes)
	c.cold.Store(coldest)
	w.expect(t, r, 2*PageBytes, 1)
	r.Want(w.File, 0, 1)
	w.expect(t, r, 5*PageBytes, 1)
	if w.expect(t, r, 0, 6*PageBytes); c.Stats().Reads != 2 || c.frames.ends[freeQueue].len != 1 {
		t.Errorf("%d frames are free, and %+v", c.frames.ends[freeQueue].len, c.Stats())
	}
}

func TestDamageIsReportedAndNotKept(t *testing.T) {
	for _, how := range ways[:3] {
		w, r := newTwin(t, New(1<<20), how, 1, 9*PageBytes), new(Reader)
		file := must(os.OpenFile(w.path, os.O_WRONLY, 0))
		defer file.Close()
		must(file.WriteAt([]byte{^w.content[PageBytes]}, PageBytes))
		must(0, file.Truncate(8*PageBytes))
		r.Want(w.File, 0, 9*PageBytes)
		w.expect(t, r, 0, PageBytes)
		for page, want := range map[uint64]error{1: ErrUnsound, 8: ErrUnreadable} {
			if err := r.Read(w.File, make([]byte, 1), page*PageBytes+9); !errors.Is(err, want) {
				t.Errorf("%s: page %d: %v", how, page, err)
			}
		}
		must(file.WriteAt(w.content, 0))
		w.expect(t, r, 0, len(w.content))
	}
}

// stall makes the reads of a file hang, and returns what ends that.
func stall(w *twin) (resume func()) {
	gate, check := make(chan struct{}), w.check
	w.check = func(page uint32, content []byte) bool {
		<-gate
		return check(page, content)
	}
	return func() { close(gate) }
}

func TestAWaitEndsWithItsReaderAndTheReadIsShared(t *testing.T) {
	c := New(1 << 20)
	w := newTwin(t, c, "direct", 1, 3*PageBytes)
	resume := stall(w)
	for range 2 {
		polls := 0
		r := Reader{Stop: func() bool { polls++; return polls > 2 }}
		if err := r.Read(w.File, make([]byte, 1), 0); !errors.Is(err, ErrStopped) {
			t.Fatal(err)
		}
	}
	if c.Backlog() < pollEvery || c.Stats().Queued != 1 {
		t.Errorf("a backlog of %v, and %+v", c.Backlog(), c.Stats())
	}
	resume()
	if w.expect(t, new(Reader), 0, 10); c.Stats().Reads != 1 || c.Backlog() != 0 {
		t.Errorf("a backlog of %v, and %+v", c.Backlog(), c.Stats())
	}
}

func TestClosingWipesPagesEvenIfTheyAreBeingRead(t *testing.T) {
	c, r := New(1<<20), new(Reader)
	w := newTwin(t, c, "direct", 1, 30*PageBytes)
	w.expect(t, r, 0, 10*PageBytes)
	resume := stall(w)
	r.Want(w.File, 20*PageBytes, 5*PageBytes)
	b := r.send()
	must(0, w.mapping.Close())
	resume()
	<-b.done
	if slices.Max(c.arena) != 0 || c.frames.ends[freeQueue].len != 15 || len(c.files) != 0 {
		t.Errorf("something is left; %d frames are free", c.frames.ends[freeQueue].len)
	}
}

func TestAReadThatHangsKeepsOnlyItsOwnFrameFromBeingGivenBack(t *testing.T) {
	const frames, kept = 1500, 100
	c, r := New(frames*PageBytes), new(Reader)
	w, slow := newTwin(t, c, "resident", 1, (frames-1)*PageBytes), newTwin(t, c, "direct", 2, PageBytes)
	w.expect(t, r, 0, len(w.content))
	resume := stall(slow)
	r.Want(slow.File, 0, 1)
	b := r.send()
	c.Resize(kept * PageBytes)
	if s := c.Stats(); s.Bytes != kept*PageBytes || slices.Max(c.arena[kept*PageBytes:(frames-1)*PageBytes]) != 0 {
		t.Errorf("memory was not given back: %+v", s)
	}
	resume()
	<-b.done
	slow.expect(t, r, 0, PageBytes)

	c.Resize(frames * PageBytes) // and it grows again, around that frame
	if w.expect(t, r, 0, len(w.content)); !w.Holds(0, uint64(len(w.content))) || !slow.Holds(0, PageBytes) {
		t.Error("a frame is out of use")
	}
	if c.Resize(PageBytes); slices.Max(c.arena[PageBytes:]) != 0 {
		t.Error("something is left")
	}
}

func TestAVirtualClockGoesOnAfterAReadOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTwin(t, New(1<<20), "direct", 1, 30*PageBytes)
		for _, page := range []int{0, 20} {
			w.expect(t, &Reader{Stop: func() bool { return false }}, page*PageBytes, 10)
			time.Sleep(time.Hour)
		}
	})
}

func TestPagesInUseOutlastAScan(t *testing.T) {
	const frames, hot = 100, 50
	w, r := newTwin(t, New(frames*PageBytes), "resident", 1, 10*frames*PageBytes), new(Reader)
	for range 2 {
		w.expect(t, r, 0, hot*PageBytes)
		r.Reset()
	}
	for page := hot; page < 10*frames; page++ {
		w.expect(t, r, page*PageBytes, 10)
		w.expect(t, r, page*PageBytes+10, 10)
	}
	if !w.Holds(0, hot*PageBytes) {
		t.Error("the scan displaced them")
	}
}

func TestAColdCacheReadsTheLikeliestPartsIntoItsSpareRoom(t *testing.T) {
	c := New(1200 * PageBytes)
	w, closed := newTwin(t, c, "direct", 1, 2000*PageBytes), newTwin(t, c, "direct", 2, PageBytes)
	w.Expect(func() Forecast {
		return Forecast{Certain: {{1500*PageBytes + 5, 1800*PageBytes + 5}}, Possible: {{0, 1400 * PageBytes}}}
	})
	closed.Expect(func() Forecast { panic("the file is closed") })
	must(0, closed.mapping.Close())
	if c.Preload(); c.Stats().Reads != 0 {
		t.Error("it read before searches had needed the disk")
	}
	for _, page := range []int{1900, 1950, 1999} {
		w.expect(t, new(Reader), page*PageBytes, 1)
	}
	c.Preload()
	if s := c.Stats(); !w.Holds(1500*PageBytes+5, 300*PageBytes) || !w.Holds(0, 512*PageBytes) || !w.Holds(1999*PageBytes, 1) || s.Reads != 16 {
		t.Errorf("%+v", s)
	}
}

func TestExpectedPagesDisplaceOthersWithinTheirQuotaAndOutlastThem(t *testing.T) {
	for _, likely := range []uint64{500, 2000} {
		c := New(1600 * PageBytes)
		w := newTwin(t, c, "direct", 1, 8000*PageBytes)
		scan := func(from, to int) {
			for page := from; page < to; page += 20 {
				w.expect(t, new(Reader), page*PageBytes, 20*PageBytes)
			}
		}
		heldOf := func(from, to uint64) (n uint64) {
			for page := from; page < to; page++ {
				if w.Holds(page*PageBytes, 1) {
					n++
				}
			}
			return n
		}
		scan(2000, 4000)
		w.Expect(func() Forecast { return Forecast{Certain: {{0, 10 * PageBytes}}, Likely: {{0, likely * PageBytes}}} })
		c.Preload()
		scan(4000, 8000)
		if held := heldOf(0, likely); heldOf(0, 10) != 10 || held < min(likely, 1200-batchPages) || held > 1200 {
			t.Errorf("%d of %d expected pages are held", held, likely)
		}
		if likely > 1200 {
			continue
		}
		for range 6 {
			scan(2000, 8000)
		}
		if unused := heldOf(0, likely); unused > likely/4 {
			t.Errorf("in the end it holds %d pages that nobody used", unused)
		}
	}
}

// Each cache fills to its limit or its need at once, and all look at the same moment.
func TestProcessesDivideTheSpareMemory(t *testing.T) {
	const gib = 1 << 30
	sizers := slices.Repeat([]sizer{newSizer(10 * gib)}, 3)
	settle := func(total int64, held, needs []int64) (left int64) {
		for range 200 {
			left = total
			for _, h := range held {
				left -= h
			}
			for i := range held {
				held[i] = min(sizers[i].fairSize(held[i], left), needs[i])
			}
		}
		return left
	}
	held := make([]int64, 3)
	if settle(10*gib, held, []int64{99 * gib, 0, 0}); held[0] < 7*gib || held[0] > 8*gib {
		t.Errorf("one alone has %d MiB", held[0]>>20)
	}
	if left := settle(10*gib, held, []int64{99 * gib, 99 * gib, gib / 10}); held[1] < held[0]/3 || held[2] < gib/11 || left < gib/2 {
		t.Errorf("three have %v, and leave %d", held, left)
	}
	for range 100 {
		sizers[1].note(1000, time.Second)
	}
	if left := settle(10*gib, held, []int64{99 * gib, 99 * gib, gib / 10}); held[1] < 3*held[0] || held[0] < gib || left < gib/3 {
		t.Errorf("once the second reads much, three have %v, and leave %d", held, left)
	}
	if left := settle(2*gib, held, []int64{99 * gib, 99 * gib, gib / 10}); left < sizers[0].headroom {
		t.Errorf("after programs have grown, three have %v, and leave %d", held, left)
	}
}

func TestWorkAsideIsLeftBehindAndRunsAlone(t *testing.T) {
	w, gate := newTwin(t, New(1<<20), "direct", 1, PageBytes), make(chan struct{})
	var began atomic.Int32
	for range 3 {
		polls := 0
		r := Reader{Stop: func() bool { polls++; return polls > 2 }}
		if err := r.Aside(w.File, func() { began.Add(1); <-gate }); !errors.Is(err, ErrStopped) {
			t.Fatal(err)
		}
	}
	close(gate)
	if err := new(Reader).Aside(w.File, func() { began.Add(10) }); err != nil || began.Load() != 11 {
		t.Errorf("%v, and %d began", err, began.Load())
	}
}

func TestPagesThatABatchHasNoRoomForGoWithTheNext(t *testing.T) {
	const wanted, apart = batchRequests * 3 / 2, 2 * gapPages
	c := New(16 << 20)
	w, r := newTwin(t, c, "direct", 1, wanted*apart*PageBytes), new(Reader)
	for i := range uint64(wanted) {
		r.Want(w.File, i*apart*PageBytes, 1)
	}
	for i := range wanted {
		w.expect(t, r, i*apart*PageBytes, 1)
	}
	if s := c.Stats(); s.Reads != wanted || s.Waits > 2 {
		t.Errorf("%+v", s)
	}
}

func TestAnIdleCacheReadsInOnlyLargeFilesThatTheKernelLacks(t *testing.T) {
	c := New(64 << 20)
	lacked, held, small := newTwin(t, c, "direct", 1, largeFile), newTwin(t, c, "resident", 2, largeFile), newTwin(t, c, "direct", 3, 4*PageBytes)
	for _, w := range []*twin{lacked, held, small} {
		w.Expect(func() Forecast { return Forecast{Likely: {{0, PageBytes}}, Possible: {{3 * PageBytes, 4 * PageBytes}}} })
	}
	s := newSizer(8 << 30)
	for _, step := range []struct {
		spare int64
		reads uint64
	}{{1 << 30, 0}, {2 << 30, 1}, {4 << 30, 2}} {
		c.idleUpTo.Store(uint32(s.idleUpTo(step.spare)))
		if c.Preload(); c.Stats().Reads != step.reads || c.Stats().Misses != step.reads || lacked.Holds(0, 1) != (step.reads > 0) {
			t.Errorf("with %d MiB spare: %+v", step.spare>>20, c.Stats())
		}
	}
	<-c.woken
}

func TestAMissOfAnExpectedPageBringsItsExpectedNeighbours(t *testing.T) {
	c := New(1200 * PageBytes)
	w := newTwin(t, c, "direct", 1, 100*PageBytes)
	w.outlook = newOutlook(Forecast{Likely: {{18 * PageBytes, 60 * PageBytes}}}, 100)
	for _, page := range []int{20, 80} {
		w.expect(t, new(Reader), page*PageBytes, 1)
	}
	if s := c.Stats(); !w.Holds(18*PageBytes, 6*PageBytes) || s.Reads != 2 || s.Misses != 7 {
		t.Errorf("%+v", s)
	}
}
