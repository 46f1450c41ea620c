package api

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/search/ask"
)

// outletWait is how long a delete waits for a reply that has its record, before it cuts the reply off.
const outletWait = ask.DefaultDeadline

// unknownSeq is the write sequence of a delete that failed, and may yet have happened.
const unknownSeq = math.MaxUint64

// outlets are the replies that carry records straight from this node's store: listings, and the echoes of writes.
// The process that sends them also acknowledges the deletes, so they need no lease.
type outlets struct {
	mu       sync.Mutex
	open     map[*outlet]struct{}
	deleting map[chan struct{}]struct{} // each is closed when a delete has dealt with the outlets
}

// outlet is the permit of one such reply. It is opened before its records are read or written.
type outlet struct {
	of        *outlets
	far       *client       // nil unless the client is on another machine
	closed    chan struct{} // once the reply sends no more
	forgotten chan struct{} // once its client has all of it too

	mu     sync.Mutex
	filled bool      // the reply's records are known
	ids    idset.Set // of those
	seq    uint64    // at which the store held them
	gone   []removal // the deletes before it was filled
	// withdrawn is the highest write sequence at which a delete that no longer waits found one of them gone.
	withdrawn uint64
	// ends, unless it is nil, has where each record ends in the reply's body, by the hash of its id.
	ends map[uint64]int
	sent int // bytes on the connection
}

// removal says that the store lacked some ids at a write sequence.
type removal struct {
	ids idset.Set
	seq uint64
}

func (s *outlets) add(r *http.Request) *outlet {
	o := &outlet{of: s, far: follow(r), closed: make(chan struct{}), forgotten: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[*outlet]struct{}{}
	}
	s.open[o] = struct{}{}
	return o
}

// close ends the reply. Deletes go on waiting for it until its client has all that was sent.
func (o *outlet) close() {
	if close(o.closed); o.far == nil {
		o.forget()
		return
	}
	go func() {
		o.far.unfollow()
		o.forget()
	}()
}

func (o *outlet) forget() {
	o.of.mu.Lock()
	defer o.of.mu.Unlock()
	delete(o.of.open, o)
	close(o.forgotten)
}

// fill names the records of the reply, which the store held at a write sequence. It returns the
// deletes of any that have come since. Those may have been acknowledged, so the caller leaves their records out.
func (o *outlet) fill(ids idset.Set, seq uint64) []removal {
	o.mu.Lock()
	defer o.mu.Unlock()
	gone := o.gone
	o.filled, o.ids, o.seq, o.gone = true, ids, seq, nil
	return slices.DeleteFunc(gone, func(r removal) bool { return !o.losesLocked(r) })
}

func (o *outlet) losesLocked(r removal) bool { return r.seq > o.seq && r.ids.Overlaps(o.ids) }

// locate lets the reply go on after the delete of a record that has left.
func (o *outlet) locate(ends map[uint64]int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ends = ends
}

func (o *outlet) hasYetToSendLocked(ids idset.Set) bool {
	if o.ends == nil {
		return true
	}
	left := max(surelyLeft(o.sent), 0)
	return slices.ContainsFunc(ids, func(id uint64) bool { return o.ends[id] > left })
}

func (o *outlet) use(send func(due time.Time) int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.withdrawn > o.seq {
		return false
	}
	o.sent += send(time.Now().Add(ask.Linger))
	return true
}

// beginDelete is called before a delete is written. The caller calls end, before it replies unless the delete failed, and after that no outlet sends the records.
func (s *outlets) beginDelete() (end func(removal)) {
	done := make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deleting == nil {
		s.deleting = map[chan struct{}]struct{}{}
	}
	s.deleting[done] = struct{}{}
	return func(r removal) {
		s.withdraw(r)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.deleting, done)
		close(done)
	}
}

// awaitDeletes returns once no outlet sends what any delete that has begun removes.
func (s *outlets) awaitDeletes() {
	s.mu.Lock()
	begun := slices.Collect(maps.Keys(s.deleting))
	s.mu.Unlock()
	for _, done := range begun {
		<-done
	}
}

func (s *outlets) withdraw(r removal) {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.open))
	s.mu.Unlock()
	limit := time.Now().Add(outletWait)
	var waiting sync.WaitGroup
	for _, o := range open {
		if o.tell(r) {
			waiting.Go(func() { o.withdraw(r, limit) })
		}
	}
	waiting.Wait()
}

// withdraw lets the reply send the removed records until a limit, and returns once its client has as much of them as it will get.
func (o *outlet) withdraw(r removal, limit time.Time) {
	o.mu.Lock()
	sending := o.withdrawn < r.seq && o.hasYetToSendLocked(r.ids)
	o.mu.Unlock()
	if sending {
		select {
		case <-o.closed:
		case <-time.After(time.Until(limit)):
			o.mu.Lock()
			if o.hasYetToSendLocked(r.ids) {
				o.withdrawn = max(o.withdrawn, r.seq)
			}
			o.mu.Unlock()
		}
	}
	if o.far != nil {
		o.far.awaitDelivery(o.forgotten)
	}
}

// tell reports whether the reply has a record that was removed.
func (o *outlet) tell(r removal) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.filled {
		o.gone = append(o.gone, r)
	}
	return o.filled && o.losesLocked(r)
}
