package answer

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/idset"
	"tidewater/internal/storage/store"
)

// maxUnfinished bounds the pages that are kept, at 8 KiB each. A planner whose page was not kept starts it again.
const maxUnfinished = 256

// unfinished is a page whose records did not all fit in a reply. Its other pieces are read from the same snapshot, so
// that the page is of one moment whatever is written meanwhile.
type unfinished struct {
	snap *store.Snapshot
	// held is every record of the page, sent or not. All are handed out from the start, so that a delete of one waits
	// for the search and cannot spoil a later piece.
	held idset.Set
	ends time.Duration // the search's deadline
}

// askName is a planner, and the ID of one of its requests. A page goes by the request that began it.
type askName struct {
	from wire.MachineID
	id   uint64
}

// unfinishedPages owns the snapshots of the pages that no worker is reading. It is safe for concurrent use.
type unfinishedPages struct {
	mu     sync.Mutex
	pages  map[askName]*unfinished
	closed bool
}

// take removes a page and returns it, or nil if there is none whose search is still running.
func (u *unfinishedPages) take(name askName, now time.Duration) *unfinished {
	u.mu.Lock()
	defer u.mu.Unlock()
	page := u.pages[name]
	if page == nil || now >= page.ends {
		return nil
	}
	delete(u.pages, name)
	return page
}

// keep takes over a page. If there are too many, the planner with the most loses one.
func (u *unfinishedPages) keep(name askName, page *unfinished, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.pages == nil {
		u.pages = map[askName]*unfinished{}
	}
	u.dropLocked(name)
	u.pages[name] = page
	if u.sweepLocked(now); len(u.pages) <= maxUnfinished {
		return
	}
	counts := map[wire.NodeID]int{}
	for name := range u.pages {
		counts[name.from.Member()]++
	}
	u.dropLocked(slices.MaxFunc(slices.Collect(maps.Keys(u.pages)), func(a, b askName) int {
		return cmp.Or(counts[a.from.Member()]-counts[b.from.Member()], cmp.Compare(a.from, b.from), cmp.Compare(b.id, a.id))
	}))
}

func (u *unfinishedPages) dropLocked(name askName) {
	if page := u.pages[name]; page != nil {
		page.snap.Release()
		delete(u.pages, name)
	}
}

func (u *unfinishedPages) sweepLocked(now time.Duration) {
	for name, page := range u.pages {
		if u.closed || now >= page.ends {
			u.dropLocked(name)
		}
	}
}

// Sweep releases the snapshots of the searches that are over. It should be called every few seconds.
func (a *Answerer) Sweep(now time.Duration) {
	a.unfinished.mu.Lock()
	defer a.unfinished.mu.Unlock()
	a.unfinished.sweepLocked(now)
}

// Close releases all snapshots, now and from now on. It stands in for Sweep once the store is closed.
func (a *Answerer) Close() {
	a.unfinished.mu.Lock()
	defer a.unfinished.mu.Unlock()
	a.unfinished.closed = true
	a.unfinished.sweepLocked(0)
}
