// Package load writes a corpus into a running cluster.
package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
	"tidewater/internal/base/tuning"
	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// Options tune a load.
type Options struct {
	Host  string // unless it is empty, the only one whose nodes and shelves are loaded
	Peers Peers  // with Host
	// Disks numbers the disk of each process, by its folder. Reserves has the bytes of each disk that are foreseen for other files than segments.
	Disks        map[string]int
	Reserves     map[int]int64
	ThroughNodes bool // no archive without shelves is built beside its node
	Batch        int  // records a request, or 0 for what suits each archive
	AsArrived    bool // no archive is sorted first, or built on its shelves
	AtOnce       int  // the most archives being sent to their nodes at one time, or 0 for all
	Connections  int  // in all
	PerArchive   int  // the most connections to one node
	// Skips, if it is set, says which archives are left as they are.
	Skips func(archive int) bool
	// Progress is told of each acknowledged batch, by many goroutines at once.
	Progress func(records int)
}

// Defaults returns the options that suit this machine's cores.
func Defaults() Options {
	cores := runtime.GOMAXPROCS(0)
	return Options{AtOnce: (cores + 2) / 3, Connections: 2 * cores, PerArchive: 4}
}

// patience is how long one request is tried again while its node is busy or unreachable.
const patience = 2 * time.Minute

// Loader loads the archives of one host, or all.
type Loader struct {
	Options
	cluster  *testbed.Cluster
	corpus   *corpus.Corpus
	engine   engine.Engine
	client   *http.Client
	inFlight chan struct{} // holds a token for each batch being made or sent

	// The biggest come first, since the load cannot end before they do.
	own     []int // the archives whose nodes are here
	builds  []*build
	started atomic.Bool // this host's slices are dealt

	taking  sync.Mutex // guards the pieces of builds, and the next two
	pace    pace
	builtAt time.Time // when the last piece ended, or the load began

	whole, failed sync.Map // by archive
}

// New prepares a load.
func New(ctx context.Context, cluster *testbed.Cluster, c *corpus.Corpus, options Options) (*Loader, error) {
	api, err := engine.For(cluster, c, "")
	l := &Loader{Options: options, cluster: cluster, corpus: c, engine: api, inFlight: make(chan struct{}, options.Connections), builtAt: time.Now()}
	l.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: options.PerArchive, MaxIdleConns: options.Connections, DisableCompression: true}}
	for archive, node := range cluster.Nodes {
		if l.Skips != nil && l.Skips(archive) {
			continue
		}
		if l.isHere(node) {
			l.own = append(l.own, archive)
		}
		if l.onShelves(archive) && slices.ContainsFunc(node.Shelves, l.isHere) || l.isHere(node) && l.adopts(ctx, archive) {
			l.builds = append(l.builds, l.newBuild(archive))
		}
	}
	bySize := func(a, b int) int { return cmp.Compare(c.Members[b].Size, c.Members[a].Size) }
	slices.SortStableFunc(l.own, bySize)
	slices.SortStableFunc(l.builds, func(a, b *build) int { return cmp.Or(a.turn()-b.turn(), bySize(a.Archive, b.Archive)) })
	return l, err
}

func (l *Loader) isHere(n testbed.Node) bool { return l.Host == "" || n.Host() == l.Host }

// onShelves reports whether an archive is built on its shelves.
func (l *Loader) onShelves(archive int) bool {
	return l.cluster.Nodes[archive].Shelves != nil && !l.AsArrived
}

// isBuiltHere reports whether this host makes any of an archive's segments.
func (l *Loader) isBuiltHere(archive int) bool {
	return slices.ContainsFunc(l.builds, func(b *build) bool { return b.Archive == archive })
}

func (l *Loader) lost() []string {
	if l.Peers == nil {
		return nil
	}
	return l.Peers.Lost()
}

// Run loads a whole cluster from one machine, and notes the corpus in its folder.
func (l *Loader) Run(ctx context.Context) error {
	if err := l.cluster.RequireRunning(l.own); err != nil {
		return err
	}
	if err := l.cluster.SetCorpus(l.corpus.Spec); err != nil {
		return err
	}
	if err := l.toEach(ctx, l.engine.BeforeLoad); err != nil {
		return err
	}
	if err := l.Fill(ctx); err != nil {
		return err
	}
	for _, b := range l.builds {
		if err := l.awaitAdoption(ctx, b.Archive); err != nil {
			return err
		}
	}
	if err := l.toEach(ctx, l.engine.AfterLoad); err != nil {
		return err
	}
	return l.cluster.SetCorpus(l.corpus.Spec)
}

// Fill builds this host's pieces, and sends its other archives to their nodes. One that fails does not stop the others.
func (l *Loader) Fill(ctx context.Context) error {
	defer l.client.CloseIdleConnections()
	if len(l.builds) > 0 {
		tuning.AdviseHugeHeap(min(builderBytes*int64(runtime.GOMAXPROCS(0)), debug.SetMemoryLimit(-1), memory.Physical()/2))
	}
	l.dealOwn(ctx)
	var group errgroup.Group
	group.Go(func() error { return l.BuildPieces(ctx) })
	group.Go(func() error { return l.loadThroughNodes(ctx) })
	return group.Wait()
}

// toEach sends every node its requests, in order.
func (l *Loader) toEach(ctx context.Context, requests func(archive int) []engine.Request) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.Connections)
	for _, archive := range l.own {
		group.Go(func() error {
			for _, request := range requests(archive) {
				if err := l.insist(ctx, archive, request, func(status int, _ []byte) bool { return status == http.StatusOK }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// An archive of sortedRecords or more, which is several segments, is sent in the order of its final ones, and in batches
// of largeBatch. Its node then has one merge to do for each, and no cut. One of largeRecords gets such batches too.
const sortedRecords, largeRecords, largeBatch, usualBatch = 2 * index.MaxDocs, 200_000, 40_000, 2000

// order returns how many records go in a request, and the index of the record to send in each place.
func (l *Loader) order(archive int) (batch int64, at func(n int64) uint64, _ error) {
	size := l.corpus.Members[archive].Size
	if batch = int64(cmp.Or(l.Batch, largeBatch)); l.AsArrived || size < largeRecords {
		batch = int64(cmp.Or(l.Batch, usualBatch))
	}
	if l.AsArrived || size < sortedRecords {
		return batch, func(n int64) uint64 { return uint64(n) }, nil
	}
	pieces, err := sorted.Share{Corpus: l.corpus, Archive: archive, PieceRecords: index.MaxDocs}.Pieces()
	var all []uint32
	for _, p := range pieces {
		all = append(all, p.Records...)
	}
	return batch, func(n int64) uint64 { return uint64(all[n]) }, err
}

func (l *Loader) loadThroughNodes(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(cmp.Or(l.AtOnce, -1))
	for _, archive := range slices.DeleteFunc(slices.DeleteFunc(slices.Clone(l.own), l.onShelves), l.isBuiltHere) {
		group.Go(func() error {
			err := l.cluster.RequireRunning([]int{archive})
			if err == nil {
				err = l.loadArchive(ctx, archive)
			}
			if err != nil {
				l.failed.Store(archive, true)
			} else {
				l.whole.Store(archive, true)
			}
			return err
		})
	}
	return group.Wait()
}

func (l *Loader) loadArchive(ctx context.Context, archive int) error {
	batch, at, err := l.order(archive)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(int64(l.PerArchive), 1+l.corpus.Members[archive].Size/batch) {
		group.Go(func() error { return l.feed(ctx, archive, batch, at, &taken) })
	}
	return group.Wait()
}

// feed sends batches of an archive until all of its records are taken.
func (l *Loader) feed(ctx context.Context, archive int, batch int64, at func(n int64) uint64, taken *atomic.Int64) error {
	var write mix.Write
	for size, room := l.corpus.Members[archive].Size, 0; ; {
		end := taken.Add(batch)
		write.Versions = write.Versions[:0]
		for n := end - batch; n < min(end, size); n++ {
			write.Versions = append(write.Versions, corpus.Version{Key: corpus.Key{Archive: archive, Index: at(n)}})
		}
		if len(write.Versions) == 0 {
			return nil
		}
		l.inFlight <- struct{}{}
		// The transport may still be reading a body after an early reply, so each has its own buffer.
		request := l.engine.Write(make([]byte, 0, room), write)
		room = cap(request.Body)
		err := l.insist(ctx, archive, request, func(status int, reply []byte) bool { return l.engine.Acknowledged(write, status, reply) })
		<-l.inFlight
		if err != nil {
			return err
		}
		l.Progress(len(write.Versions))
	}
}

// insist sends a request until it is done, or refused for good. It tries an archive's two machines in turn, since either may lead.
// Large writes need both, so it waits for one that is away until its host is lost.
func (l *Loader) insist(ctx context.Context, archive int, request engine.Request, done func(status int, reply []byte) bool) error {
	node, began := l.cluster.Nodes[archive], time.Now()
	to := node
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		status, reply, err := l.send(ctx, to, request)
		if err == nil && done(status, reply) {
			return nil
		}
		passing := err != nil || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
		awaited := node.MirrorURL != "" && l.Peers != nil && !slices.Contains(l.lost(), node.Host()) && !slices.Contains(l.lost(), node.MirrorHost())
		if to.MirrorURL != "" {
			to.URL, to.MirrorURL = to.MirrorURL, to.URL
		}
		if !passing || !awaited && time.Since(began) > patience {
			return fmt.Errorf("load %s: %w", node.Archive, cmp.Or(err, fmt.Errorf("%s gave %d: %.400s", request.Path, status, reply)))
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (l *Loader) send(ctx context.Context, node testbed.Node, r engine.Request) (status int, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, r.Method, node.URL+r.Path, bytes.NewReader(r.Body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", cmp.Or(r.ContentType, "application/json"))
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := l.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}
