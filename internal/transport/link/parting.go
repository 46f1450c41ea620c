package link

import (
	"container/list"
	"crypto/ed25519"

	"tidewater/internal/membership/roster"
)

// parting is the part of a Dial that is for Part.
type parting struct {
	key  ed25519.PublicKey // the member's
	body string
	// taken says that the member's roster has the removal, and version is that roster's.
	taken   bool
	version uint64

	core  *Core
	place *list.Element // in Core.handshakes
	done  func(version uint64, err error)
}

// Part is for a node that has stored its own removal, and so has no links. It dials a member, whose refusal (catchup.go)
// carries body there and the version of the member's roster back. The member takes body only if that roster has the removal.
// done is called once, from an event, unless the core is closed first. The version is 0 from a release that tells none.
func (m *Core) Part(to *roster.Member, body []byte, done func(version uint64, err error)) {
	l, p := &link{core: m, addr: to.Addr()}, &parting{key: to.Key, body: string(body), core: m, done: done}
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.place = m.handshakes.add(l.retire); p.place != nil {
		l.startLocked(&Dial{parting: p})
	}
}

// finish takes the cause for which the connection ended, as each does.
func (p *parting) finish(cause error) {
	if p.core.handshakes.remove(p.place); p.taken {
		p.done(p.version, nil)
	} else {
		p.done(0, cause)
	}
}
