package load

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/schema"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// onShelves reports whether an archive is built on its shelves.
func (l *loader) onShelves(archive int) bool {
	return l.cluster.Nodes[archive].Shelves != nil && !l.AsArrived
}

// buildShelved makes the final segments of some archives, in that order. All share one builder for each core, so that
// none is idle while an archive's last pieces are made. No record passes through a node.
func (l *loader) buildShelved(ctx context.Context, archives []int) error {
	builders, ctx := errgroup.WithContext(ctx)
	builders.SetLimit(runtime.GOMAXPROCS(0))
	var err error
	for i := 0; i < len(archives) && err == nil; i++ {
		err = l.startPieces(ctx, builders, archives[i])
	}
	return cmp.Or(builders.Wait(), err)
}

// startPieces returns once builders have begun all that an archive's shelves on this host lack.
func (l *loader) startPieces(ctx context.Context, builders *errgroup.Group, archive int) error {
	shelves, size := l.cluster.Nodes[archive].Shelves, l.corpus.Members[archive].Size
	if l.Host != "" && !slices.ContainsFunc(shelves, func(shelf testbed.Node) bool { return shelf.Host() == l.Host }) {
		return nil
	}
	share := sorted.Share{Corpus: l.corpus, Archive: archive, PieceRecords: shelver.SegmentDocs(len(shelves), size)}
	// The pieces are dealt in turn, so that each shelf has a like share of the busy regions.
	share.Takes = func(number int) bool { return l.Host == "" || shelves[number%len(shelves)].Host() == l.Host }
	name := fmt.Sprintf("tidebench-%016x-of-%d", xxh3.HashString(fmt.Sprint(l.corpus.Spec, archive, share.PieceRecords)), size)
	pieces, err := share.Pieces()
	for _, p := range pieces {
		builders.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			defer l.Progress(len(p.Records))
			data, piece := vfs.OS(l.cluster.DataDir(shelves[p.Number%len(shelves)])), fmt.Sprintf("%s.%d-%d", name, p.Number, p.Rest)
			if files, err := data.List("."); err != nil || slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix(file, piece+".seg") }) {
				return err // an earlier attempt has built it
			}
			return server.Offer(data, piece, func(w io.Writer) error { return share.WritePiece(w, p.Records) })
		})
	}
	return cmp.Or(err, ctx.Err())
}

// awaitAdoption returns once an archive has adopted, sketched and folded the segments of all its shelves.
func (l *loader) awaitAdoption(ctx context.Context, archive int) error {
	const stalled = shelver.LoadPatience
	var network struct {
		Archive string
		Shelves *schema.Shelves
	}
	// The host of each shelf asks, and the reply describes every member.
	pause := time.Second / 2 * time.Duration(1+len(l.cluster.Nodes[archive].Shelves)/8+len(l.cluster.Nodes)/100)
	for adopted, since := int64(0), time.Now(); ctx.Err() == nil; clock.Sleep(ctx, pause) {
		err := l.insist(ctx, archive, engine.Request{Method: http.MethodGet, Path: "/network"}, func(status int, reply []byte) bool {
			return status == http.StatusOK && json.Unmarshal(reply, &network) == nil && network.Shelves != nil
		})
		if err != nil {
			return err
		}
		switch s, size := network.Shelves, l.corpus.Members[archive].Size; {
		case s.ShelvedRecords >= size && s.Offered+s.Unsketched == 0 && !s.AnyWord:
			return nil
		case s.ShelvedRecords > adopted:
			adopted, since = s.ShelvedRecords, time.Now()
		case s.ShelvedRecords >= size && time.Since(since) > stalled:
			return fmt.Errorf("%s has all its records, but has not ended its fold, or lacks %d sketches: see its log", network.Archive, s.Unsketched)
		case s.HeadRecords > 0 || time.Since(since) > stalled:
			return fmt.Errorf("%s has adopted %d of %d records, and has %d others. It must have none, and the load must run on the host of each shelf. %s",
				network.Archive, s.ShelvedRecords, size, s.HeadRecords, strings.Join(s.Problems, ". "))
		}
	}
	return ctx.Err()
}
