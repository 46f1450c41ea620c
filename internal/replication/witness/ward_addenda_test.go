package witness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// witnessedNet is a net whose first node has just restarted.
func witnessedNet(t *testing.T, size int) (*testNet, *testNode) {
	net := newNet(t, size)
	n := net.nodes[0]
	n.open()
	net.run(time.Second)
	return net, n
}

// begin does a write up to its wait for the witnesses.
func (n *testNode) begin(now clock.Instant, id string, wake func()) (*register.Ticket, uint64, error) {
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`, id))
	if err != nil {
		return nil, 0, err
	}
	defer n.publisher.Widen([]*record.Record{r})()
	seq, err := n.cfg.Store.Apply([]store.Op{{ID: id, Record: r}})
	if err != nil {
		return nil, 0, err
	}
	ticket, err := n.Committed(now, seq, wake)
	return ticket, seq, err
}

func (n *testNode) mustBegin(id string) *register.Ticket {
	ticket, _, err := n.begin(n.net.now, id, func() {})
	must(n.net.t, err)
	return ticket
}

func (net *testNet) done(ticket *register.Ticket) bool {
	progress, _, err := ticket.Step()
	must(net.t, err)
	return progress == register.Done
}

// holders counts the witnesses whose disks, after a power loss, hold a write of the first node and a manifest that covers it.
func (net *testNet) holders(id string, seq uint64) (count int) {
	probe := manifest.NewPruner(query.AnyID(id), query.Page{})
	for _, n := range net.nodes[1:] {
		held, _, _ := readAddenda(n.data.Clone().Crash(seq), nil)
		if c := held[0]; c.manifest != nil && c.position.Minor >= seq && !probe.Judge(c.manifest, net.nodes[0].publisher).RuledOut() {
			count++
		}
	}
	return count
}

func TestQuorumsMeet(t *testing.T) {
	for n := 1; n <= pledge.MaxWitnesses; n++ {
		write, read, shared := rules.WriteQuorum(n), rules.ReadQuorum(n), 1
		if n == pledge.MaxWitnesses {
			shared = 2
		}
		if write+read-n < shared || 2*read-n < shared || read > n {
			t.Errorf("%d witnesses have quorums of %d and %d", n, write, read)
		}
		if lease := rules.LeaseQuorum(n); n >= 4 && write+read-n < 2 || rules.LeastHolders(n)+read <= n || lease+read <= n || lease > write {
			t.Errorf("%d witnesses have quorums of %d and %d, and %d for a lease", n, write, read, lease)
		}
	}
}

func TestWritesThatWaitTogetherShareOneAddendum(t *testing.T) {
	net, n := witnessedNet(t, 7)
	before := n.Stats()
	var tickets []*register.Ticket
	for i := range 50 {
		tickets = append(tickets, n.mustBegin(fmt.Sprint(i)))
	}
	if slices.ContainsFunc(tickets, net.done) {
		t.Fatal("a write was done before any witness had run")
	}
	net.run(10 * time.Millisecond)
	waits := func(ticket *register.Ticket) bool { return !net.done(ticket) }
	if sent := n.Stats().Addenda - before.Addenda; slices.ContainsFunc(tickets, waits) || sent != 6 || net.holders("49", 50) != 6 {
		t.Errorf("50 writes sent %d addenda, and %d witnesses hold them", sent, net.holders("49", 50))
	}
}

func TestWritesWithinTheGapBetweenRoundsShareOne(t *testing.T) {
	net, n := witnessedNet(t, 7)
	net.run(time.Second)
	n.cfg.Register.SpaceRounds(func(time.Duration) time.Duration { return time.Second / 2 })
	before := n.Stats()
	var tickets []*register.Ticket
	for i := range 10 {
		tickets = append(tickets, n.mustBegin(fmt.Sprint(i)))
		if net.run(10 * time.Millisecond); net.done(tickets[i]) != (i == 0) {
			t.Fatalf("only the first write in a while is done at once, but see write %d", i)
		}
	}
	net.run(time.Second / 2)
	net.done(tickets[1]) // which begins the round
	net.run(10 * time.Millisecond)
	waits := func(ticket *register.Ticket) bool { return !net.done(ticket) }
	if sent := n.Stats().Addenda - before.Addenda; slices.ContainsFunc(tickets, waits) || sent != 12 || net.holders("9", 10) != 6 {
		t.Errorf("10 writes sent %d addenda, and %d witnesses hold them", sent, net.holders("9", 10))
	}
}

// The log may not grow into the room that a full disk keeps for deletes. Only a new log, which replaces it, may borrow that.
func TestAFullWitnessWritesItsLogAfresh(t *testing.T) {
	net, n := witnessedNet(t, 4)
	for _, w := range net.nodes[1:] {
		drafting := false
		w.data.SetHook(func(op vfs.Op, name string) error {
			if drafting = op == vfs.OpCreate || drafting && op != vfs.OpRename; op == vfs.OpWrite && !drafting && name == addendaFile+vfs.DraftSuffix {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	ticket := n.mustBegin("a")
	net.done(ticket)
	if net.run(10 * time.Millisecond); !net.done(ticket) || net.holders("a", 1) < 2 {
		t.Errorf("%d witnesses hold the write", net.holders("a", 1))
	}
}

func TestAQuorumCountsOnlyRecentReplies(t *testing.T) {
	net, n := witnessedNet(t, 4)
	ticket := n.mustBegin("a")
	net.done(ticket)
	asked := slices.DeleteFunc(slices.Clone(net.nodes[1:]), func(w *testNode) bool { return len(w.inbox.queued) == 0 })
	asked[0].Tick(net.now)
	net.now = net.now.Add(rules.ReplyTime)
	if asked[1].Tick(net.now); net.done(ticket) {
		t.Fatal("a quorum counted a witness that has had time to lose the write and merge")
	}
	if net.run(10 * time.Millisecond); !net.done(ticket) {
		t.Error("the witnesses were not asked again")
	}
}

func TestAWitnessWithAFullDiskConfirmsNothing(t *testing.T) {
	net, n := witnessedNet(t, 3)
	full := func(vfs.Op, string) error { return syscall.ENOSPC }
	net.nodes[1].data.SetHook(full)
	net.nodes[2].data.SetHook(full)
	ticket := n.mustBegin("a")
	for range 20 {
		if net.run(100 * time.Millisecond); net.done(ticket) {
			t.Fatal("a write was witnessed on full disks")
		}
	}
	net.nodes[2].data.SetHook(nil)
	for range 20 {
		net.done(ticket)
		net.run(100 * time.Millisecond)
	}
	if !net.done(ticket) || net.holders("a", 1) != 1 {
		t.Errorf("after a repair %d witnesses hold the write", net.holders("a", 1))
	}
}

func TestTheLogStaysShortAndItsLossIsNoticed(t *testing.T) {
	net, n := witnessedNet(t, 3)
	const writes = 3000
	for i := range writes {
		for ticket := n.mustBegin(fmt.Sprint(i)); !net.done(ticket); {
			net.run(10 * time.Millisecond)
		}
	}
	w := net.nodes[1]
	if size := w.wards.log.writer.Size(); size > 2*addendaSlack || w.Stats().Syncs < writes || net.holders(fmt.Sprint(writes-1), writes) == 0 {
		t.Fatalf("after %d syncs the log has %d bytes", w.Stats().Syncs, size)
	}
	if w.open(); w.wards.ward(0).Doubt || w.wards.ward(0).Stamps[progress].Minor != writes {
		t.Errorf("after a restart the ward is %+v", w.wards.ward(0))
	}
	must(t, w.data.Remove(addendaFile))
	if w.open(); !w.wards.ward(0).Doubt {
		t.Error("a witness trusts its memory without its log")
	}
}

func TestConcurrentWritesAreWitnessedBeforeTheyAreDone(t *testing.T) {
	net, n := witnessedNet(t, 7)
	began, base := time.Now(), net.now
	now := func() clock.Instant { return base.Add(time.Since(began)) }
	var sent atomic.Uint64
	net.clock, net.loses = now, func() bool { return sent.Add(1)%23 == 0 }
	ctx, stop := context.WithCancel(t.Context())
	var tasks, writers sync.WaitGroup
	for _, node := range net.nodes {
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(time.Millisecond)) {
				node.Tick(now())
				node.cfg.Register.Run(register.Talking)
				node.publisher.Tick(now())
				if _, err := node.publisher.Maintain(now()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for w := range 8 {
		writers.Go(func() {
			for i := range 25 {
				id, woken := fmt.Sprint(w, "-", i), make(chan struct{}, 1)
				ticket, seq, err := n.begin(now(), id, func() { offer(woken) })
				for progress := register.Sent; progress != register.Done && err == nil; {
					var wait time.Duration
					if progress, wait, err = ticket.Step(); progress != register.Done {
						select {
						case <-woken:
						case <-time.After(wait):
						}
					}
				}
				if err == nil && i%5 == 0 && net.holders(id, seq) < 4 {
					err = errors.New("fewer than four witnesses hold it")
				}
				if err != nil {
					t.Errorf("write %s: %v", id, err)
				}
			}
		})
	}
	writers.Wait()
	stop()
	tasks.Wait()
}

func offer(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func TestAnOwnerThatAnswersIsNotListedThoughGossipIsSlow(t *testing.T) {
	net, _ := witnessedNet(t, 4) // it has no gossip at all
	listed := func() bool { h, _ := net.nodes[1].standing.Holds(0); return h.Listed }
	for range 60 {
		if net.run(time.Second); listed() {
			t.Fatalf("listed after %v", net.now.Mono)
		}
	}
	for range 10 {
		net.now = net.now.Add(time.Second)
		net.nodes[1].Tick(net.now)
	}
	if !listed() {
		t.Error("not listed, though it has stopped")
	}
}

func TestAWitnessConfirmsNoAddendumOfAnOutdatedProcess(t *testing.T) {
	net, older := witnessedNet(t, 3)
	newer := &testNode{net: net, setting: pledge.Manifest, home: older.home.Clone(), data: older.data.Clone()}
	newer.open()
	net.nodes[0] = newer
	net.run(time.Second)
	net.done(older.mustBegin("late")) // the replies go to the newer, so nothing tells it to stop
	if net.run(time.Second); net.holders("late", 1) != 0 || !newer.Status().Writes {
		t.Errorf("%d witnesses hold the write, and the newer process has status %+v", net.holders("late", 1), newer.Status())
	}
}

func TestAPlannerNeedsTheHighestEditionThatIsListed(t *testing.T) {
	net, n := witnessedNet(t, 4)
	version, _ := n.publisher.Tick(net.now)
	for ticket := n.mustBegin("a"); !net.done(ticket); {
		net.run(10 * time.Millisecond)
	}
	addendum := n.cfg.Courier.manifest
	table := view.New(net.alliance.Roster)
	for _, w := range net.nodes[1:] {
		w.publisher.SetRoster(net.alliance.Roster)
		later := net.now.Add(listAfter)
		w.Tick(later.Add(-lookEvery))
		w.Tick(later)
		release, _ := w.publisher.Tick(later)
		table.Write(func(v *view.State) { v.Set(release.Manifest, release.Vouched) })
	}
	for _, held := range []*manifest.Manifest{version.Manifest, addendum} {
		table.Write(func(v *view.State) {
			v.Set(held, clock.Instant{})
			if _, _, ok := vouching.ReadPledges(v, net.now.Add(listAfter)).Of(0); ok != (held == addendum) {
				t.Errorf("with %v listed, judging by %v gives %v", addendum.Edition(), held.Edition(), ok)
			}
		})
	}
}

func TestOldWitnessesVouchUntilTheyHoldTheNextPledge(t *testing.T) {
	net, n := witnessedNet(t, 4)
	before := n.state.Own.p
	vouches := func(want uint64) {
		t.Helper()
		for _, id := range before.Witnesses[1:] {
			if held, _ := net.nodes[id].standing.Holds(0); held.Number != want {
				t.Fatalf("witness %d vouches for pledge %d, want %d", id, held.Number, want)
			}
		}
	}
	n.drops, n.chooser.successors = IsAppend, new(before.Witnesses[1:])
	net.run(time.Second)
	if vouches(before.Number); n.state.Own.p != before || n.standing.Own.Number != before.Number+1 {
		t.Fatalf("while no addendum arrives, pledge %d is committed and %d is shown", n.state.Own.p.Number, n.standing.Own.Number)
	}
	n.drops = nil
	net.run(rules.ReplyTime) // an unanswered addendum is then sent again
	if vouches(before.Number + 1); n.state.Own.p == before {
		t.Fatal("the pledge was never committed")
	}
}
