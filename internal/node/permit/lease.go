package permit

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/memory"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/transport/ask"
)

const (
	// LeaveWithin is how long after a search's deadline its records may be handed to the kernel.
	LeaveWithin = ask.Hold - 10*time.Millisecond
	// heldOverRestart is how long after an ask its records are held, at least, by an owner that restarts and forgets the ask.
	heldOverRestart = ask.MaxDeadline + ask.Hold
	// longestFarSearch is the most time for a search whose records go to another machine. It leaves them 2 s of heldOverRestart to arrive.
	longestFarSearch = ask.MaxDeadline - 2*time.Second
	// RenewPause is when an owner that does not answer for its records is asked again, for up to renewWithin.
	RenewPause, renewWithin = 250 * time.Millisecond, 30 * time.Second
)

var errUnconfirmed = errors.New("an archive did not answer for its records")

// Lease is the permit for what a search found. The owners hold back deletes of those records until it expires.
// A reply that takes longer searches for them again, a stretch at a time, which makes the owners hold them anew.
// What is made of records, such as their words or their counts by a value, holds all of an owner's until the reply ends.
// For a client on another machine each hold lasts on, until that has all that was sent under it.
type Lease struct {
	far     *delivery.Writer // nil unless there is such a client
	sending sync.Mutex       // held from a look at expires until the kernel has the bytes

	releasing sync.WaitGroup // counts the releases that have not been made
	mu        sync.Mutex     // guards releases, since a renewal searches several archives at once
	releases  []release

	node     Searcher
	budget   *memory.Budget
	log      *slog.Logger
	hasToken bool          // as in its first search
	brief    bool          // likewise, so that ETags are of the same bodies
	atHome   bool          // that was answered under the node's home lease
	deadline time.Duration // of each such search
	searched time.Time     // when the first began
	asked    time.Time     // when the one began that holds the hits
	hits     []planner.Hit
	made     *made // nil unless the reply is made of records, and has no hits
	// Bytes of hits[from:to] are being sent. Those before have left, and hits[from:held] are held until expires.
	from, to, held int
	expires        time.Time
	renewedAt      int   // what from was at the last renewal
	ends           []int // of hits[from:to] in the part that is being sent, if known
	sent           int   // bytes on the connection since that part began
	begun          bool  // it has been used
	left           bool  // and a byte has left, which under TLS is later
}

// made is the last search whose result TellsOfRecords.
type made struct {
	request planner.Request
	counts  planner.Counts
	missing int
}

// release ends the lingering of one search's records, once the client has what was sent of them. Its timer starts that
// when their hold expires, unless the reply has ended by then.
type release struct {
	timer *time.Timer
	do    func()
}

// Searcher is the node whose searches make owners hold records.
type Searcher interface {
	Search(context.Context, planner.Request) planner.Result
}

// NewLease returns the lease of the records that a request will get. Its renewals are charged to a budget. The caller closes it.
func NewLease(r *http.Request, node Searcher, budget *memory.Budget, log *slog.Logger) *Lease {
	return &Lease{node: node, budget: budget, log: log, far: port.Follow(r)}
}

// Start starts the clock of the first search, and shortens its deadline by the time since it arrived.
func (l *Lease) Start(received arrival.Receipt, req *planner.Request) {
	if l.far != nil && (!req.Aggregate || req.TellsOfRecords()) {
		req.Deadline = min(req.Deadline, longestFarSearch)
	}
	l.searched, l.deadline = time.Now(), max(req.Deadline, ask.DefaultDeadline)
	l.asked, l.expires, l.hasToken, l.brief = l.searched, countFrom(received, req), req.HasToken, req.Page.Brief
}

// Search runs the first search. Suggestions take several, which end by the same deadline.
func (l *Lease) Search(ctx context.Context, req planner.Request) planner.Result {
	result := l.search(ctx, req, l.expires)
	if l.atHome = !result.Coverage.UnconfirmedSince.IsZero(); req.TellsOfRecords() {
		l.made = &made{req, result.Counts, len(result.Coverage.Missing)}
	}
	return result
}

// search runs a search whose hits will not be sent after expires, unless they are held anew.
func (l *Lease) search(ctx context.Context, req planner.Request, expires time.Time) planner.Result {
	req.Linger = l.far != nil || req.TellsOfRecords()
	result := l.node.Search(ctx, req)
	if result.Release != nil {
		l.releaseAt(expires, result.Release)
	}
	return result
}

func (l *Lease) releaseAt(expires time.Time, do func()) {
	l.releasing.Add(1)
	timer := time.AfterFunc(time.Until(expires), func() {
		defer l.releasing.Done()
		l.sending.Lock()
		l.sending.Unlock() //nolint:staticcheck // it waits out a send that began in time
		if l.far != nil {
			l.far.Await(nil)
		}
		do()
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.releases = append(l.releases, release{timer, do})
}

// Close ends the reply. The owners go on holding its records until its client has all that was sent.
func (l *Lease) Close() {
	switch {
	case l.far == nil:
		l.releaseAll()
	case len(l.releases) == 0:
		l.far.Unfollow(nil)
	default:
		l.far.Unfollow(l.releaseAll)
	}
}

func (l *Lease) releaseAll() {
	for _, r := range l.releases {
		if r.timer.Stop() {
			r.do()
			l.releasing.Done()
		}
	}
	l.releasing.Wait()
}

// Cover names the hits that the reply will send, in order.
func (l *Lease) Cover(hits []planner.Hit) { l.hits, l.to, l.held = hits, len(hits), len(hits) }

// Advance says that all that was written has left. It takes where each hit ends in what is written next, and how many follow those.
func (l *Lease) Advance(ends []int, after int) {
	l.to, l.ends, l.sent = len(l.hits)-after, ends, 0
	l.from = l.to - len(ends)
}

// count notes that bytes have left.
func (l *Lease) count(bytes int) {
	l.sent, l.left = l.sent+bytes, l.left || bytes > 0
	for len(l.ends) > 0 && l.ends[0] < surelyLeft(l.sent) {
		l.from, l.ends = l.from+1, l.ends[1:]
	}
}

// Expired reports whether the owners may have stopped holding the hits.
func (l *Lease) Expired() bool { return time.Now().After(l.expires) }

// Use sends while the hits are held. Once the reply has begun, it has them held anew if need be.
func (l *Lease) Use(send func(due time.Time) int) bool {
	for began := time.Now(); !l.sendIfHeld(send); {
		if !l.begun || time.Since(began) > renewWithin { // a reply that begins so late is of no use
			return false
		}
		switch err := l.renew(); {
		case errors.Is(err, delivery.ErrWithdrawn):
			return false
		case errors.Is(err, bug.ErrPanic):
			l.log.Error("request failed", "error", err)
			return false
		case err != nil:
			time.Sleep(RenewPause)
		}
	}
	return true
}

func (l *Lease) sendIfHeld(send func(due time.Time) int) bool {
	l.sending.Lock()
	defer l.sending.Unlock()
	patience := min(ask.Linger, time.Until(l.asked.Add(heldOverRestart)))
	// A renewal of hits gives them more time to arrive. That of a count may take as long as its search did, and so gain none.
	hurried := l.left && l.made == nil && l.far != nil && patience < ask.Linger/2
	if l.Expired() || l.to > l.held || hurried {
		return false
	}
	l.begun = true
	l.count(send(time.Now().Add(patience)))
	return true
}

// renew holds the hits that are being sent, and twice as many more as the client has taken since the last time.
func (l *Lease) renew() error {
	end := min(l.to+2*(l.from-l.renewedAt), len(l.hits))
	byArchive := map[string][]planner.Hit{}
	for _, hit := range l.hits[l.from:end] {
		byArchive[hit.Archive] = append(byArchive[hit.Archive], hit)
	}
	asked := time.Now()
	expires := asked.Add(l.deadline + LeaveWithin)
	var asking errgroup.Group
	for archive, hits := range byArchive {
		asking.Go(func() error { return l.confirm(archive, hits, expires) })
	}
	if l.made != nil {
		asking.Go(func() error { return l.recount(expires) })
	}
	err := asking.Wait()
	if l.renewedAt = l.from; err == nil {
		l.held, l.asked, l.expires = end, asked, expires
	}
	return err
}

// recount makes the owners hold anew what a reply was made of, and fails if a bucket has lost a match. Suggestions are too short to need it.
func (l *Lease) recount(expires time.Time) (err error) {
	defer bug.Contain(&err)
	req := l.made.request
	if !req.Aggregate {
		return delivery.ErrWithdrawn
	}
	req.Deadline, req.Waited, req.Memory = l.deadline, 0, l.budget.Open()
	defer req.Memory.Release()
	short := l.made.counts.Tables
	for range 2 {
		result := l.search(context.Background(), req, expires)
		if result.Coverage.Status == coverage.Refused {
			return errUnconfirmed
		}
		if short = result.Counts.ShortOf(short); short == nil {
			return nil
		}
		if len(result.Coverage.Missing) > l.made.missing {
			return errUnconfirmed
		}
		req.Page.Groupings = bucket.Fix(req.Page.Groupings, short) // others may only have overtaken them, so they are asked for by key
	}
	return delivery.ErrWithdrawn
}

// confirm makes their owner hold hits anew.
func (l *Lease) confirm(archive string, hits []planner.Hit, expires time.Time) (err error) {
	defer bug.Contain(&err)
	differing, err := l.reread(archive, hits, expires, 0)
	if len(differing) > 0 {
		// They were replaced, or deleted and written again. The ask's way, and clocks that differ in pace, are allowed for.
		since := time.Since(l.searched)
		_, err = l.reread(archive, differing, expires, since+since/100+l.deadline)
	}
	return err
}

// reread searches for the ETags of hits, and returns the hits that have changed. It fails unless all are found.
func (l *Lease) reread(archive string, hits []planner.Hit, expires time.Time, undeleted time.Duration) (differing []planner.Hit, _ error) {
	bodies, ids := make(map[string][]byte, len(hits)), make([]string, len(hits))
	for i, hit := range hits {
		bodies[hit.ID], ids[i] = hit.Body, hit.ID
	}
	req := planner.Request{
		Query: query.AnyID(ids...), Archives: query.Archives{Only: []string{archive}}, After: []planner.Token{{Archive: archive}}, Undeleted: undeleted, ETags: true,
		Page: query.Page{Limit: len(ids), Brief: l.brief}, Deadline: l.deadline, MaxFanout: -1, MinCoverage: 1, Memory: l.budget.Open(), HasToken: l.hasToken,
	}
	defer req.Memory.Release()
	if l.atHome {
		req.MinCoverage = 0
	}
	result := l.search(context.Background(), req, expires)
	switch c := &result.Coverage; {
	case len(result.Hits) == len(hits):
		return slices.DeleteFunc(result.Hits, func(hit planner.Hit) bool {
			return string(hit.Body) == record.ETag(bodies[hit.ID]) || bytes.Equal(hit.Body, bodies[hit.ID])
		}), nil
	case c.Status != coverage.Refused && len(c.Missing) == 0 && (c.Status == coverage.Complete || !c.UnconfirmedSince.IsZero()), len(c.Missing) > 0 && c.Missing[0].Reason == coverage.Unsupported:
		return nil, delivery.ErrWithdrawn
	}
	return nil, errUnconfirmed
}

// countFrom shortens a search's deadline by the time since it arrived, and returns when its records expire.
func countFrom(received arrival.Receipt, req *planner.Request) (expires time.Time) {
	now, from := time.Now(), received.Start(req.Deadline)
	req.Waited += max(received.Read.Sub(received.Ready), 0)
	req.Deadline = max(req.Deadline-now.Sub(from), 0)
	return now.Add(req.Deadline + LeaveWithin)
}
