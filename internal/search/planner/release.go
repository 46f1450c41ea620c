package planner

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/ask"
)

// promptCancels limits the releases that one of so many members sends unasked to owners that would recall. Within it an
// owner is spared the round trip, and the whole of ask.Linger if this node then stops. Past it searches cost no such message.
// The alliance has 1,000 a second: the fewer its members, the more of an archive's records one that stops has lately had.
func promptCancels(members int) ratelimit.Limit {
	return ratelimit.Limit{PerSecond: int64(max(1000/members, 1)), Burst: 32}
}

// longestLinger is over twice as long after a search began as any owner can hold the records that it used. A search whose
// caller has failed to release it is then forgotten, so that it does not keep ask.Released from rising.
const longestLinger = time.Minute

// lingering is a search that is not released.
type lingering struct {
	serial uint64
	began  time.Duration
}

// unreleased is the searches whose records linger, by the protocol of ask/release.go. It is safe for concurrent use.
type unreleased struct {
	planner uint64 // names this process

	mu       sync.Mutex
	searches []lingering // in order of serial number
	last     uint64      // the highest of those that was ever added
	prompt   ratelimit.Bucket
}

// add takes a search that has yet to send an ask, and has the highest serial number so far.
func (u *unreleased) add(now time.Duration, serial uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.searches) > 0 && now-u.searches[0].began > longestLinger {
		u.searches = u.searches[1:]
	}
	u.searches, u.last = append(u.searches, lingering{serial, now}), serial
}

func (u *unreleased) findLocked(serial uint64) (at int, found bool) {
	return slices.BinarySearchFunc(u.searches, serial, func(l lingering, serial uint64) int { return cmp.Compare(l.serial, serial) })
}

func (u *unreleased) remove(serial uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if at, found := u.findLocked(serial); found {
		u.searches = slices.Delete(u.searches, at, at+1)
	}
}

func (u *unreleased) released() ask.Released {
	u.mu.Lock()
	defer u.mu.Unlock()
	first := u.last + 1
	if len(u.searches) > 0 {
		first = u.searches[0].serial
	}
	return ask.Released{Planner: u.planner, Below: first << callBits}
}

// keepReleased removes the asks that are not released from a list of their IDs.
func (u *unreleased) keepReleased(asks []uint64) []uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.DeleteFunc(asks, func(id uint64) bool {
		_, lingers := u.findLocked(id >> callBits)
		return lingers || id>>callBits > u.last
	})
}

func (u *unreleased) mayCancelPromptly(now time.Duration, members int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return promptCancels(members).Take(&u.prompt, now, 1)
}

// Recall takes an ask.OpRecall, and tells its sender which of the asks that it names are released.
func (p *Planner) Recall(from wire.MachineID, body []byte) error {
	req, err := ask.ParseRequest(body)
	if err != nil {
		return fmt.Errorf("recall: %w", err)
	}
	if req.Released.Planner != p.unreleased.planner {
		return nil
	}
	if asks := p.unreleased.keepReleased(req.Asks); len(asks) > 0 {
		p.cancelLingering(from, ask.Request{Asks: asks})
	}
	return nil
}

func (p *Planner) cancelLingering(to wire.MachineID, req ask.Request) {
	req.Op, req.Released = ask.OpCancel, p.unreleased.released()
	if to != p.cfg.Self {
		p.Stats.Releases.Add(1)
	}
	p.cfg.Net.Send(to, wire.ForRelease, req.Append(nil))
}

// releaser returns the Result.Release of a search with Linger that has ended. If no owner can be holding a record for
// it, the search is released at once. The function outlives the search.
func (p *Planner) releaser(now time.Duration, cs *calls) func() {
	type sent struct {
		to wire.MachineID
		id uint64
	}
	var cancels []sent
	serial, held := cs.serial, false
	for i := range cs.list {
		if c := &cs.list[i]; c.request.Linger && !c.lost && !c.noHits {
			if held = true; c.to == p.cfg.Self || c.request.Op == ask.OpPlan || !p.peers.get(c.to).recalls || p.unreleased.mayCancelPromptly(now, len(cs.job.roster.Members)) {
				cancels = append(cancels, sent{c.to, c.request.ID})
			}
		}
	}
	if !held {
		p.unreleased.remove(serial)
		return nil
	}
	return func() {
		p.unreleased.remove(serial)
		for _, s := range cancels {
			p.cancelLingering(s.to, ask.Request{ID: s.id})
		}
	}
}
