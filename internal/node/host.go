package node

import (
	"errors"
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
	"tidewater/internal/replication/datadir"
	"tidewater/internal/search/coverage"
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
	disk       vfs.Watchdog
	shown      shownVersions
	permits    permit.Registry
	missed     coverage.Tally
}

// newHost leaves the archive, the partner, the tasks and the line to its caller.
func newHost(home vfs.FS, log *slog.Logger) *host {
	n := &host{
		clock: clock.System(), log: log, noisy: logs.Bounded(log),
		givingWay: make(chan struct{}, 1), share: cpu.NewShare(), longWrites: make(chan struct{}, runtime.GOMAXPROCS(0)+1),
	}
	n.permits.Watch, n.disk.Hung, n.shown.home = n.watchDeletes, n.failed, n.disk.Watch(home)
	n.registerMetrics()
	if err := n.shown.load(); err != nil {
		n.failed(err)
	}
	return n
}

// folders returns the machine's own and its data folder, watched and backed by a reserve.
func (n *host) folders(home, data vfs.FS) (_, _ vfs.FS, reserve *vfs.Reserve) {
	reserve = vfs.NewReserve(n.disk.Watch(data), datadir.ReserveFile)
	home, data = datadir.Backed(n.disk.Watch(home), n.disk.Watch(data), reserve)
	return home, data, reserve
}

// blameDisk returns why the machine is not ready, if it is not. No lease is renewed while a sync hangs.
func (n *host) blameDisk(unready error) error {
	if unready != nil && n.disk.Slow() {
		return errors.New("waiting for this machine's disk, which has not finished a write or a sync for seconds")
	}
	return unready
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
