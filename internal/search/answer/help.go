package answer

import (
	"slices"
	"sync"

	"tidewater/internal/storage/store"
)

// help lets workers that have no ask take parts of costly searches. They return
// to the queue after each part, and some always stay free for the next ask.
type help struct {
	mu      sync.Mutex
	wanted  []*store.Helper // oldest first
	helping int
}

// share takes a search that can use more cores.
func (a *Answerer) share(helper store.Helper) {
	a.help.mu.Lock()
	// While asks wait nobody helps, and so nobody clears away the searches that have ended.
	a.help.wanted = append(a.help.wanted[max(len(a.help.wanted)-a.cfg.Cores, 0):], &helper)
	a.help.mu.Unlock()
	a.cfg.Wake()
}

// lendAHand searches one part for another worker, and reports whether to call it again.
func (a *Answerer) lendAHand() (more bool) {
	h := &a.help
	h.mu.Lock()
	if len(h.wanted) == 0 || h.helping >= a.cfg.Cores-1 {
		h.mu.Unlock()
		return false
	}
	helper := h.wanted[0]
	h.helping++
	h.mu.Unlock()

	a.cfg.Wake() // another may be idle too
	more = (*helper)()

	h.mu.Lock()
	defer h.mu.Unlock()
	if h.helping--; !more {
		h.wanted = slices.DeleteFunc(h.wanted, func(other *store.Helper) bool { return other == helper })
	}
	return true
}
