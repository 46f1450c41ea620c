package server_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/shelf/shelflink"
)

const docs = 600

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func never() bool { return false }

func keyOf(seed byte) (ed25519.PrivateKey, layout.Key) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return key, layout.Key(key.Public().(ed25519.PublicKey))
}

// running is a shelf on a real socket, with one segment, and a clock that can be put forward.
type running struct {
	*shelflink.Host
	ahead      atomic.Int64
	home, data *vfs.Mem
	server     *server.Server
	at         layout.Shelf
	head       *shelflink.Host
	file       *layout.File
	stop       func()
}

func (r *running) Now() time.Duration { return r.Host.Now() + time.Duration(r.ahead.Load()) }

func start(t testing.TB) *running {
	headKey, _ := keyOf(1)
	r := &running{home: vfs.NewMem(), data: vfs.NewMem(), head: shelflink.NewHost(headKey)}
	r.at.Addr = "127.0.0.1:0"
	r.open(t)
	t.Cleanup(func() { r.head.Close(); r.stop() })
	var records []*record.Record
	for i := range docs {
		made, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`, i))
		must(t, err)
		records = append(records, made)
	}
	upload := shelf.NewClient(r.head).NewUpload(&r.at, never)
	_, err := index.Write(upload, records, nil)
	must(t, err)
	described, err := upload.Seal()
	must(t, err)
	r.file = described.File
	return r
}

func (r *running) open(t testing.TB) {
	key, public := keyOf(2)
	_, head := keyOf(1)
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := shelflink.Listen(r.at.Addr)
	must(t, err)
	r.Host, r.at = shelflink.NewHost(key), layout.Shelf{Key: public, Addr: listener.Addr().String()}
	r.server, err = server.Open(server.Config{Home: r.home, Data: r.data, Heads: []layout.Key{head, firstMirror}, Host: r, Cores: 2, Nonce: rand.Uint64(), Failed: func(error) {}})
	must(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = shelflink.Serve(ctx, listener, key, r.server, func(error) {}) })
	r.stop = func() {
		cancel()
		serving.Wait()
		r.server.Close()
		r.Close()
	}
}

// crash cuts the shelf's power, and returns once the head reaches it again.
func (r *running) crash(t *testing.T) {
	r.stop()
	r.home, r.data = r.home.Crash(1), r.data.Crash(1)
	for r.open(t); shelf.TakeCensus(r.head, []layout.Shelf{r.at}, never).Problems[0] != nil; {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *running) do(req shelf.Request) error {
	req.Digest = r.file.Digest
	_, err := shelf.Do(r.head, &r.at, &req, never)
	return err
}

func (r *running) stamp(t *testing.T) uint64 {
	v, err := shelf.NewClient(r.head).Survey(&r.at, &shelf.Request{Op: shelf.OpSurvey}, never)
	must(t, err)
	return v.Files[0].Stamp
}

func TestAShelfSearchesExactlyTheVersionThatIsNamed(t *testing.T) {
	r, random := start(t), rand.New(rand.NewPCG(1, 2))
	var tables []*layout.Table
	for range 3 { // histories, as after a loss
		table, err := layout.None.Apply(&layout.Change{Step: layout.SetUp, Setup: layout.Setup{Shelves: []layout.Shelf{r.at}}, Added: []layout.Added{{Segment: layout.Segment{File: r.file, Copies: []int{0}}}}}, 1)
		for _, doc := range random.Perm(docs)[:400] {
			must(t, err)
			tables = append(tables, table)
			table, err = table.Without([]layout.Doc{{Segment: r.file.Digest.Name(), Doc: uint32(doc)}})
		}
	}
	clients, at := []*shelf.Client{shelf.NewClient(r.head), shelf.NewClient(r.head)}, 0
	for step := range 500 {
		if at = (at + random.IntN(9) - 3 + len(tables)) % len(tables); random.IntN(20) == 0 {
			at = (at + 400) % len(tables)
		}
		if step%200 == 100 {
			r.crash(t)
		}
		var found index.Result
		deleted := tables[at].Deleted[0].Docs
		must(t, clients[random.IntN(2)].Search(&found, tables[at], query.All(), query.Page{Limit: docs}, index.Fetch{}, shelf.Patience{}, nil, func(query.Page) error { return nil }))
		if len(found.Hits) != docs-len(deleted) || slices.ContainsFunc(found.Hits, func(hit index.Hit) bool { return slices.Contains(deleted, hit.Doc) }) {
			t.Fatalf("step %d: with %d deleted docs, it found %d or a deleted one", step, len(deleted), len(found.Hits))
		}
	}
}

func TestAShelfDropsOnlyAFileThatNobodyHasKeptOrReadSince(t *testing.T) {
	r := start(t)
	dropped := func(stamp uint64) bool {
		must(t, r.do(shelf.Request{Op: shelf.OpDrop, Epoch: 1, At: stamp}))
		return len(r.data.Names()) == 0
	}
	earlier := r.stamp(t)
	must(t, r.do(shelf.Request{Op: shelf.OpKeep, Epoch: 1}))
	if r.ahead.Add(int64(shelf.HoldTime)); dropped(earlier) {
		t.Fatal("a late drop has removed a file that was kept since")
	}
	must(t, r.do(shelf.Request{Op: shelf.OpHold, Names: []layout.Name{r.file.Digest.Name()}}))
	if dropped(r.stamp(t)) {
		t.Fatal("a file that is held was removed")
	}
	if r.ahead.Add(int64(shelf.HoldTime)); !dropped(r.stamp(t)) {
		t.Fatal("the file stays")
	}
}

func TestAShelfRefusesEarlierLeadersAndStrangers(t *testing.T) {
	r := start(t)
	key, public := keyOf(3)
	other := shelflink.NewHost(key)
	defer other.Close()
	calls := func() bool {
		time.Sleep(150 * time.Millisecond) // so that it dials again
		return shelf.TakeCensus(other, []layout.Shelf{r.at}, never).Problems[0] == nil
	}
	if calls() {
		t.Error("a stranger was let in")
	}
	must(t, r.do(shelf.Request{Op: shelf.OpSurvey, Epoch: 7, Keys: []layout.Key{public}}))
	if r.crash(t); !calls() {
		t.Error("a caller that the leader has named is kept out")
	}
	for _, op := range []shelf.Op{shelf.OpSurvey, shelf.OpKeep, shelf.OpMerge, shelf.OpDrop} {
		if err := r.do(shelf.Request{Op: op, Epoch: 6}); !errors.Is(err, shelf.ErrDeposed) {
			t.Errorf("operation %d of an earlier leader gave %v", op, err)
		}
	}
	if must(t, r.do(shelf.Request{Op: shelf.OpSurvey, Epoch: 7, Keys: []layout.Key{{9}}})); calls() {
		t.Error("a caller that is named no more still gets answers")
	}
}

// No request may end the process, and no reply or entry either.
func TestALookUpDoesNotWaitForAllSearchesWithEarlierDeadlines(t *testing.T) {
	session, replies := start(t).server.Connect(), make(chan shelf.Op)
	defer session.Close()
	const searches = 100
	// A worker waits until its reply is taken.
	for _, req := range append(slices.Repeat([]shelf.Request{{Op: shelf.OpSearch, Within: time.Minute}}, searches), shelf.Request{Op: shelf.OpFind, Within: 2 * time.Minute}) {
		session.Handle(req.Append(nil), func([]byte) { replies <- req.Op })
	}
	for place := range searches + 1 {
		if time.Sleep(time.Millisecond); <-replies == shelf.OpFind && place > searches*3/4 {
			t.Errorf("%d searches went first", place)
		}
	}
}

func FuzzMessages(f *testing.F) {
	r := start(f)
	part := shelf.Part{Name: r.file.Digest.Name(), Deleted: 1, Sum: layout.SumOf([]uint32{5}), Last: []uint32{5}}
	for op := shelf.OpSearch; op <= shelf.OpMerge; op++ {
		for _, data := range [][]byte{query.All().Append(nil), {0, 3}, {2, 'r', '1'}} {
			f.Add((&shelf.Request{Op: op, Within: time.Second, Parts: part.Append(nil), Data: data, Digest: r.file.Digest, At: 1, Written: []uint64{1}}).Append(nil))
		}
	}
	f.Add((&layout.Change{Step: layout.SetUp, Setup: layout.Setup{Shelves: []layout.Shelf{r.at}}, Added: []layout.Added{{Segment: layout.Segment{File: r.file, Copies: []int{0}}}}}).Append(nil))
	f.Add((&shelf.Merged{Outputs: []shelf.Description{{File: r.file}}, Moved: [][]uint32{{1}}}).Append(nil))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if req, _ := shelf.ParseRequest(data); req.Sources == nil { // which the shelf would dial
			session, replied := r.server.Connect(), make(chan struct{})
			defer session.Close()
			session.Handle(data, func([]byte) { close(replied) })
			<-replied
		}
		_, _ = shelf.ParseInventory(data)
		_, _ = shelf.ParseMerged(data)
		_, _ = layout.ParseDocs(data)
		_, _ = layout.ParseTable(data)
		if c, err := layout.ParseChange(data); err == nil {
			_, _ = layout.None.Apply(c, 1)
		}
	})
}

// firstMirror is the key of the mirror in the shelf's settings.
var firstMirror = layout.Key{7}

func TestAShelfShutsOutAMirrorThatItsNodeHasDropped(t *testing.T) {
	r := start(t)
	_, head := keyOf(1)
	before := r.server.Allows(firstMirror)
	must(t, r.do(shelf.Request{Op: shelf.OpSurvey, Epoch: 7, Keys: []layout.Key{head}}))
	if r.crash(t); !before || r.server.Allows(firstMirror) {
		t.Errorf("allowed before: %t, and after: %t", before, r.server.Allows(firstMirror))
	}
}
