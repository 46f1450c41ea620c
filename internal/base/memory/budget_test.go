package memory

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

func holding(t *testing.T, b *Budget, n int) *Account {
	t.Helper()
	a := b.Open()
	if !a.Take(Allowance + n) {
		t.Fatalf("no room for %d with %d free", n, b.Free())
	}
	return a
}

func TestLargeRequestsLeaveRoomForSmallerOnes(t *testing.T) {
	b := NewBudget(100 * mib)
	if b.Open().Take(51 * mib) {
		t.Error("one request took more than half")
	}
	for size := 30 * mib; size > 0; size /= 4 {
		holding(t, b, size)
		for b.Open().Take(Allowance + size) {
		}
	}
	if !b.Open().Take(Allowance) {
		t.Error("a full budget refused the allowance")
	}
}

func TestSlowClientsAreCutOffOnlyToMakeRoomAndLargestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(100 * mib)
		large, small, working := holding(t, b, 40*mib), holding(t, b, 10*mib), holding(t, b, 20*mib)
		var cut []*Account
		for _, a := range []*Account{large, small, working} {
			a.AwaitClient(func() { cut = append(cut, a) })
		}
		working.Resume()
		if b.Open().Take(20 * mib) {
			t.Error("room was made before anybody was slow")
		}
		time.Sleep(Patience)
		holding(t, b, 10*mib).Release()
		if b.Open().Take(45*mib) || len(cut) > 0 {
			t.Errorf("%d were cut off with no need, or in vain", len(cut))
		}
		holding(t, b, 20*mib)
		if len(cut) != 1 || cut[0] != large || large.Resume() || large.Take(mib) || !small.Resume() {
			t.Errorf("%d were cut off, and not just the largest", len(cut))
		}
	})
}

func TestRivalsNeverOverdrawATinyBudget(t *testing.T) {
	const size = 1000
	b := NewBudget(size)
	var held atomic.Int64
	var rivals sync.WaitGroup
	for seed := range uint64(8) {
		rivals.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 2000 {
				a, mine := b.Open(), int64(0)
				for n := Allowance + random.IntN(100); a.Take(n); n = random.IntN(100) {
					if mine += int64(n % Allowance); held.Add(int64(n%Allowance)) > size {
						t.Error("overdrawn")
					}
				}
				held.Add(-mine)
				a.Release()
				a.Release()
			}
		})
	}
	if rivals.Wait(); b.Free() != size {
		t.Errorf("%d of %d came back", b.Free(), size)
	}
}
