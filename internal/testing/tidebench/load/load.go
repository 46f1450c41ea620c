// Package load writes a corpus into a running cluster.
package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// Options tune a load.
type Options struct {
	Archives    []int  // the numbers of those to load
	Host        string // unless it is empty, the only one whose shelves are loaded
	Batch       int    // records a request, or 0 for what suits each archive
	AsArrived   bool   // no archive is sorted first, or built on its shelves
	AtOnce      int    // the most archives being sent to their nodes at one time, or 0 for all
	Connections int    // in all
	PerArchive  int    // the most connections to one node
	// Progress is told of each acknowledged batch, by many goroutines at once.
	Progress func(records int)
}

// patience is how long one request is tried again while its node is busy or unreachable.
const patience = 2 * time.Minute

type loader struct {
	Options
	cluster  *testbed.Cluster
	corpus   *corpus.Corpus
	engine   engine.Engine
	client   *http.Client
	inFlight chan struct{} // holds a token for each batch being made or sent
}

// Run loads archives of the corpus into their nodes, and notes the corpus in the cluster's folder.
// The biggest start first, since the load cannot end before they do.
func Run(ctx context.Context, cluster *testbed.Cluster, c *corpus.Corpus, options Options) error {
	api, err := engine.For(cluster, c, "")
	if err != nil {
		return err
	}
	if err := cluster.RequireRunning(options.Archives); err != nil {
		return err
	}
	if err := cluster.SetCorpus(c.Spec); err != nil {
		return err
	}
	l := &loader{options, cluster, c, api, &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: options.PerArchive, MaxIdleConns: options.Connections, DisableCompression: true,
	}}, make(chan struct{}, options.Connections)}
	defer l.client.CloseIdleConnections()
	if err := l.toEach(ctx, api.BeforeLoad); err != nil {
		return err
	}
	var shelved, others []int
	bySize := func(a, b int) int { return cmp.Compare(c.Members[b].Size, c.Members[a].Size) }
	for _, archive := range slices.SortedFunc(slices.Values(l.Archives), bySize) {
		if l.onShelves(archive) {
			shelved = append(shelved, archive)
		} else {
			others = append(others, archive)
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.buildShelved(groupCtx, shelved) })
	group.Go(func() error { return l.loadThroughNodes(groupCtx, others) })
	if err := group.Wait(); err != nil {
		return err
	}
	for _, archive := range shelved { // only now, so that no host is idle while it has other archives to load
		if err := l.awaitAdoption(ctx, archive); err != nil {
			return err
		}
	}
	if err := l.toEach(ctx, api.AfterLoad); err != nil {
		return err
	}
	return cluster.SetCorpus(c.Spec)
}

// toEach sends every node its requests, in order.
func (l *loader) toEach(ctx context.Context, requests func(archive int) []engine.Request) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.Connections)
	for _, archive := range l.Archives {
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
func (l *loader) order(archive int) (batch int64, at func(n int64) uint64, _ error) {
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

func (l *loader) loadThroughNodes(ctx context.Context, archives []int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(l.AtOnce, -1))
	for _, archive := range archives {
		group.Go(func() error { return l.loadArchive(ctx, archive) })
	}
	return group.Wait()
}

func (l *loader) loadArchive(ctx context.Context, archive int) error {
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
func (l *loader) feed(ctx context.Context, archive int, batch int64, at func(n int64) uint64, taken *atomic.Int64) error {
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

// insist sends a request until it is done, or refused for good.
func (l *loader) insist(ctx context.Context, archive int, request engine.Request, done func(status int, reply []byte) bool) error {
	node, began := l.cluster.Nodes[archive], time.Now()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		status, reply, err := l.send(ctx, node, request)
		if err == nil && done(status, reply) {
			return nil
		}
		passing := err != nil || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
		if !passing || time.Since(began) > patience {
			return fmt.Errorf("load %s: %w", node.Archive, cmp.Or(err, fmt.Errorf("%s gave %d: %.400s", request.Path, status, reply)))
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (l *loader) send(ctx context.Context, node testbed.Node, r engine.Request) (status int, reply []byte, err error) {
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
