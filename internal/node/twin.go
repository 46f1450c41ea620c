package node

import (
	"fmt"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/link"
)

// A copy of a node that cannot be dialled finds its original at no address. The members know of it, since they keep their links to that.

const (
	// twinLasts is how long a member must go on declining. Its link to a process that has ended is broken well before.
	twinLasts = 2*link.AckTimeout + 3*time.Second
	// twinLapses is how long after the last refusal the next begins a new series.
	twinLapses = time.Minute
)

func errOriginalRuns(archive string) error {
	return fmt.Errorf("the members are linked to another process of %s, and only one may run. "+
		"Keep both folders until one is ready. If the other's /readyz says that it is recovering, stop it and start this one again", archive)
}

// twinRefusals is the members that have declined this process in favour of another. It is safe for concurrent use.
type twinRefusals struct {
	mu sync.Mutex
	by map[wire.NodeID]series
}

type series struct{ first, last time.Time }

// prove notes a refusal, and reports whether another process is now known to run. That takes the word of two members, if so many
// can be dialled, so that no faulty one can end a node.
func (t *twinRefusals) prove(now time.Time, by wire.NodeID, r *roster.Roster, self wire.NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.by == nil {
		t.by = map[wire.NodeID]series{}
	}
	s := t.by[by]
	if now.Sub(s.last) > twinLapses {
		s.first = now
	}
	t.by[by] = series{s.first, now}
	agreed, dialable := 0, 0
	for i := range r.Members {
		m := &r.Members[i]
		if s := t.by[m.ID]; s.last.Sub(s.first) >= twinLasts && now.Sub(s.last) <= twinLapses {
			agreed++
		}
		if m.ID != self && !roster.IsNoAddr(m.Addr()) {
			dialable++
		}
	}
	return agreed >= max(min(dialable, 2), 1)
}
