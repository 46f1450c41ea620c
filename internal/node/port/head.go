package port

import (
	"bytes"
	"net"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/base/memory"
)

// lineCost is about what a header takes beside its text, in a map that grows by doubling.
// Under TLS the lines cannot be counted, so each byte is charged hiddenCost, as if they were all short.
const lineCost, hiddenCost = 128, 12

// head charges for a request's line and headers, which net/http reads before any handler runs. The zero value charges nothing.
type head struct {
	mu      sync.Mutex
	budget  *memory.Budget  // nil unless a head is being read
	size    int             // so far
	secure  bool            // its bytes are encrypted
	account *memory.Account // opened only for a head that is not small
}

// chargeHeads makes a server charge each head as it arrives, until its request has ended.
func chargeHeads(srv *http.Server, budget *memory.Budget) {
	srv.ConnState = func(served net.Conn, state http.ConnState) {
		if c, ok := beneathTLS(served).(*conn); ok && state != http.StateActive {
			c.head.begin(budget, served != net.Conn(c))
		}
	}
	next := srv.Handler
	srv.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := r.Context().Value(connKey{}).(*conn); ok {
			c.head.end()
			r = c.WatchBody(r)
		}
		next.ServeHTTP(w, r)
	})
}

// begin gives back the last request's head.
func (h *head) begin(budget *memory.Budget, secure bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.account != nil {
		h.account.Release()
	}
	h.budget, h.size, h.account, h.secure = budget, 0, nil, secure
}

func (h *head) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.budget = nil; h.account != nil {
		h.account.Resume() // if it was cut off, its reply cannot be written
	}
}

// Read hangs up on a head that finds no room, since there is no request to reply to yet.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.listener.bytesRead.Add(uint64(n))
	switch charged, fits := c.chargeHead(p[:n]); {
	case !fits:
		_ = c.Close()
		return 0, net.ErrClosed
	case charged:
		PaceIntake(n)
	}
	return n, err
}

func (c *conn) chargeHead(p []byte) (charged, fits bool) {
	h := &c.head
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.size += len(p); h.budget == nil || h.size <= memory.Allowance/4 {
		return false, true
	}
	cost := 2*len(p) + lineCost*bytes.Count(p, []byte{'\n'}) // a buffer grows by doubling
	if h.secure {
		cost = hiddenCost * len(p)
	}
	if h.account == nil {
		h.account = h.budget.Open()
		h.account.AwaitClient(func() { _ = c.SetDeadline(time.Now()) }) // closing would wait for a Read
	}
	return true, h.account.Take(cost)
}
