// Package shares divides a node's searching among its clients. Its goals, in order:
//
//   - A client that is alone may use the whole node.
//   - A client that sends little is neither refused nor kept waiting for one that sends much.
//   - A busy portal is not limited while that delays nobody.
//
// Package admission decides how much the node takes on in all. journal/shares.md has the measurements.
package shares

import (
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// presence is how long after its last search a client counts as present.
	presence = 10 * time.Second
	// A client may have lineFactor times as many searches waiting as it may run.
	lineFactor = 3
	// rebuff is how long a search is held before it is turned away, so that a client that retries at once costs little.
	rebuff = 100 * time.Millisecond
	// The window is halved at most once in halveEvery, and doubles again in doubleEvery.
	halveEvery, doubleEvery = 50 * time.Millisecond, 4 * time.Second
	// mostFavoured is how many searches may be favoured at once.
	mostFavoured = 8
	// A large page keeps its place for twice as long again as its search took, up to longestRest. Its reply is written
	// in that time, and others find the cores free.
	longestRest = 30 * time.Millisecond

	unlimited = 1 << 24
)

// Client tells clients apart. One of its fields is set.
type Client struct {
	Token   string
	Address netip.Addr
}

// Kind is a class of searches that has a limit of its own.
type Kind uint8

const (
	// Ordinary searches are limited by the window, which narrows while light clients are delayed.
	Ordinary Kind = iota
	// Large pages are limited by the node's cores. Their work queues at other archives too, where this node cannot see it.
	Large
	kinds
)

// A lane holds one client's searches of one Kind.
type lane struct {
	running int
	line    []chan struct{} // each is closed when its search may run
}

// An account exists while a client has searches at the node.
type account struct {
	client   Client
	searches int // that run, wait or are being turned away
	lanes    [kinds]lane
}

// Gate says when each search may run. It is safe for concurrent use.
type Gate struct {
	largePlaces int

	mu       sync.Mutex
	accounts map[Client]*account
	spare    *account // the last that was closed, so that a lone client makes no garbage
	searches int      // of all accounts
	favoured int
	recent   recent
	// last is the client that came last, at lastCame. Any other came no later than otherCame.
	last                Client
	lastCame, otherCame time.Time
	// window is how many ordinary searches a client could run at once, when it was last halved.
	window float64
	halved time.Time
}

// New returns the Gate of a node that has so many cores.
func New(cores int) *Gate {
	return &Gate{largePlaces: max(cores/2, 1), accounts: map[Client]*account{}, window: math.Inf(1)}
}

// Turn is the leave for one search to run.
type Turn struct {
	gate    *Gate
	account *account
	kind    Kind
	began   time.Time
	// light says that it is its client's only search, while the mean client has two or more.
	light bool
	// Favoured says that any overload is others' doing, so that the search should run at any price.
	Favoured bool
}

// Enter waits for a search's turn, for at most patience. If it gets one, the caller must End it.
func (g *Gate) Enter(c Client, kind Kind, patience time.Duration) (_ Turn, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now() // under the lock, since a window of one has no place before it was set
	a := g.open(now, c)
	l, places := &a.lanes[kind], g.places(now, c, kind)
	l.advance(places)
	switch {
	case l.running < places:
		l.running++
	case len(l.line) >= lineFactor*places:
		g.wait(nil, min(rebuff, patience))
		g.close(a)
		return Turn{}, false
	default:
		called := make(chan struct{})
		l.line = append(l.line, called)
		g.wait(called, patience)
		if at := slices.Index(l.line, called); at >= 0 {
			l.line = slices.Delete(l.line, at, at+1)
			g.close(a)
			return Turn{}, false
		}
		now = time.Now()
	}
	t := Turn{gate: g, account: a, kind: kind, began: now, light: a.searches == 1 && g.searches >= 2*len(g.accounts)}
	if t.Favoured = (t.light || a.searches == 1 && g.recent.sendsLittle(c)) && g.favoured < mostFavoured; t.Favoured {
		g.favoured++
	}
	return t, true
}

// End ends a turn. Delayed says that the search was held up, or refused, for lack of CPU.
func (t Turn) End(delayed bool) {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if t.Favoured {
		g.favoured--
	}
	if t.light && delayed && now.Sub(g.halved) >= halveEvery {
		g.halve(now)
	}
	if t.kind == Ordinary || g.places(now, t.account.client, Large) == unlimited {
		t.vacate(now)
		return
	}
	resting := t // so that only this path allocates
	time.AfterFunc(min(2*now.Sub(t.began), longestRest), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		resting.vacate(time.Now())
	})
}

// The caller of each function below holds the lock.

// vacate gives a turn's place to the next in line.
func (t Turn) vacate(now time.Time) {
	g, l := t.gate, &t.account.lanes[t.kind]
	l.running--
	l.advance(g.places(now, t.account.client, t.kind))
	g.close(t.account)
}

// open counts a client's new search.
func (g *Gate) open(now time.Time, c Client) *account {
	if c != g.last {
		g.last, g.otherCame = c, g.lastCame
	}
	g.lastCame = now
	g.recent.add(now, c)
	a := g.accounts[c]
	if a == nil {
		if a, g.spare = g.spare, nil; a == nil {
			a = new(account)
		}
		a.client, g.accounts[c] = c, a
	}
	a.searches++
	g.searches++
	return a
}

// close counts the end of a search.
func (g *Gate) close(a *account) {
	g.searches--
	if a.searches--; a.searches == 0 {
		delete(g.accounts, a.client)
		g.spare = a
	}
}

// wait gives up the lock until called is closed, or the time has passed.
func (g *Gate) wait(called chan struct{}, most time.Duration) {
	g.mu.Unlock()
	defer g.mu.Lock()
	select {
	case <-called:
	case <-time.After(most):
	}
}

// places returns how many searches of a kind a client may run at once.
func (g *Gate) places(now time.Time, c Client, kind Kind) int {
	rivalCame := g.lastCame
	if c == g.last {
		rivalCame = g.otherCame
	}
	switch {
	case now.Sub(rivalCame) > presence:
		return unlimited
	case kind == Large:
		return g.largePlaces
	}
	return int(min(g.window*math.Exp2(float64(now.Sub(g.halved))/float64(doubleEvery)), unlimited))
}

// halve sets the window to half of what the heaviest client runs.
func (g *Gate) halve(now time.Time) {
	most := 0
	for _, a := range g.accounts {
		most = max(most, a.lanes[Ordinary].running)
	}
	if most > 1 { // otherwise the delay has another cause
		g.window, g.halved = float64(most)/2, now
	}
}

// advance starts those in the line for which there are places.
func (l *lane) advance(places int) {
	for ; len(l.line) > 0 && l.running < places; l.running++ {
		close(l.line[0])
		l.line = slices.Delete(l.line, 0, 1)
	}
}
