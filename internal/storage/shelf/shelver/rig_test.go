package shelver

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/query/querytest"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
)

// rig is a head with a mirror and shelves, in virtual time, and a twin that takes the same writes and has no shelves.
type rig struct {
	*testing.T
	*rand.Rand
	began      time.Time
	running    sync.WaitGroup
	home       *vfs.Mem
	settings   Settings
	epoch      atomic.Uint64
	floor      atomic.Uint64 // the most that Authority gives
	follows    atomic.Bool
	serial     int
	ofEachKind bool          // new records have every kind of value
	memory     int64         // of each shelf that starts
	delay      time.Duration // before each call for a file, so that jobs take time
	logged     strings.Builder

	disks              [2]*vfs.Mem
	head, mirror, twin *store.Store
	shelver            *Shelver
	stopUpkeep         func()

	mu      sync.Mutex
	shelves []*machine
	watcher func(*shelf.Request) // see watch
}

type machine struct {
	home, data *vfs.Mem
	server     *server.Server // nil while it is stopped
	session    *server.Session
	paused     bool
	lag        time.Duration // of its replies
	work       time.Duration // before it replies to a read, while it answers pings and surveys at once
	fails      bool          // at the end of that time
	behind     time.Duration // what it tells a head
}

func inRig(t *testing.T, shelves int, headRecords int64, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, Rand: rand.New(rand.NewPCG(uint64(shelves), uint64(headRecords))), began: time.Now(), home: vfs.NewMem()}
		r.settings, r.disks = Settings{HeadRecords: headRecords, Copies: 2}, [2]*vfs.Mem{vfs.NewMem(), vfs.NewMem()}
		r.floor.Store(math.MaxUint64)
		for range shelves {
			r.addShelf("")
		}
		r.twin = r.open(store.Config{FS: vfs.NewMem()})
		r.start()
		defer func() {
			r.stop()
			for i := range r.shelves {
				r.stopShelf(i)
			}
			r.running.Wait()
		}()
		test(r)
	})
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) Go(f func())             { r.running.Go(f) }
func (r *rig) Now() time.Duration      { return time.Since(r.began) }
func (r *rig) NewSignal() shelf.Signal { return make(signal, 1) }

type signal chan struct{}

func (s signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) Wait(d time.Duration) bool {
	select {
	case <-s:
		return true
	case <-time.After(d):
		return false
	}
}

func (r *rig) Call(to *layout.Shelf, lane shelf.Lane, request []byte, done func([]byte, error)) func() {
	if lane == shelf.Bulk {
		time.Sleep(r.delay)
	}
	r.mu.Lock()
	m := *r.shelves[to.Key[0]]
	req, err := shelf.ParseRequest(request)
	if err == nil && r.watcher != nil {
		r.watcher(&req)
	}
	r.mu.Unlock()
	reads := slices.Contains([]shelf.Op{shelf.OpSearch, shelf.OpBodies, shelf.OpFind, shelf.OpStats}, req.Op)
	if m.server == nil {
		done(nil, shelf.ErrUnreachable)
	} else if reads && m.fails {
		time.AfterFunc(m.work, func() { done(nil, shelf.ErrUnreachable) })
	} else if reads && m.work > 0 && !m.paused {
		return m.session.Handle(bytes.Clone(request), func(reply []byte) {
			reply = append(req.AppendLag(nil, m.behind), reply...)
			time.AfterFunc(m.work+m.lag, func() { done(reply, nil) })
		})
	} else if m.lag > 0 {
		return m.session.Handle(bytes.Clone(request), func(reply []byte) {
			reply = bytes.Clone(reply)
			time.AfterFunc(m.lag, func() { done(reply, nil) })
		})
	} else if !m.paused {
		return m.session.Handle(bytes.Clone(request), func(reply []byte) { done(append(req.AppendLag(nil, m.behind), reply...), nil) })
	}
	return func() {}
}

// watch shows each request for a shelf to a function, unless that is nil.
func (r *rig) watch(watcher func(*shelf.Request)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watcher = watcher
}

func (r *rig) change(i int, do func(*machine)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do(r.shelves[i])
}

func (r *rig) addShelf(site string) {
	i := len(r.shelves)
	r.mu.Lock()
	r.shelves = append(r.shelves, &machine{home: vfs.NewMem(), data: vfs.NewMem()})
	r.mu.Unlock()
	r.startShelf(i)
	r.settings.Shelves = append(r.settings.Shelves, Listed{Addr: fmt.Sprintf("m%d:1", i), Key: layout.Key{byte(i), 1}, Site: site})
	r.must(r.settings.Save(r.home))
}

func (r *rig) startShelf(i int) {
	s, err := server.Open(server.Config{Home: r.shelves[i].home, Data: r.shelves[i].data, Archive: "a", Host: r, Cores: 2, Memory: r.memory, Nonce: r.Uint64(), Failed: func(err error) { r.Log(err) }})
	r.must(err)
	r.change(i, func(m *machine) { m.server, m.session = s, s.Connect() })
}

func (r *rig) stopShelf(i int) {
	if m := *r.shelves[i]; m.server != nil {
		r.change(i, func(m *machine) { m.server = nil })
		m.session.Close()
		m.server.Close()
		synctest.Wait()
	}
}

// swapDisk restarts a shelf with other data.
func (r *rig) swapDisk(i int, data *vfs.Mem) {
	r.stopShelf(i)
	r.change(i, func(m *machine) { m.data = data })
	r.startShelf(i)
}

func (r *rig) open(cfg store.Config) *store.Store {
	cfg.Archive, cfg.Shelves = "a", r
	cfg.Clock = func() clock.Instant { return clock.Instant{Mono: r.Now(), Wall: time.Now().UnixMicro()} }
	s, err := store.Open(cfg)
	r.must(err)
	return s
}

func (r *rig) start() {
	head, mirror := r.open(store.Config{FS: r.disks[0], Mirrored: true}), r.open(store.Config{FS: r.disks[1]})
	r.head, r.mirror = head, mirror
	r.epoch.Add(1)
	r.shelver = New(Config{
		Store: head, Host: r, Home: r.home, Log: slog.New(slog.NewTextHandler(io.MultiWriter(r.Output(), &r.logged), nil)),
		Authority: func() (bool, uint64, uint64) {
			return !r.follows.Load(), r.epoch.Load(), min(head.Seq(), r.floor.Load())
		},
		WantLead: func() { r.follows.Store(false) },
		Write:    func(op store.Op, _ func() bool) (uint64, error) { return head.Apply([]store.Op{op}) },
		Widen:    func(*summary.Summary) func() { return func() {} },
	})
	r.shelver.Start()
	ended, done := make(signal, 1), make(signal, 1)
	r.stopUpkeep = func() { ended.Notify(); <-done }
	go func() {
		defer done.Notify()
		for turn := 0; !ended.Wait(30 * time.Millisecond); turn++ {
			_, err := head.Tidy()
			if turn%7 == 0 && err == nil { // so that the two machines' segments differ
				_, err = mirror.Tidy()
			}
			if err != nil {
				r.Error(err)
			}
		}
	}()
}

func (r *rig) stop() {
	r.shelver.Close()
	time.Sleep(time.Second)
	r.stopUpkeep()
}

// crash cuts the power of the head and the mirror, and starts them again.
func (r *rig) crash() {
	r.stop()
	r.ship()
	r.disks = [2]*vfs.Mem{r.disks[0].Crash(r.Uint64()), r.disks[1].Crash(r.Uint64())}
	r.start()
}

func (r *rig) ship() {
	for until := r.head.Seq(); r.mirror.Seq() < until; {
		commits, last, err := r.head.AppendCommits(nil, r.mirror.Seq(), until, 1<<30)
		r.must(err)
		r.must(r.mirror.Follow(commits))
		r.head.Shipped(last, false)
	}
}

func (r *rig) record(id, word string) *record.Record {
	r.serial++
	when := time.Date(2020, 1, 1+r.IntN(400), 0, 0, 0, 0, time.UTC) // many tie
	more := ""
	if r.ofEachKind {
		more = querytest.Properties(r.Rand)
	}
	made, err := record.Parse(fmt.Appendf(nil,
		`{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%d,%d]},"properties":{%s"datetime":%q,"title":"survey w%d w%d %s","keywords":["k%d"],"n":%d}}`,
		id, r.IntN(40), r.IntN(40), more, when.Format(time.RFC3339), r.IntN(5), r.IntN(50), word, r.IntN(9), r.serial))
	r.must(err)
	return made
}

// apply requires the head and the twin to give a batch the same outcome.
func (r *rig) apply(ops ...store.Op) {
	r.Helper()
	_, got := r.head.Apply(ops)
	if _, want := r.twin.Apply(ops); fmt.Sprint(got) != fmt.Sprint(want) {
		r.Fatalf("a write gave %v, and with no shelves %v", got, want)
	}
	r.ship()
}

func (r *rig) fill(records int) {
	ops := make([]store.Op, records)
	for i := range ops {
		ops[i].Record = r.record(fmt.Sprint("r", r.serial), "")
	}
	r.apply(ops...)
	r.settle()
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for began := time.Now(); !holds(); time.Sleep(100 * time.Millisecond) {
		if r.ship(); time.Since(began) > 3*time.Minute {
			r.Fatalf("%s: it did not happen: %+v", what, *r.shelver.Status())
		}
	}
}

// settle waits until all copies are there and no job has run for a while.
func (r *rig) settle() {
	r.Helper()
	calm := 0
	r.eventually("the shelves settle", func() bool {
		if st := r.shelver.Status(); st.Short > 0 || len(st.Work) > 0 || st.HeadRecords > r.settings.HeadRecords*5/4 {
			calm = -1
		}
		calm++
		return calm > 25
	})
}

func (r *rig) anySearch() (*query.Query, query.Page, store.Fetch) {
	text, err := query.ParseText([]string{"survey", "w1", "w2 OR w40", "w17", "absent", "w3 AND NOT w4"}[r.IntN(6)])
	r.must(err)
	conditions := []*query.Query{text}
	if r.IntN(2) == 0 {
		west, south := float64(r.IntN(40)), float64(r.IntN(40))
		box, _ := geo.BoxShape(west, south, west+9, south+9)
		region, err := geo.NewRegion(box)
		r.must(err)
		conditions = append(conditions, query.Intersecting(region))
	}
	day := func() record.Time { return record.TimeOf(time.Date(2020, 1, 1+r.IntN(400), 0, 0, 0, 0, time.UTC)) }
	if a, b := day(), day(); r.IntN(3) == 0 {
		conditions = append(conditions, query.Overlapping(record.Span{Start: min(a, b), End: max(a, b)}))
	}
	q := query.All(conditions...)
	p := query.Page{Order: []query.Order{query.Newest, query.Oldest, query.Relevance}[r.IntN(3)], Limit: []int{0, 1, 3, 10, 5000}[r.IntN(5)], Count: r.IntN(3) == 0}
	if p.Order == query.Relevance {
		p.Weights = query.WeightsOf(100, 400, slices.Repeat([]int64{7}, len(q.ScoredWords())))
	} else if r.IntN(3) == 0 {
		p.After = &query.Position{Rank: p.Order.Rank(day()), Archive: "a", ID: fmt.Sprint("r", r.IntN(300))}
	} else if r.IntN(3) == 0 {
		p.Floor = new(p.Order.Rank(day()))
	}
	if p.Count && r.IntN(2) == 0 {
		p.Limit, p.Groupings = 0, []bucket.Grouping{{Kind: bucket.Keyword, Limit: 3}, {Kind: bucket.Month, Limit: 100}}
	}
	return q, p, store.Fetch{Hits: []int{0, 2, 5000}[r.IntN(3)], Bytes: []int{1, 700, 1 << 20}[r.IntN(3)]}
}

// compare requires the head and the mirror to answer as the twin does.
func (r *rig) compare(searches int) {
	r.Helper()
	for range searches {
		r.ship()
		q, p, f := r.anySearch()
		gets := []store.Op{{Kind: store.Delete, ID: fmt.Sprint("r", r.IntN(r.serial+1))}, {Kind: store.Delete, ID: fmt.Sprint("r", r.IntN(r.serial+1))}}
		read := func(s *store.Store) (all []any) {
			snap := s.Snapshot()
			defer snap.Release()
			var found store.Result
			r.must(snap.Search(&found, q, p, f, nil))
			for _, hit := range found.Hits {
				all = append(all, hit.Rank, strings.Clone(hit.ID), string(hit.Body))
			}
			for i := 0; i < min(len(found.Hits), 20) && f.Hits == 0; i++ {
				body, err := snap.FirstBody(found.Hits[i:], 1000)
				all = append(all, string(body), err)
			}
			records, words, holders, err := snap.WordStats(q.ScoredWords(), func() bool { return false })
			body, ok, getErr := snap.Get(gets[0].ID)
			var bodies [2]string
			r.must(snap.GetAll(gets, func(i int, body []byte) { bodies[i] = string(body) }))
			return append(all, found.More && p.Groupings == nil, found.Count, fmt.Sprint(found.Tables), records, words, holders, err, string(body), ok, getErr, bodies)
		}
		want := read(r.twin)
		for _, s := range []*store.Store{r.head, r.mirror} {
			if got := read(s); !reflect.DeepEqual(got, want) {
				r.Fatalf("%v, %+v, %+v:\n got %v\nwant %v", q, p, f, got, want)
			}
		}
	}
}

func (r *rig) files(i int) []string { return r.shelves[i].data.Names() }
