package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/adopter"
	"tidewater/internal/testing/tidebench/engine"
)

// leastOffered is the fewest records of an archive without shelves that is built for its node. Smaller ones take seconds either way.
const leastOffered = 500_000

// adopts reports whether an archive is to be built beside its node, which then takes the finished segments. That takes half the
// CPU. One with a mirror cannot, and nor can a program that lacks the metric.
func (l *Loader) adopts(ctx context.Context, archive int) bool {
	node := l.cluster.Nodes[archive]
	if l.AsArrived || l.ThroughNodes || l.cluster.Engine != "" || node.Shelves != nil || node.MirrorURL != "" || l.corpus.Members[archive].Size < leastOffered {
		return false
	}
	var knows bool
	_ = l.insist(ctx, archive, engine.Request{Method: http.MethodGet, Path: "/metrics"}, func(status int, reply []byte) bool { // sending records meets the error too
		knows = bytes.Contains(reply, []byte("tidewater_segments_offered"))
		return status == http.StatusOK
	})
	return knows
}

// hasAdopted reports whether all pieces of such an archive are built, and its node has taken them. It returns an error if that has refused
// one, or if the host can get no further.
func (l *Loader) hasAdopted(archive int) (bool, error) {
	if built, err := l.hasBuilt(archive); !built {
		return false, err
	}
	node := l.cluster.Nodes[archive]
	names, err := vfs.OS(l.cluster.OfferDir(node)).List(".")
	has := func(suffix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == suffix })
	}
	if has(adopter.RefusedSuffix) {
		return false, fmt.Errorf("%s has refused a piece. See its log, and then empty %s", node.Archive, l.cluster.OfferDir(node))
	}
	return err == nil && !has(".seg"), err
}

func (l *Loader) hasBuilt(archive int) (built bool, _ error) {
	l.taking.Lock()
	defer l.taking.Unlock()
	tasks, err := l.tasksLocked()
	left := slices.IndexFunc(tasks, func(t task) bool { return t.Archive == archive })
	if left >= 0 && time.Since(l.builtAt) > patience && !slices.ContainsFunc(tasks, func(t task) bool { return t.pieces[t.piece].running() }) {
		err = cmp.Or(err, tasks[left].pieces[tasks[left].piece].failure)
	}
	return left < 0 && err == nil, err
}

func (l *Loader) awaitOffers(ctx context.Context, archive int) error {
	const perRecord = 5 * time.Microsecond
	limit := patience + time.Duration(l.corpus.Members[archive].Size)*perRecord
	for began := time.Now(); time.Since(began) < limit && ctx.Err() == nil; clock.Sleep(ctx, time.Second/4) {
		if adopted, err := l.hasAdopted(archive); adopted || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s has not taken all of its pieces. See its log", l.cluster.Nodes[archive].Archive)
}
