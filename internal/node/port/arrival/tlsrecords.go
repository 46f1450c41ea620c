package arrival

import (
	"encoding/binary"
	"time"
)

// tlsRecords follows the records that a TLS connection receives. crypto/tls reads ahead, and shows nothing of a record until it is whole.
// So a request's head may have been read with the request before, and appear only when the rest of its record comes.
type tlsRecords struct {
	header [5]byte // type, version and length, as RFC 8446 has them
	have   int     // bytes of the header; 0 between records
	left   int     // bytes of the body, once the header is whole
	began  time.Time
	shaken bool // the handshake is over
}

// limit returns how many of some bytes may be read. The handshake is read a record at a time, so that no request is read with it.
func (r *tlsRecords) limit(n int) int {
	switch {
	case r.shaken:
		return n
	case r.have < len(r.header):
		return min(n, len(r.header)-r.have)
	}
	return min(n, r.left)
}

// follow takes bytes that came no sooner than a time. It returns that time for the record to which the first of them belongs.
func (r *tlsRecords) follow(p []byte, earliest time.Time) time.Time {
	first := earliest
	if r.have > 0 {
		first = r.began
	}
	for len(p) > 0 {
		if r.have == 0 {
			r.began = earliest
		}
		if r.have < len(r.header) {
			n := copy(r.header[r.have:], p)
			p, r.have, r.left = p[n:], r.have+n, int(binary.BigEndian.Uint16(r.header[3:]))
		}
		n := min(len(p), r.left)
		if p, r.left = p[n:], r.left-n; r.left == 0 && r.have == len(r.header) {
			r.have = 0
		}
	}
	return first
}
