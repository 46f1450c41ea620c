package node

import (
	"log/slog"
	"runtime"

	"github.com/VictoriaMetrics/metrics"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/logs"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/core"
	"tidewater/internal/node/permit"
)

// host is what a node and a mirror both have, for as long as they run. It serves the writes to their archive.
type host struct {
	archive core.Archive
	partner *partner
	clock   clock.Clock
	log     *slog.Logger
	// noisy takes the log lines that a peer or a broken disk could cause without end.
	noisy   *slog.Logger
	metrics *metrics.Set
	meters  meters

	tasks   tasks
	threads threads
	// givingWay has one place.
	givingWay chan struct{}
	line      *cpu.Line
	share     *cpu.Share
	// longWrites has a place for each core, and one for a write that waits for the disk.
	longWrites chan struct{}
	shown      shownVersions
	permits    permit.Registry
}

// newHost leaves the archive, the partner, the tasks and the line to its caller.
func newHost(home vfs.FS, log *slog.Logger) *host {
	n := &host{
		clock: clock.System(), log: log, noisy: logs.Bounded(log), shown: shownVersions{home: home},
		givingWay: make(chan struct{}, 1), share: cpu.NewShare(), longWrites: make(chan struct{}, runtime.GOMAXPROCS(0)+1),
	}
	n.permits.Watch = n.watchDeletes
	n.registerMetrics()
	if err := n.shown.load(); err != nil {
		n.failed(err)
	}
	return n
}

func (n *host) failed(err error) {
	n.meters.failures.Inc()
	n.noisy.Error("work failed", "error", err)
}

// front is a host with its place in the alliance, from which it serves searches.
type front struct {
	*host
	plans *core.Planning
	mesh  mesh
	chain *roster.Chain
}
