// Package roster says who belongs to an alliance. A charter names the steward
// keys and the founding members, and is roster 1. Each later roster is the one
// before it with one steward-signed step applied. Steps that were signed at the same
// time are put in an order that every node agrees on; see history.go.
package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
)

// ErrRemoved is what a node tells its operator once it has learnt of its own removal.
var ErrRemoved = errors.New("a steward has removed this node from the alliance. To join again it needs a new key")

// ErrLeftOut is what a node says whose admission a merge has skipped.
var ErrLeftOut = errors.New("the two sides of a fork admitted two nodes under this archive's name, and the merge has kept the other. " +
	"To keep this one, have a steward remove the archive and admit this node's card again, and then copy in the new roster.pem")

// Digest is the SHA-256 of a signed entry.
type Digest = [sha256.Size]byte

// Member is one archive.
type Member struct {
	ID      wire.NodeID
	Archive string
	// Key signs for the archive, and is also the key of its first machine.
	Key ed25519.PublicKey
	// Machines are in order of ID. The first is its node, which every member has.
	Machines []Machine
	// Admitted is the number of the first roster that holds it: 1 for a founder.
	Admitted uint64
	// WitnessReset is the number of the last roster that reset its witnesses, or 0.
	WitnessReset uint64
	// EarlierKeys counts the removed members whose archive had the same name.
	EarlierKeys uint64
	// EverMirrored says that this roster or an earlier one gives it a mirror.
	EverMirrored bool
	// FormerMirrors are the keys of the mirrors that steps have taken from it.
	FormerMirrors []ed25519.PublicKey
	// Contested says that it was admitted on one side of a fork, and so may have run under another ID or number.
	Contested bool
	// Namesake says that the other side of a fork admitted another key under its name, which the merge has left out.
	Namesake bool
	// Used says that it may have had records when it was admitted.
	Used bool
	// OnceAlone says that a roster had it alone, or with one other member that has since been removed. A snapshot from
	// then takes writes without any of today's members. A steward can end that.
	OnceAlone bool
	// PartTime says that it is often off; see voters.go.
	PartTime bool

	remarked []uint64 // the numbers of the rosters that have changed PartTime
}

// Roster is the membership at one point of the chain. It is immutable.
type Roster struct {
	// Number counts its entries.
	Number uint64
	// Members are in order of ID.
	Members []Member
	// Name is the alliance's name, and Stewards the keys that may sign a step.
	Name     string
	Stewards []ed25519.PublicKey
	// StewardsSet is the number of the last roster that changed the stewards, or 0. Such a step can drop any others, so
	// a member may have acted on steps that this roster lacks until it had that one.
	StewardsSet uint64
	// Skipped says which steps of a merged fork could not be applied, and why.
	Skipped []error

	charter  *Roster  // roster 1
	entries  []*entry // in the order in which they were applied
	hash     uint32   // of the entries, in any order
	hashes   []uint32 // of each roster so far, this one included
	heads    []Digest // the entries that are no parent of another: several after a merge
	handover Digest   // the last entry that set the stewards
	trunk    uint64   // the roster on which the last step of the longest branch was signed, or 0 for the charter
	forks    int
	// contested has the first and the last number of each run of rosters that one side of a merged fork knew as others.
	contested [][2]uint64
	pairs     [][2]wire.NodeID // the members of each earlier roster of two
	removed   []removal

	electorate electorate
	earlier    []electorate // of each earlier roster, from the first

	// Indexes into Members. They hold no pointers, so the collector skips them.
	byID      []int32 // -1 for a removed member
	byArchive []int32 // sorted by name
	byKey     []int32 // sorted by key
}

// Alliance identifies the alliance: it is the digest of its charter. Every step names
// it, through the digests of its parents.
func (r *Roster) Alliance() Digest { return r.entries[0].digest }

// Slots is one more than the highest ID ever given.
func (r *Roster) Slots() int { return len(r.byID) }

// ByID finds a member by its number.
func (r *Roster) ByID(id wire.NodeID) (*Member, bool) {
	if int(id) >= len(r.byID) || r.byID[id] < 0 {
		return nil, false
	}
	return &r.Members[r.byID[id]], true
}

// ByArchive finds a member by the name of its archive.
func (r *Roster) ByArchive(archive string) (*Member, bool) {
	at, ok := slices.BinarySearchFunc(r.byArchive, archive, func(i int32, archive string) int {
		return strings.Compare(r.Members[i].Archive, archive)
	})
	if !ok {
		return nil, false
	}
	return &r.Members[r.byArchive[at]], true
}

// ByKey finds a member by its public key.
func (r *Roster) ByKey(key ed25519.PublicKey) (*Member, bool) {
	at, ok := slices.BinarySearchFunc(r.byKey, key, func(i int32, key ed25519.PublicKey) int {
		return bytes.Compare(r.Members[i].Key, key)
	})
	if !ok {
		return nil, false
	}
	return &r.Members[r.byKey[at]], true
}

// Removed reports whether key once belonged to a member and no longer does.
func (r *Roster) Removed(key ed25519.PublicKey) bool { return r.removedBy(key) > 0 }

// RemovedID returns the ID that a removed key had.
func (r *Roster) RemovedID(key ed25519.PublicKey) (wire.NodeID, bool) {
	gone := r.removalOf(key)
	return gone.id, gone.number > 0
}

// removal is a member that was, and the number of the first roster without it.
type removal struct {
	id      wire.NodeID
	archive string
	key     ed25519.PublicKey
	number  uint64
	// admitted is the number of the first roster with it.
	admitted uint64
}

func (r *Roster) removedBy(key ed25519.PublicKey) uint64 { return r.removalOf(key).number }

// leftOutBy returns the number of the last step that admits a key, or 0. If the key never was a member, a merge has skipped that step.
func (r *Roster) leftOutBy(key ed25519.PublicKey) uint64 {
	for i, e := range slices.Backward(r.entries) {
		if e.step.Action == Admit && e.step.Key.Equal(key) {
			return uint64(i + 1)
		}
	}
	return 0
}

// RemovedKeys returns those of the removed members that had an archive's name.
func (r *Roster) RemovedKeys(archive string) (keys []ed25519.PublicKey) {
	for _, gone := range r.removed {
		if gone.archive == archive {
			keys = append(keys, gone.key)
		}
	}
	return keys
}

func (r *Roster) removalOf(key ed25519.PublicKey) removal {
	if i := slices.IndexFunc(r.removed, func(gone removal) bool { return gone.key.Equal(key) }); i >= 0 {
		return r.removed[i]
	}
	return removal{}
}

// Own finds the member that a node with this key is, or says why it is none.
func (r *Roster) Own(key ed25519.PrivateKey) (*Member, error) {
	public := key.Public().(ed25519.PublicKey)
	if m, ok := r.ByKey(public); ok {
		return m, nil
	}
	if r.Removed(public) {
		return nil, ErrRemoved
	}
	if r.leftOutBy(public) > 0 {
		return nil, ErrLeftOut
	}
	return nil, errors.New("this node's key is not in its roster: copy in the roster.pem that admits it")
}

// IsSteward reports whether key may sign the next step.
func (r *Roster) IsSteward(key ed25519.PublicKey) bool { return hasKey(r.Stewards, key) }

func hasKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(k ed25519.PublicKey) bool { return k.Equal(key) })
}

// index builds the lookup tables of a roster that is not yet shared.
func (r *Roster) index(slots int) {
	r.byID = slices.Repeat([]int32{-1}, slots)
	order := make([]int32, len(r.Members))
	for i, m := range r.Members {
		r.byID[m.ID], order[i] = int32(i), int32(i)
	}
	r.count()
	r.byArchive, r.byKey = order, slices.Clone(order)
	slices.SortFunc(r.byArchive, func(a, b int32) int { return cmp.Compare(r.Members[a].Archive, r.Members[b].Archive) })
	slices.SortFunc(r.byKey, func(a, b int32) int { return bytes.Compare(r.Members[a].Key, r.Members[b].Key) })
}
