package shares

import (
	"sync"
	"time"
)

const (
	// A search that begins within closely of the last one's end has left the process no time to look at its sockets.
	closely = time.Millisecond
	// roundTime is how long such searches may follow each other.
	roundTime = 5 * time.Millisecond
)

// Rounds has the searches of a busy process take turns with all that waits in its sockets. Go runs what is ready, and
// a connection whose next request has always come is always ready. A few of those would keep all others unread, and
// the Gate would see only the one search that has the core. The zero value is ready, and safe for concurrent use.
type Rounds struct {
	mu           sync.Mutex
	began, ended time.Time     // the last round, and the last search
	next         chan struct{} // nil, or closed when the next round begins
}

// Join returns once a search may run, which the caller then ends with Leave. If this round is over, one
// search calls goToTheBack, and those that come meanwhile wait for it.
func (r *Rounds) Join(goToTheBack func()) {
	r.mu.Lock()
	next := r.next
	over := next == nil && time.Since(r.ended) < closely && time.Since(r.began) > roundTime
	if over {
		r.next = make(chan struct{})
	}
	r.mu.Unlock()
	switch {
	case over:
		goToTheBack()
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.next)
		r.next, r.began = nil, time.Now()
	case next != nil:
		<-next
	}
}

// Leave notes the end of a search.
func (r *Rounds) Leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = time.Now()
}
