package node

import (
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/node/core"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/seeded"
)

var rounds = flag.Int("rounds", 3, "how often TestStress cuts a node's power")

// ledger is what the clients of a stress test were told.
type ledger struct {
	mu sync.Mutex
	// saved has the archive of each record whose write was acknowledged, until a delete of it begins.
	saved   map[string]string
	deleted map[string]bool // acknowledged
	last    map[string]planner.Token

	written, complete int
}

// Writers, searchers and readers of metrics race the nodes' own goroutines, while messages are lost
// and one node after another loses power. The simulation cannot do this, since it runs no goroutines.
func TestStress(t *testing.T) {
	inAlliance(t, 5, func(t *testing.T, a *alliance) {
		dice, report := seeded.Roll(t)
		defer report()
		l := &ledger{saved: map[string]string{}, deleted: map[string]bool{}, last: map[string]planner.Token{}}
		for round := range *rounds {
			a.lose(func(_, _ wire.NodeID, _ wire.Kind, _ []byte) bool { return rand.IntN(50) == 0 })
			victim := a.machines[round%len(a.machines)]
			var others, own sync.WaitGroup
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			ownCtx, cut := context.WithTimeout(ctx, dice.Under(time.Second))
			for _, m := range a.machines {
				n, clients, ctx := m.node(), &others, ctx
				if m == victim {
					clients, ctx = &own, ownCtx
				}
				for writer := range 2 {
					draws := seeded.Dice{Rand: dice.Fork()}
					clients.Go(func() { l.keepWriting(ctx, draws, n, fmt.Sprint(round, "/", m.id, "/", writer, "/")) })
				}
				clients.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
						l.check(t, n)
						n.Metrics().WritePrometheus(io.Discard)
						n.Members()
					}
				})
			}
			own.Wait()
			after := victim.disk.Crash(uint64(round))
			if err := victim.stop(); err != nil {
				t.Error(err)
			}
			victim.disk = after
			victim.start()
			others.Wait()
			cut()
			cancel()
			a.heal()
			a.awaitReady()
		}
		for _, m := range a.machines {
			a.eventually("an answer is complete", func() bool { return l.check(t, m.node()) })
			if n := m.node(); n.meters.failures.Get()+n.meters.rejected.Get() > 0 {
				t.Errorf("%d had failures, or rejected messages", m.id)
			}
		}
		if t.Logf("%d writes, %d deletes, %d complete answers", l.written, len(l.deleted), l.complete); min(l.written, len(l.deleted), l.complete) < 10**rounds {
			t.Error("too little happened")
		}
	})
}

// keepWriting writes records with the word "dune", some in long batches of others, and deletes most of them again.
func (l *ledger) keepWriting(ctx context.Context, dice seeded.Dice, n *Node, prefix string) {
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(dice.Under(200 * time.Millisecond))
		id := fmt.Sprint(prefix, i)
		ops := put("dune", id)
		if dice.IntN(20) == 0 {
			ops = append(ops, put(fmt.Sprint("sand", i), numbered("long", core.LongWrite)...)...)
		}
		if held, err := n.AdmitWrite(-1, time.Now()); err != nil || held != nil && held() != nil {
			continue
		}
		token, err := write(ctx, n, ops)
		if err != nil {
			continue
		}
		l.note(token, func() { l.saved[id], l.written = token.Archive, l.written+1 })
		if time.Sleep(dice.Under(100 * time.Millisecond)); dice.IntN(3) > 0 || l.crowded() {
			l.note(token, func() { delete(l.saved, id) })
			if token, err = write(ctx, n, []store.Op{{Kind: store.Delete, ID: id}}); err == nil {
				l.note(token, func() { l.deleted[id] = true })
			}
		}
	}
}

// crowded reports whether more records would soon overflow a page.
func (l *ledger) crowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.saved) > 200
}

func (l *ledger) note(token planner.Token, change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if change(); token.Seq >= l.last[token.Archive].Seq {
		l.last[token.Archive] = token
	}
}

// check makes a search, and reports whether it was complete. It must be on time, return no record whose
// delete was acknowledged before it ended, and lack no saved record of an archive that is not missing.
func (l *ledger) check(t *testing.T, n *Node) bool {
	l.mu.Lock()
	saved, req := maps.Clone(l.saved), searchFor("dune", slices.Collect(maps.Values(l.last))...)
	l.mu.Unlock()
	began := time.Now()
	r := n.Search(context.Background(), req)

	l.mu.Lock()
	defer l.mu.Unlock()
	if took := time.Since(began); took > req.Deadline {
		t.Errorf("a search took %v", took)
	}
	for _, id := range idsOf(r) {
		if delete(saved, id); l.deleted[id] {
			t.Errorf("%s was returned after its delete", id)
		}
	}
	for id, archive := range saved {
		missing := slices.ContainsFunc(r.Coverage.Missing, func(m coverage.Missing) bool { return m.Archive == archive })
		if l.saved[id] != "" && !missing && !r.More && r.Coverage.Status != coverage.Refused {
			t.Errorf("%s is not in an answer with %+v", id, r.Coverage)
		}
	}
	if r.Coverage.Status == coverage.Complete {
		l.complete++
	}
	return r.Coverage.Status == coverage.Complete
}
