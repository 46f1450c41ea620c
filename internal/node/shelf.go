package node

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/logs"
	"tidewater/internal/base/memory"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/shelf/shelflink"
)

// Shelf is one running shelf. It is safe for concurrent use.
type Shelf struct {
	*server.Server
	host    *shelflink.Host
	cfg     *config.Shelf
	noisy   *slog.Logger
	threads threads
}

// OpenShelf reads the shelf in dir. Run must follow.
func OpenShelf(dir string, cfg *config.Shelf, log *slog.Logger) (_ *Shelf, err error) {
	s, heads := &Shelf{host: shelflink.NewHost(cfg.Key), cfg: cfg, noisy: logs.Bounded(log)}, []layout.Key{layout.Key(cfg.NodeKey)}
	if cfg.MirrorKey.Key() != nil {
		heads = append(heads, layout.Key(cfg.MirrorKey))
	}
	s.Server, err = server.Open(server.Config{
		Home: vfs.OS(dir), Data: vfs.OS(filepath.Join(dir, config.DataDir)), Archive: cfg.Archive, Heads: heads, Host: s.host, Pressed: s.threads.lendForShelf,
		Cores: runtime.GOMAXPROCS(0), Memory: memory.Physical(), Nonce: rand.Uint64(), Failed: func(err error) { s.noisy.Error("work failed", "error", err) },
	})
	return s, err
}

// Run serves the archive's machines until ctx ends, and closes the shelf.
func (s *Shelf) Run(ctx context.Context) error {
	defer s.host.Close()
	defer s.Close()
	listener, err := shelflink.Listen(s.cfg.Listen)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.host.Go(func() { s.threads.follow(ctx, cpu.NewShare()) })
	return shelflink.Serve(ctx, listener, s.cfg.Key, s.Server, func(err error) { s.noisy.Warn("refused a connection", "error", err) })
}

// WriteMetrics writes the shelf's metrics.
func (s *Shelf) WriteMetrics(w io.Writer) {
	out, has := exposition{w}, s.Holdings()
	out.flag("ready", s.Ready() == nil)
	out.gauge("segments", float64(has.Segments))
	out.gauge("segments_damaged", float64(has.Damaged))
	out.gauge("segment_bytes", float64(has.Bytes))
	out.gauge("shelf_docs", float64(has.Docs))
	out.counter(`shelf_requests_total{outcome="answered"}`, s.Stats.Answered.Load())
	out.counter(`shelf_requests_total{outcome="shed"}`, s.Stats.Shed.Load())
	out.counter(`shelf_requests_total{outcome="lacking"}`, s.Stats.Lacking.Load())
	out.counter(`shelf_requests_total{outcome="failed"}`, s.Stats.Failed.Load())
}

// Shelves describes the archive's shelves, or returns nil if it has none.
func (n *Node) Shelves() *schema.Shelves {
	status := n.member.Shelver.Status()
	if status != nil {
		status.AnyWord = n.member.Publisher.AwaitsFold()
	}
	return status
}

// Shelves is as for a Node.
func (m *Mirror) Shelves() *schema.Shelves { return m.core.Shelver().Status() }

// shelves writes what a head knows of its shelves, if it has any.
func (s exposition) shelves(status *schema.Shelves, calls *shelf.Stats) {
	if status == nil {
		return
	}
	s.gauge("shelves_down", float64(status.Down))
	s.gauge("shelved_records", float64(status.ShelvedRecords))
	s.gauge("shelved_segments", float64(status.Segments))
	s.gauge("shelved_segments_short", float64(status.Short))
	s.gauge("shelved_segments_unavailable", float64(status.Unavailable))
	s.gauge("shelf_jobs", float64(len(status.Work)))
	s.counter("shelf_calls_total", calls.Calls.Load())
	s.counter("shelf_hedges_total", calls.Hedges.Load())
	s.counter("shelf_calls_failed_total", calls.Failures.Load())
	s.counter("shelf_reads_failed_total", calls.Unavailable.Load())
}
