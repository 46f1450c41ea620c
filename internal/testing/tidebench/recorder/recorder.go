// Package recorder plays the clients of a cluster, and writes down all that they send and get back. It judges
// nothing, and needs only the nodes' addresses and tokens.
package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/tidebench/history"
)

// Config describes the load.
type Config struct {
	Seed             uint64
	Searches, Writes float64       // a second; pages, gets and polls come on top
	Probes           float64       // further writes a second to each archive
	Ballast          int           // each archive's first records that no search matches, and the most of them in a later bulk
	Healing          time.Duration // how long the audit waits for the cluster to be whole
	// Hidden is the share of records that have a visibility or an embargo. If there are any, half of the reads have no token.
	Hidden float64
	// Queued is the share of the load's writes that a node may queue.
	Queued float64
	// SameAddress has clients reach the nodes of this machine from those nodes' addresses, and not as remote ones.
	SameAddress bool
}

type recorder struct {
	Config
	nodes        []cluster.Node
	archives     []string
	log          *history.Log
	client       *http.Client
	clients      sync.WaitGroup
	mark         string         // a keyword of all records and searches, which keeps the cluster's other records out
	quickest     []atomic.Int64 // each node's shortest round trip, in microseconds
	mirrorServes []atomic.Bool
	calls        []atomic.Uint64

	mu      sync.Mutex
	written []*history.Write // in the order of their ends, without deletes; never empty under load
}

// Record gives each archive its first records, keeps the cluster under load for as long as during runs, and then
// audits it. Every fault must be undone when during returns.
func Record(ctx context.Context, nodes []cluster.Node, config Config, log *history.Log, during func() error) error {
	r := &recorder{Config: config, nodes: nodes, log: log, client: config.newClient(), quickest: make([]atomic.Int64, len(nodes)),
		mirrorServes: make([]atomic.Bool, len(nodes)), calls: make([]atomic.Uint64, len(nodes)), mark: "run" + strconv.FormatInt(int64(log.Now()), 36)}
	pollers := make([]*poller, len(nodes))
	for i, node := range nodes {
		r.archives, pollers[i] = append(r.archives, node.Archive), &poller{recorder: r, node: i, own: config.newClient()}
		if node.MirrorURL != "" {
			pollers = append(pollers, &poller{recorder: r, node: i, mirror: true, own: config.newClient()})
		}
	}
	log.Add(history.Event{Run: &history.Run{Format: history.Format, Seed: r.Seed, Archives: r.archives, Mirrors: nodes[0].MirrorAddr != "", Paired: r.paired(ctx)}})
	for node := range nodes {
		w := &history.Write{Call: history.Call{Node: node}, Kind: history.Bulk, Records: r.newRecords(r.dice(0, node), node, 20), Ballast: r.Ballast}
		if r.write(ctx, w); !w.OK() {
			return fmt.Errorf("%s did not take its first records: %d %s%s", r.archives[node], w.Status, w.Failure, w.Problem)
		}
	}

	large := &history.Write{Kind: history.Bulk, Records: r.newRecords(r.dice(6, 0), 0, 1+4*r.Ballast)}
	for i := range large.Records {
		large.Records[i].Start, large.Records[i].End = midway, midway // so that they do not fill every first page
	}
	r.write(ctx, large)

	load, stop := context.WithCancel(ctx)
	r.clients.Go(func() {
		r.offer(load, 1, r.Writes, func(dice *rand.Rand) { r.writeAndRead(ctx, dice, r.newWrite(dice)) })
	})
	r.clients.Go(func() { r.offer(load, 2, r.Searches, func(dice *rand.Rand) { r.read(ctx, dice) }) })
	r.clients.Go(func() {
		r.offer(load, 5, r.Writes/5, func(dice *rand.Rand) { r.writeAndRead(ctx, dice, r.newOddWrite(dice)) })
	})
	r.clients.Go(func() { r.offer(load, 7, r.Searches/50, func(dice *rand.Rand) { r.census(ctx, dice, large) }) })
	for node := 0; node < len(nodes) && r.Probes > 0; node++ {
		r.clients.Go(func() { r.probe(ctx, load, node) })
	}
	interval := max(time.Second/2, time.Duration(len(nodes))*time.Second/100)
	for _, p := range pollers {
		r.clients.Go(func() {
			for dice := r.dice(3, p.node); clock.Sleep(load, interval/2+time.Duration(dice.Int64N(int64(interval)))); {
				p.poll(ctx, dice.IntN(2) == 0, false)
			}
		})
	}
	err := during()
	stop()
	r.clients.Wait()
	if err != nil {
		return err
	}

	healing, cancel := context.WithTimeout(ctx, r.Healing)
	defer cancel()
	for _, p := range pollers {
		r.clients.Go(func() { p.audit(healing) })
	}
	r.clients.Wait()
	return ctx.Err()
}

func (r *recorder) dice(stream, n int) *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, uint64(stream+1)<<48|uint64(n)))
}

// offer starts acts at random moments, whether or not earlier ones have ended.
func (r *recorder) offer(ctx context.Context, stream int, rate float64, act func(*rand.Rand)) {
	for n, due := 0, time.Now(); ; n++ {
		dice := r.dice(stream, n)
		due = due.Add(time.Duration(dice.ExpFloat64() / rate * float64(time.Second)))
		if !clock.Sleep(ctx, time.Until(due)) {
			return
		}
		r.clients.Go(func() { act(dice) })
	}
}
