package core

import (
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

// A mirror with no clients needs the view only to lead, or to plan the searches that its node hands over. Otherwise it rests from gossip.
const (
	// catchUpTime is how long it stays for the manifest of a new epoch, which may describe the archive anew, and how long
	// after a rest it takes no search.
	catchUpTime = 10 * time.Second
	// wakefulTime is how long it stays after a search was handed over.
	wakefulTime = time.Hour
)

// rest decides that. It is safe for concurrent use.
type rest struct {
	mu sync.Mutex
	// followed is the epoch in which the mirror was last found not to need the view, or zero.
	followed               uint64
	awakeUntil, staleUntil time.Duration
}

// review reports whether the mirror rests. It takes the epoch that it follows, or zero if it needs the view.
func (r *rest) review(now time.Duration, followed uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if followed == 0 || followed != r.followed {
		r.followed, r.awakeUntil = followed, max(r.awakeUntil, now+catchUpTime)
	}
	if now >= r.awakeUntil {
		r.staleUntil = now + catchUpTime
	}
	return now >= r.awakeUntil
}

// wake notes a search, and reports whether the view has had the time to catch up.
func (r *rest) wake(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awakeUntil = now + wakefulTime
	return now >= r.staleUntil
}

func (m *Mirror) restIfUnneeded(s *seat) {
	if !m.NoClients {
		return
	}
	var followed uint64
	node := m.cfg.Net.Path(s.Machine.Member().FirstMachine())
	if pair := m.Pairing(); pair != nil && pair.InStep && !pair.State.Leads() && node.Grade() != wire.Poor && !node.Halting {
		followed = pair.Epoch
	}
	s.Gossip.Rest(s.rest.review(m.cfg.Clock().Mono, followed))
}
