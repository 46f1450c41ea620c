package port

import (
	"net/http"
	"sync"
	"time"
)

// Relay is a handler that passes each request to another, which can be replaced while the port stays open. It has none until the first Swap.
type Relay struct {
	mu      sync.Mutex
	current *shift
}

// shift is one handler, and the requests that it is serving.
type shift struct {
	handler  http.Handler
	requests sync.WaitGroup
	conns    map[*conn]struct{} // of those; the Relay's lock guards it
}

func (r *Relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	c := connOf(req)
	r.mu.Lock()
	s := r.current
	s.requests.Add(1)
	s.conns[c] = struct{}{}
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(s.conns, c)
		s.requests.Done()
	}()
	s.handler.ServeHTTP(w, req)
}

// Swap gives later requests to next. The function that it returns waits until the former handler has none left,
// and cuts off those that take longer than patience.
func (r *Relay) Swap(next http.Handler) (awaitFormer func(patience time.Duration)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	former := r.current
	r.current = &shift{handler: next, conns: map[*conn]struct{}{}}
	return func(patience time.Duration) {
		defer time.AfterFunc(patience, func() { r.cutOff(former) }).Stop()
		former.requests.Wait()
	}
}

func (r *Relay) cutOff(s *shift) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for c := range s.conns {
		if c != nil {
			_ = c.Close() // it fails only if it is closed
		}
	}
}
