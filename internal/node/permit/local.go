package permit

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/transport/ask"
)

// DeleteWait is how long a delete waits for a reply that has its record, before it cuts the reply off.
const DeleteWait = ask.DefaultDeadline

// UnknownSeq is the write sequence of a delete that failed, and may yet have happened.
const UnknownSeq = math.MaxUint64

// Registry has the permits of the replies that carry records straight from this node's store: listings, and the echoes of writes.
// This process's own deletes withdraw them, and pair.go has those of the archive's other machine. The zero value is empty.
type Registry struct {
	// Watch, unless it is nil, returns a check that passes only while the registry has been told of every delete that was acknowledged
	// since the call, and no other can be for ask.Linger. The check may wait.
	Watch func() (check func() error)

	sent atomic.Int64

	mu       sync.Mutex
	open     map[*Local]struct{}
	deleting map[chan struct{}]struct{} // each is closed when a delete has dealt with the open permits
	// travelling has the ids of each of the other machine's deletes that waits for bytes to reach a client.
	travelling []*idset.Set
}

// Local is the permit of one such reply. It is opened before its records are read or written.
type Local struct {
	// Check is what Watch returned.
	Check func() error

	of        *Registry
	far       *delivery.Writer // nil unless the client is on another machine
	closed    chan struct{}    // once the reply sends no more
	forgotten chan struct{}    // once its client has all of it too

	mu     sync.Mutex
	filled bool      // the reply's records are known
	ids    idset.Set // of those
	seq    uint64    // at which the store held them
	gone   []Removal // the deletes before it was filled
	// withdrawn is the highest write sequence at which a delete that no longer waits found one of them gone.
	withdrawn uint64
	// ends, unless it is nil, has where each record ends in the reply's body, by the hash of its id.
	ends map[uint64]int
	sent int // bytes on the connection
}

// Removal says that the store lacked some ids at a write sequence.
type Removal struct {
	IDs idset.Set
	Seq uint64
}

// Sent returns how many bytes have left under its permits.
func (s *Registry) Sent() int64 { return s.sent.Load() }

// Open returns the permit of the reply to a request. The caller closes it.
func (s *Registry) Open(r *http.Request) *Local {
	o := &Local{of: s, far: port.Follow(r), closed: make(chan struct{}), forgotten: make(chan struct{})}
	if o.Check = func() error { return nil }; s.Watch != nil {
		o.Check = s.Watch()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[*Local]struct{}{}
	}
	s.open[o] = struct{}{}
	return o
}

// Close ends the reply. Deletes go on waiting for it until its client has all that was sent.
func (o *Local) Close() {
	if close(o.closed); o.far == nil {
		o.forget()
		return
	}
	o.far.Unfollow(o.forget)
}

func (o *Local) forget() {
	o.of.mu.Lock()
	defer o.of.mu.Unlock()
	delete(o.of.open, o)
	close(o.forgotten)
}

// Fill names the records of the reply, which the store held at a write sequence. It returns the
// deletes of any that have come since. Those may have been acknowledged, so the caller leaves their records out.
func (o *Local) Fill(ids idset.Set, seq uint64) []Removal {
	o.mu.Lock()
	defer o.mu.Unlock()
	gone := o.gone
	o.filled, o.ids, o.seq, o.gone = true, ids, seq, nil
	return slices.DeleteFunc(gone, func(r Removal) bool { return !o.losesLocked(r) })
}

func (o *Local) losesLocked(r Removal) bool { return r.Seq > o.seq && r.IDs.Overlaps(o.ids) }

// Locate lets the reply go on after the delete of a record that has left.
func (o *Local) Locate(ends map[uint64]int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ends = ends
}

func (o *Local) hasYetToSendLocked(ids idset.Set) bool {
	if o.ends == nil {
		return true
	}
	left := max(surelyLeft(o.sent), 0)
	return slices.ContainsFunc(ids, func(id uint64) bool { return o.ends[id] > left })
}

// Use sends unless a delete has withdrawn the permit, or may have been missed.
func (o *Local) Use(send func(due time.Time) int) bool {
	due := time.Now().Add(ask.Linger)
	if o.Check() != nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.withdrawn > o.seq || time.Now().After(due) {
		return false
	}
	n := send(due)
	o.sent += n
	o.of.sent.Add(int64(n))
	return true
}

// BeginDelete is called before a delete is written. The caller calls end, before it replies unless the delete failed, and after that no reply sends the records.
func (s *Registry) BeginDelete() (end func(Removal)) {
	done := make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deleting == nil {
		s.deleting = map[chan struct{}]struct{}{}
	}
	s.deleting[done] = struct{}{}
	return func(r Removal) {
		s.withdraw(r)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.deleting, done)
		close(done)
	}
}

// AwaitDeletes returns once no reply sends what any delete that has begun removes.
func (s *Registry) AwaitDeletes() {
	s.mu.Lock()
	begun := slices.Collect(maps.Keys(s.deleting))
	s.mu.Unlock()
	for _, done := range begun {
		<-done
	}
}

func (s *Registry) opened() []*Local {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.open))
}

func (s *Registry) withdraw(r Removal) {
	limit := time.Now().Add(DeleteWait)
	var waiting sync.WaitGroup
	for _, o := range s.opened() {
		if o.tell(r) {
			waiting.Go(func() { o.withdraw(r, limit) })
		}
	}
	waiting.Wait()
}

// withdraw lets the reply send the removed records until a limit, and returns once its client has as much of them as it will get.
func (o *Local) withdraw(r Removal, limit time.Time) {
	o.mu.Lock()
	sending := o.withdrawn < r.Seq && o.hasYetToSendLocked(r.IDs)
	o.mu.Unlock()
	if sending {
		select {
		case <-o.closed:
		case <-time.After(time.Until(limit)):
			o.cutOff(r)
		}
	}
	if o.far != nil {
		o.far.Await(o.forgotten)
	}
}

// cutOff ends the reply, unless the removed records have left.
func (o *Local) cutOff(r Removal) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.hasYetToSendLocked(r.IDs) {
		o.withdrawn = max(o.withdrawn, r.Seq)
	}
}

// tell reports whether the reply has a record that was removed.
func (o *Local) tell(r Removal) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.filled {
		o.gone = append(o.gone, r)
	}
	return o.filled && o.losesLocked(r)
}
