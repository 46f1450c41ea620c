package roster

import (
	"crypto/ed25519"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

// An ID means one member only within one line of rosters: a merge renumbers one side's newcomers, and new stewards can drop an
// admission. So a table by ID that outlives its roster must carry that roster's Numbering.

// Numbering is a hash of the keys to which a roster has given IDs, in their order. It is positive, so zero can stand for unknown.
type Numbering int64

// Founders returns how many members the charter has. They have the first IDs in every roster.
func (r *Roster) Founders() int { return r.charter.Slots() }

// Numbering returns that of r.
func (r *Roster) Numbering() Numbering { return numberingOf(r.newcomers()) }

// MayHaveRenumbered reports whether a member may have had another ID, before a merge or under earlier stewards.
func (r *Roster) MayHaveRenumbered(id wire.NodeID) bool {
	m, ok := r.ByID(id)
	return ok && int(id) >= r.Founders() && (m.Contested || r.StewardsSet != 0)
}

// LastMerge returns the version of the roster that ended the last merge, or 0. Rosters with the same one agree on every ID that both have given.
func (r *Roster) LastMerge() uint64 {
	if len(r.contested) == 0 {
		return 0
	}
	n := r.contested[len(r.contested)-1][1]
	return n<<32 | uint64(r.hashes[n-1])
}

// IsContested reports whether an ID may have meant another member on one side of a merged fork.
func (r *Roster) IsContested(id wire.NodeID) bool {
	if m, ok := r.ByID(id); ok {
		return m.Contested
	}
	return r.WasContested(id) || int(id) >= r.Slots() && len(r.contested) > 0
}

// ContestedGone counts those that were admitted on one side of a merged fork, and have been removed or left out.
func (r *Roster) ContestedGone() (gone int) {
	for id := range r.Former {
		if r.WasContested(id) {
			gone++
		}
	}
	for i := range r.Members {
		if r.Members[i].Namesake {
			gone++
		}
	}
	return gone
}

// newcomers returns the keys of the IDs after the founders'.
func (r *Roster) newcomers() []ed25519.PublicKey {
	keys := make([]ed25519.PublicKey, r.Slots())
	for i := range r.Members {
		keys[r.Members[i].ID] = r.Members[i].Key
	}
	for _, gone := range r.removed {
		keys[gone.id] = gone.key
	}
	return keys[r.Founders():]
}

func numberingOf(keys []ed25519.PublicKey) Numbering { return toNumbering(hashKeys(0, keys)) }

func toNumbering(hash uint64) Numbering { return Numbering(hash>>1 | 1) }

func hashKeys(hash uint64, keys []ed25519.PublicKey) uint64 {
	for _, key := range keys {
		hash = xxh3.HashSeed(key, hash)
	}
	return hash
}

// NoID is Renumber's ID for a member whose admission was dropped.
const NoID = ^wire.NodeID(0)

// Renumber returns r's ID for each that a roster with so many slots had given out. It reports false if neither r nor the dropped
// keys show what those meant, as when that roster has later admissions, or ones that r has yet to merge.
func (r *Roster) Renumber(n Numbering, slots int, dropped []ed25519.PublicKey) (ids []wire.NodeID, known bool) {
	if slots < r.Founders() {
		return nil, false
	}
	for id := range min(slots, r.Slots()) {
		ids = append(ids, wire.NodeID(id))
	}
	if slots == r.Founders() || slots <= r.Slots() && n == numberingOf(r.newcomers()[:slots-r.Founders()]) {
		return ids, true
	}
	keys, merged := r.mergedNewcomers(n), true
	if keys == nil {
		keys, merged = r.droppedNewcomers(n, slots, dropped), false
	}
	ids = ids[:r.Founders()]
	for _, key := range keys {
		id, had := r.RemovedID(key)
		if m, member := r.ByKey(key); member {
			id = m.ID
		} else if !had && merged { // the merge has left it out
			return nil, false
		} else if !had {
			id = NoID
		}
		ids = append(ids, id)
	}
	return ids, len(ids) == slots
}

// HasMerged reports whether a numbering is that of one side of a fork that r has merged.
func (r *Roster) HasMerged(n Numbering) bool { return r.mergedNewcomers(n) != nil }

// droppedNewcomers is newcomers for a roster that had r's first ones, and then a run of the dropped keys.
// It returns nil if no such roster has a numbering and so many slots.
func (r *Roster) droppedNewcomers(n Numbering, slots int, dropped []ed25519.PublicKey) []ed25519.PublicKey {
	newcomers, count := r.newcomers(), slots-r.Founders()
	for kept := max(count-len(dropped), 0); kept < count && kept <= len(newcomers); kept++ {
		hash := hashKeys(0, newcomers[:kept])
		for run := dropped; len(run) >= count-kept; run = run[1:] {
			if toNumbering(hashKeys(hash, run[:count-kept])) == n {
				return append(newcomers[:kept], run[:count-kept]...)
			}
		}
	}
	return nil
}

// mergedNewcomers is newcomers for the side of a merged fork that has a numbering. It returns nil if none has.
func (r *Roster) mergedNewcomers(n Numbering) []ed25519.PublicKey {
	for i, head := range r.entries {
		if head.step.Action != Admit || head.number > uint64(i) {
			continue
		}
		var keys []ed25519.PublicKey
		seen := map[string]bool{}
		for _, e := range r.graph().order([]Digest{head.digest})[1:] {
			if key := e.step.Key; e.step.Action == Admit && !seen[string(key)] {
				keys, seen[string(key)] = append(keys, key), true
			}
		}
		if numberingOf(keys) == n {
			return keys
		}
	}
	return nil
}
