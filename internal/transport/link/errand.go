package link

import (
	"container/list"
	"crypto/ed25519"

	"tidewater/internal/membership/roster"
)

// errand is the part of a Dial that is not to connect a link: it is for Part, or tests whether a machine can be dialled.
type errand struct {
	key    ed25519.PublicKey // the machine's
	test   bool              // it ends with errTested once TLS has shown that key
	server *server           // whose jam it tests, or nil
	body   string            // of a parting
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
	m.runErrand(to.Machines[0], &errand{body: string(body), done: done})
}

func (m *Core) runErrand(to roster.Machine, e *errand) {
	l := &link{core: m, addr: to.Addr()}
	e.key, e.core = to.Key, m
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.place = m.handshakes.add(l.retire); e.place != nil {
		l.startLocked(&Dial{errand: e, server: e.server, plan: onlyStraight})
	}
}

// finish takes the cause for which the connection ended, as each does.
func (e *errand) finish(cause error) {
	if e.core.handshakes.remove(e.place); e.taken {
		e.done(e.version, nil)
	} else {
		e.done(0, cause)
	}
}
