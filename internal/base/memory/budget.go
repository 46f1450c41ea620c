// Package memory bounds the bytes that a node holds for its clients' requests.
package memory

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Allowance is what any request may hold without drawing on the budget. It covers an
	// ordinary search or write, which therefore cannot be crowded out.
	Allowance = 64 << 10
	// Patience is how long a request may wait for its client before it can be cut off to make room.
	Patience = time.Second
)

// Budget shares some bytes between requests, which are charged as their bytes arrive. It has two rules.
//
//   - A request may hold no more than it leaves free, so large ones always leave room for smaller.
//     This is the dynamic threshold by which network switches share their buffers.
//   - A request that lacks room takes it from those that have waited longer than Patience for their
//     clients to send or to read, largest first. Nobody is cut off while there is room.
//
// Nothing waits for room, so requests that each hold a part cannot block one another.
type Budget struct {
	size    int64
	mu      sync.Mutex
	free    int64
	holders map[*Account]struct{}
}

// NewBudget returns a budget of size bytes, of which one request can have half.
func NewBudget(size int64) *Budget {
	return &Budget{size: size, free: size, holders: map[*Account]struct{}{}}
}

// Free returns the bytes that no request holds.
func (b *Budget) Free() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.free
}

// Held returns the bytes that requests hold.
func (b *Budget) Held() int64 { return b.size - b.Free() }

// Account is one request's part of a Budget. It is safe for concurrent use. A nil one has room for anything.
type Account struct {
	budget *Budget
	used   atomic.Int64

	// budget.mu guards the rest.
	held   int64 // drawn on the budget: what is used beyond the allowance
	cut    bool
	cutOff func() // nil unless the request waits for its client
	since  time.Time
}

// Open returns an empty account, which the caller releases.
func (b *Budget) Open() *Account { return &Account{budget: b} }

// Take charges n bytes if there is room for them, and reports whether there was.
func (a *Account) Take(n int) bool {
	if a == nil || a.hold(a.used.Add(int64(n))) {
		return true
	}
	a.used.Add(-int64(n))
	return false
}

// TakeSpare is Take for bytes that the request can do without. It gives up before anybody would be cut off, and leaves half of the budget free.
func (a *Account) TakeSpare(n int) bool {
	left := a.budget.Free() - int64(n)
	return left >= max(a.budget.size/2, a.used.Load()+int64(n)) && a.Take(n)
}

// Give gives back n bytes that were taken.
func (a *Account) Give(n int) {
	if a == nil || n == 0 {
		return
	}
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	spare := max(a.held-max(a.used.Add(-int64(n))-Allowance, 0), 0)
	a.held, a.budget.free = a.held-spare, a.budget.free+spare
}

func (a *Account) hold(total int64) bool {
	want, b := total-Allowance, a.budget
	if want <= 0 {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if want <= a.held {
		return true
	}
	if a.cut || !b.makeRoomLocked(2*want-a.held, a) {
		return false
	}
	b.free, a.held, b.holders[a] = b.free+a.held-want, want, struct{}{}
	return true
}

// makeRoomLocked sees that some bytes are free. It cuts nobody off unless that is enough.
func (b *Budget) makeRoomLocked(bytes int64, asker *Account) bool {
	if b.free >= bytes {
		return true
	}
	var slow []*Account
	now, possible := time.Now(), b.free
	for a := range b.holders {
		if a != asker && a.cutOff != nil && now.Sub(a.since) >= Patience {
			slow, possible = append(slow, a), possible+a.held
		}
	}
	if possible < bytes {
		return false
	}
	slices.SortFunc(slow, func(x, y *Account) int { return cmp.Compare(y.held, x.held) })
	for ; b.free < bytes; slow = slow[1:] {
		slow[0].cutOff()
		slow[0].cut = true
		slow[0].releaseLocked()
	}
	return true
}

// AwaitClient says that the request waits for its client from now until Resume. Meanwhile cutOff may be
// called, once. It must not block, and must make the request end, since its bytes are then given to another.
func (a *Account) AwaitClient(cutOff func()) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.cutOff, a.since = cutOff, time.Now()
}

// Resume ends the wait for the client, and reports false if the request was cut off.
func (a *Account) Resume() bool {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.cutOff = nil
	return !a.cut
}

// Release gives everything back. It may be called again.
func (a *Account) Release() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.releaseLocked()
}

func (a *Account) releaseLocked() {
	a.budget.free += a.held
	a.used.Store(0)
	a.held = 0
	delete(a.budget.holders, a)
}
