package shares

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var heavy, visitor = Client{Token: "heavy"}, Client{Token: "visitor"}

// burst sends n searches of a second each. Once all have come, it calls meanwhile. It returns how many ran at once, and in all.
func burst(g *Gate, kind Kind, n int, meanwhile func()) (atOnce, inAll int32) {
	var ran atomic.Int32
	var searches sync.WaitGroup
	for range n {
		searches.Go(func() {
			if turn, ok := g.Enter(heavy, kind, 5*time.Second); ok {
				ran.Add(1)
				time.Sleep(time.Second)
				turn.End(true)
			}
		})
	}
	synctest.Wait()
	atOnce = ran.Load()
	meanwhile()
	searches.Wait()
	time.Sleep(longestRest)
	synctest.Wait()
	return atOnce, ran.Load()
}

func TestAClientIsLimitedOnlyWhileThatHelpsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2)
		visit := func(favoured, delayed bool) func() {
			return func() {
				turn, ok := g.Enter(visitor, Ordinary, 0)
				if !ok || turn.Favoured != favoured {
					t.Fatalf("the visitor's turn: %t, favoured %t", ok, turn.Favoured)
				}
				turn.End(delayed)
			}
		}
		want := func(when string, kind Kind, meanwhile func(), wantAtOnce, wantInAll int32) {
			if atOnce, inAll := burst(g, kind, 100, meanwhile); atOnce != wantAtOnce || inAll != wantInAll {
				t.Errorf("%s: %d ran at once and %d in all, want %d and %d", when, atOnce, inAll, wantAtOnce, wantInAll)
			}
		}
		nobody := func() {}
		want("alone, and overloaded", Ordinary, nobody, 100, 100)
		want("alone", Large, visit(true, false), 100, 100)
		want("large pages beside a visitor", Large, visit(true, false), 1, 1+lineFactor)
		want("beside a visitor who is not delayed", Ordinary, visit(true, true), 100, 100)
		want("a second after delaying the visitor", Ordinary, nobody, 59, 100)
		time.Sleep(presence)
		want("alone again", Large, nobody, 100, 100)
		visit(true, true)() // the heavy client has only just gone
		if len(g.accounts) != 0 || g.searches != 0 || g.favoured != 0 {
			t.Errorf("%d accounts, %d searches and %d favours are left", len(g.accounts), g.searches, g.favoured)
		}
	})
}

func TestASearchThatRunsOutOfPatienceLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(1)
		other, _ := g.Enter(visitor, Large, 0)
		defer other.End(false)
		first, _ := g.Enter(heavy, Large, 0)
		if _, ok := g.Enter(heavy, Large, time.Second); ok {
			t.Fatal("two large pages ran at once")
		}
		first.End(false)
		if _, ok := g.Enter(heavy, Large, time.Second); !ok {
			t.Error("the place went to the search that had left")
		}
	})
}

func BenchmarkTurn(b *testing.B) {
	g := New(1)
	b.ReportAllocs()
	for b.Loop() {
		turn, _ := g.Enter(heavy, Ordinary, time.Second)
		turn.End(false)
	}
}

// refusedAtOnce sends a search that an overload refuses, and reports whether it was favoured.
func refusedAtOnce(g *Gate, c Client) (favoured bool) {
	turn, _ := g.Enter(c, Ordinary, 0)
	turn.End(true)
	return turn.Favoured
}

func TestAVisitorIsFavouredBesideAClientWhoseSearchesAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2)
		for round := range 50 {
			for range 16 {
				if refusedAtOnce(g, heavy) {
					t.Fatalf("round %d: the heavy client is favoured", round)
				}
			}
			if time.Sleep(rebuff); !refusedAtOnce(g, visitor) {
				t.Fatalf("round %d: the visitor is not favoured", round)
			}
		}
		if time.Sleep(2 * recentSpan); refusedAtOnce(g, visitor) {
			t.Error("the visitor is favoured after the heavy client has gone")
		}
	})
}

func TestOnlyAVisitorsSoleSearchIsFavoured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2)
		for range 16 {
			refusedAtOnce(g, heavy)
		}
		first, _ := g.Enter(visitor, Ordinary, 0)
		if second := refusedAtOnce(g, visitor); !first.Favoured || second {
			t.Errorf("favoured: the first search %t, and one beside it %t", first.Favoured, second)
		}
		first.End(false)
	})
}

func TestAVisitorsDelayLimitsNoClientThatRunsFewSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2)
		for range 16 {
			refusedAtOnce(g, heavy)
		}
		burst(g, Ordinary, 2, func() {
			if !refusedAtOnce(g, visitor) {
				t.Error("the visitor is not favoured")
			}
			if third, ok := g.Enter(heavy, Ordinary, 0); ok {
				third.End(false)
			} else {
				t.Error("the heavy client may not run a third search")
			}
		})
	})
}

// This is expected to fail.
func TestKnownLightClientAtANodeThatTheHeavyOneSpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2)
		for range 10 {
			if time.Sleep(time.Second); refusedAtOnce(g, visitor) {
				t.Fatal("a node's only client is favoured in an overload, so docs/known-issues.md should not say that it is refused")
			}
		}
		t.Log("fails as expected")
	})
}
