package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/bug"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

const (
	// leaveWithin is how long after a search's deadline its records may be handed to the kernel.
	leaveWithin = ask.Hold - 10*time.Millisecond
	// heldOverRestart is how long after an ask its records are held, at least, by an owner that restarts and forgets the ask.
	heldOverRestart = ask.MaxDeadline + ask.Hold
	// leastPatience is the time that the first bytes of a reply have to arrive, if its search left less of heldOverRestart.
	leastPatience = 2 * time.Second
	// An owner that does not answer for its records is asked again after renewPause, for up to renewWithin.
	renewPause, renewWithin = 250 * time.Millisecond, 30 * time.Second
)

var errUnconfirmed = errors.New("an archive did not answer for its records")

// lease is the permit for what a search found. The owners hold back deletes of those records until it expires.
// A reply that takes longer searches for them again, a stretch at a time, which makes the owners hold them anew.
// For a client on another machine each hold lasts on, until that has all that was sent under it.
type lease struct {
	far       *client       // nil unless there is such a client
	ended     chan struct{} // closed once the reply sends no more
	releasing sync.WaitGroup
	sending   sync.Mutex // held from a look at expires until the kernel has the bytes

	server   *server
	deadline time.Duration // of each such search
	searched time.Time     // when the first began
	asked    time.Time     // when the one began that holds the hits
	hits     []planner.Hit
	// Bytes of hits[from:to] are being sent. Those before have left, and hits[from:held] are held until expires.
	from, to, held int
	expires        time.Time
	renewedAt      int   // what from was at the last renewal
	ends           []int // of hits[from:to] in the part that is being sent, if known
	sent           int   // bytes on the connection since that part began
	begun          bool
}

// leaseFor returns the lease of the records that a request will get. The caller ends it.
func (s *server) leaseFor(r *http.Request) *lease {
	return &lease{server: s, far: follow(r), ended: make(chan struct{})}
}

// start starts the clock of the first search.
func (l *lease) start(received receipt, req *planner.Request) {
	l.searched, l.deadline = time.Now(), max(req.Deadline, ask.DefaultDeadline)
	l.asked, l.expires = l.searched, countFrom(received, req)
}

// search runs a search whose hits will not be sent after expires, unless they are held anew.
func (l *lease) search(ctx context.Context, req planner.Request, expires time.Time) planner.Result {
	req.Linger = l.far != nil
	result := l.server.node.Search(ctx, req)
	if release := result.Release; release != nil {
		l.releasing.Go(func() {
			select {
			case <-time.After(time.Until(expires)):
			case <-l.ended:
			}
			l.sending.Lock()
			l.sending.Unlock() //nolint:staticcheck // it waits out a send that began in time
			l.far.awaitDelivery(nil)
			release()
		})
	}
	return result
}

func (l *lease) end() {
	if close(l.ended); l.far != nil {
		go func() {
			l.releasing.Wait()
			l.far.unfollow()
		}()
	}
}

func (l *lease) cover(hits []planner.Hit) { l.hits, l.to, l.held = hits, len(hits), len(hits) }

// advance says that all that was written has left. It takes where each hit ends in what is written next, and how many follow those.
func (l *lease) advance(ends []int, after int) {
	l.to, l.ends, l.sent = len(l.hits)-after, ends, 0
	l.from = l.to - len(ends)
}

// count notes that bytes have left.
func (l *lease) count(bytes int) {
	l.sent += bytes
	for len(l.ends) > 0 && l.ends[0] < surelyLeft(l.sent) {
		l.from, l.ends = l.from+1, l.ends[1:]
	}
}

func (l *lease) expired() bool { return time.Now().After(l.expires) }

func (l *lease) use(send func(due time.Time) int) bool {
	for began := time.Now(); !l.sendIfHeld(send); {
		if !l.begun || time.Since(began) > renewWithin { // a reply that begins so late is of no use
			return false
		}
		switch err := l.renew(); {
		case errors.Is(err, errWithdrawn):
			return false
		case errors.Is(err, bug.ErrPanic):
			l.server.log.Error("request failed", "error", err)
			return false
		case err != nil:
			time.Sleep(renewPause)
		}
	}
	return true
}

func (l *lease) sendIfHeld(send func(due time.Time) int) bool {
	l.sending.Lock()
	defer l.sending.Unlock()
	patience := min(ask.Linger, time.Until(l.asked.Add(heldOverRestart)))
	if l.expired() || l.to > l.held || l.begun && l.far != nil && patience < ask.Linger/2 {
		return false
	}
	l.begun = true
	l.count(send(time.Now().Add(max(patience, leastPatience))))
	return true
}

// renew holds the hits that are being sent, and twice as many more as the client has taken since the last time.
func (l *lease) renew() error {
	end := min(l.to+2*(l.from-l.renewedAt), len(l.hits))
	byArchive := map[string][]planner.Hit{}
	for _, hit := range l.hits[l.from:end] {
		byArchive[hit.Archive] = append(byArchive[hit.Archive], hit)
	}
	asked := time.Now()
	expires := asked.Add(l.deadline + leaveWithin)
	var asking errgroup.Group
	for archive, hits := range byArchive {
		asking.Go(func() error { return l.confirm(archive, hits, expires) })
	}
	err := asking.Wait()
	if l.renewedAt = l.from; err == nil {
		l.held, l.asked, l.expires = end, asked, expires
	}
	return err
}

// confirm makes their owner hold hits anew.
func (l *lease) confirm(archive string, hits []planner.Hit, expires time.Time) (err error) {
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
func (l *lease) reread(archive string, hits []planner.Hit, expires time.Time, undeleted time.Duration) (differing []planner.Hit, _ error) {
	bodies, ids := make(map[string][]byte, len(hits)), make([]string, len(hits))
	for i, hit := range hits {
		bodies[hit.ID], ids[i] = hit.Body, hit.ID
	}
	req := planner.Request{
		Query: query.AnyID(ids...), Archives: query.Archives{Only: []string{archive}}, After: []planner.Token{{Archive: archive}}, Undeleted: undeleted, ETags: true,
		Page: query.Page{Limit: len(ids)}, Deadline: l.deadline, MaxFanout: -1, MinCoverage: 1, Memory: l.server.transit.Open(),
	}
	defer req.Memory.Release()
	result := l.search(context.Background(), req, expires)
	switch c := &result.Coverage; {
	case len(result.Hits) == len(hits):
		return slices.DeleteFunc(result.Hits, func(hit planner.Hit) bool {
			return string(hit.Body) == record.ETag(bodies[hit.ID]) || bytes.Equal(hit.Body, bodies[hit.ID])
		}), nil
	case c.Status == coverage.Complete, len(c.Missing) > 0 && c.Missing[0].Reason == coverage.Unsupported:
		return nil, errWithdrawn
	}
	return nil, errUnconfirmed
}
