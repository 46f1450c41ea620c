package demo

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
)

const (
	batchRecords = 5000
	retryPause   = 200 * time.Millisecond
)

// load writes each archive into the node of the same number. Several goroutines tell progress of their batches.
func load(ctx context.Context, nodes []cluster.Node, archives *corpus.Corpus, progress func(records int)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for archive, n := range nodes {
		group.Go(func() error {
			for from, size := int64(0), archives.Members[archive].Size; from < size; from += batchRecords {
				to := min(from+batchRecords, size)
				if err := write(ctx, n, lines(archives, archive, from, to)); err != nil {
					return fmt.Errorf("load %s: %w", n.Archive, err)
				}
				progress(int(to - from))
			}
			return nil
		})
	}
	return group.Wait()
}

// lines returns a range of an archive's records, one Feature a line.
func lines(archives *corpus.Corpus, archive int, from, to int64) (text []byte) {
	var r corpus.Record
	for i := from; i < to; i++ {
		archives.Fill(&r, corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(i)}})
		text = append(archives.AppendJSON(text, &r), '\n')
	}
	return text
}

// write sends a batch, and sends it again while its node is busy or cannot be reached.
func write(ctx context.Context, n cluster.Node, batch []byte) error {
	for deadline := time.Now().Add(patience); ; {
		_, err := client.Client{URL: n.URL, Token: n.Token}.Bulk(ctx, n.Archive, batch)
		if err == nil || !client.MayPass(err, true) || time.Now().After(deadline) {
			return err
		}
		if !clock.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}
