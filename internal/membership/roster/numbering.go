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

// Renumber returns r's ID for each that a roster with so many slots had given out. It reports false if r does not show what
// those meant, as when that roster has later admissions, or ones that r has dropped or has yet to merge.
func (r *Roster) Renumber(n Numbering, slots int) (ids []wire.NodeID, known bool) {
	if slots < r.Founders() {
		return nil, false
	}
	for id := range min(slots, r.Slots()) {
		ids = append(ids, wire.NodeID(id))
	}
	if slots == r.Founders() || slots <= r.Slots() && n == numberingOf(r.newcomers()[:slots-r.Founders()]) {
		return ids, true
	}
	ids = ids[:r.Founders()]
	for _, key := range r.mergedNewcomers(n) {
		id, had := r.RemovedID(key)
		if m, member := r.ByKey(key); member {
			id = m.ID
		} else if !had { // the merge has left it out
			return nil, false
		}
		ids = append(ids, id)
	}
	return ids, len(ids) == slots
}

// DroppedIDs returns the IDs that a roster with so many slots had given to keys which are no members of r. It reports false unless
// its numbering is that of r's first newcomers and then a run of the dropped keys, which proves that r does not merely lag.
func (r *Roster) DroppedIDs(n Numbering, slots int, dropped []ed25519.PublicKey) (ids []wire.NodeID, proven bool) {
	newcomers := r.newcomers()
	for kept := max(slots-len(dropped), r.Founders()); kept < slots && kept <= r.Slots(); kept++ {
		hash := hashKeys(0, newcomers[:kept-r.Founders()])
		for run := dropped; len(run) >= slots-kept; run = run[1:] {
			if toNumbering(hashKeys(hash, run[:slots-kept])) != n {
				continue
			}
			for i, key := range run[:slots-kept] {
				if _, member := r.ByKey(key); !member {
					ids = append(ids, wire.NodeID(kept+i))
				}
			}
			return ids, true
		}
	}
	return nil, false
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
