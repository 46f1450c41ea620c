// Package driver offers a cluster an open-loop load, records what comes back, and reports on it.
package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/testbed"
)

// Driver is a client of every node of one loaded cluster.
type Driver struct {
	cluster *testbed.Cluster
	corpus  *corpus.Corpus
	loaded  testbed.Load
	engine  engine.Engine
	ledger  *testbed.Ledger
	// Searches and writes have connections of their own, so that slow writes cannot fail a search.
	searches, writes *pool

	numbers map[string]int // of the archives
	usable  []int          // the nodes that get requests, in order
	asked   []int          // those of them that get searches
	// Watch, if it is set, is told of each timed search, by many goroutines at once.
	Watch func(complete bool, latency time.Duration)
	// gone is set by Shun.
	gone atomic.Pointer[[]string]
	// pick draws which of those gets a search.
	pick func(dice *corpus.Dice, nodes int) int
}

// Open prepares to drive a cluster. Options are as for engine.For, and archives to avoid get no requests.
func Open(cluster *testbed.Cluster, options string, avoid []string) (*Driver, error) {
	d := &Driver{cluster: cluster, pick: (*corpus.Dice).Below, numbers: map[string]int{}}
	connections, err := connectionsFor(2)
	if err != nil {
		return nil, err
	}
	if d.searches, err = newPool(cluster.Nodes, connections); err != nil {
		return nil, err
	}
	if d.writes, err = newPool(cluster.Nodes, connections); err != nil {
		return nil, err
	}
	for number, node := range cluster.Nodes {
		if d.numbers[node.Archive] = number; !slices.Contains(avoid, node.Archive) {
			d.usable = append(d.usable, number)
		}
	}
	if len(d.usable) == 0 || len(d.usable)+len(avoid) != len(cluster.Nodes) {
		return nil, fmt.Errorf("the archives to avoid must be distinct members, and not all of them: %v", avoid)
	}
	d.asked = d.usable
	if err := cluster.RequireRunning(d.usable); err != nil {
		return nil, err
	}
	if d.corpus, d.loaded, err = cluster.Corpus(); err != nil {
		return nil, err
	}
	if d.engine, err = engine.For(cluster, d.corpus, options); err != nil {
		return nil, err
	}
	if d.ledger, err = cluster.NewLedger(); err != nil {
		return nil, err
	}
	return d, nil
}

// ShareAddresses has the driver reach the nodes of its own machine from their addresses, as a proxy there would.
// Otherwise it is a remote client of every node, as far as package apart can make it one.
func (d *Driver) ShareAddresses() { d.searches.dialer.Control, d.writes.dialer.Control = nil, nil }

// WasRemote reports whether all searches so far came from another address than their node's.
func (d *Driver) WasRemote() bool { return !d.searches.local.Load() }

// AskOnly sends searches to the nodes of some hosts, as analysts use a node near them. Writes still go everywhere.
func (d *Driver) AskOnly(hosts []string) error {
	d.asked = slices.DeleteFunc(slices.Clone(d.asked), func(number int) bool {
		return !slices.Contains(hosts, d.cluster.Nodes[number].Host())
	})
	if len(d.asked) == 0 {
		return fmt.Errorf("no node's url names one of the hosts %v", hosts)
	}
	return nil
}

// FavourFirstNodes sends most searches to a few nodes, as to public portals. The first of 1,000 gets a tenth.
func (d *Driver) FavourFirstNodes() { d.pick = byZipf }

func byZipf(dice *corpus.Dice, n int) int { return Zipf(dice.Float(), n) }

// Zipf turns a draw from 0 to 1 into a number from 0 to n-1, with chances that fall about as 1, 1/2, 1/3 and so on.
func Zipf(draw float64, n int) int { return min(int(math.Pow(float64(n+1), draw)), n) - 1 }

// Expect says which archives will go down. They get writes, but no searches.
func (d *Driver) Expect(down []string) error {
	numbers, err := numbersOf(d.cluster, down)
	if err != nil {
		return err
	}
	if d.asked = slices.DeleteFunc(slices.Clone(d.asked), func(number int) bool { return slices.Contains(numbers, number) }); len(d.asked) == 0 {
		return errors.New("no node is left to send searches to")
	}
	return nil
}

// Shun has later searches pass over the nodes of hosts that are known to be lost, as their clients would. It may be called during a run.
func (d *Driver) Shun(hosts []string) { d.gone.Store(&hosts) }

// choose draws the node that gets a search.
func (d *Driver) choose(dice *corpus.Dice) (planner int) {
	const draws = 20
	gone := d.gone.Load()
	for range draws {
		if planner = d.asked[d.pick(dice, len(d.asked))]; gone == nil || len(*gone) == 0 || !slices.Contains(*gone, d.cluster.Nodes[planner].Host()) {
			break
		}
	}
	return planner
}

// KeepLedgerAs names the ledger after a shared run, so that another machine can ask for it.
func (d *Driver) KeepLedgerAs(plan Plan) error {
	return d.ledger.Rename(d.cluster.Path(testbed.LedgerOf(plan.Seed, plan.Share)))
}

// Settle waits until the load has been over for some time. For the length of a lease, an answer may rightly
// lack loaded records, and the oracle can say little.
func (d *Driver) Settle(ctx context.Context, since time.Duration) error {
	return sleepUntil(ctx, d.loaded.Loaded.Add(since))
}

// Close ends the driver's connections and its ledger.
func (d *Driver) Close() error {
	d.searches.closeIdle()
	d.writes.closeIdle()
	return d.ledger.Close()
}

// A receipt is the outcome of a write.
type receipt struct {
	trouble string // empty if it was acknowledged
	token   string
	replied bool
}

// write sends a write once, to the mirror if the node is not there, and keeps the ledger. An error is the ledger's.
func (d *Driver) write(w mix.Write) (receipt, error) {
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	request := d.engine.Write(x.body, w)
	if err := d.ledger.Sending(w, time.Now().UnixMicro()); err != nil {
		return receipt{}, err
	}
	node := d.writes.clients[w.Versions[0].Archive]
	err := node.do(x, request, writeTimeout)
	if errors.Is(err, syscall.ECONNREFUSED) && node.mirror != nil { // and so nothing was sent
		err = node.mirror.do(x, request, writeTimeout)
	}
	if err != nil {
		return receipt{trouble: cause(err)}, nil
	}
	if status, reply := x.response.StatusCode(), x.response.Body(); !d.engine.Acknowledged(w, status, reply) {
		return receipt{trouble: fmt.Sprintf("%d %.160s", status, bytes.TrimSpace(reply)), replied: true}, nil
	}
	return receipt{token: string(x.response.Header.Peek("Tidewater-Write")), replied: true}, d.ledger.Acknowledged(w, time.Now().UnixMicro())
}

// search asks a random node, and leaves the reply in x. Like any client, it turns to another node when one
// has gone, with the clock still running.
func (d *Driver) search(x *exchange, q *mix.Query, dice corpus.Dice) (_ engine.Glance, planner int, again bool) {
	const tries = 3
	request := d.engine.Search(x.body, q)
	for try := 1; ; try++ {
		planner, again = d.choose(&dice), try > 1
		err := d.searches.clients[planner].do(x, request, searchTimeout)
		if err == nil {
			break
		}
		if try == tries || errors.Is(err, fasthttp.ErrTimeout) || errors.Is(err, fasthttp.ErrNoFreeConns) {
			return engine.Glance{Reason: cause(err)}, planner, again
		}
	}
	glance := d.engine.Glance(x.response.StatusCode(), x.response.Body())
	if glance.Status == "" {
		glance.Reason = fmt.Sprintf("%d %.160s", x.response.StatusCode(), glance.Reason)
	}
	return glance, planner, again
}

// cause leaves out addresses, so that like errors are counted together.
func cause(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		err = op.Err
	}
	return err.Error()
}
