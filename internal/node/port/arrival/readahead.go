package arrival

import "time"

const (
	// plainAhead is more than net/http holds of a connection's bytes that no request has used yet.
	plainAhead = 8 << 10
	// crypto/tls also holds a record that it has opened, part of the next, and one read, which is kept to secureRead.
	secureRead  = 32 << 10
	secureAhead = plainAhead + 2*(18<<10) + secureRead
)

// milestone says that a connection's bytes from an offset on arrived after a time.
type milestone struct {
	offset uint64
	after  time.Time
}

// readAhead dates whatever may lie in the server's buffers. Otherwise each request of an unbroken pipeline would be as old as its first.
type readAhead struct{ passed, next milestone }

// note takes a read of the bytes from m up to an offset, of which the server may hold the last few.
func (r *readAhead) note(m milestone, upTo, held uint64) {
	if upTo >= r.next.offset+held {
		r.passed, r.next = r.next, m
	}
}
