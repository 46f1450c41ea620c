// Package rostertest makes alliances for tests. It panics on a step that is not allowed.
package rostertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
)

// Alliance is a chain of rosters together with all its private keys.
type Alliance struct {
	Steward ed25519.PrivateKey
	// Keys holds the members' keys, by ID.
	Keys []ed25519.PrivateKey
	// Roster is the newest roster, and Seed the roster file that leads to it.
	Roster *roster.Roster
	Seed   []byte

	seed uint64
}

// New founds an alliance of n members named a0000, a0001 and so on. The same
// seed gives the same keys.
func New(n int, seed uint64) *Alliance {
	addrs := make([]string, n)
	for i := range addrs {
		addrs[i] = fmt.Sprintf("a%04d.invalid:7701", i)
	}
	return NewAt(addrs, seed)
}

// NewAt is New with one member at each of the given peer addresses.
func NewAt(addrs []string, seed uint64) *Alliance {
	a := &Alliance{seed: seed}
	a.Steward = a.key("steward")
	charter := roster.Charter{Name: "test", Stewards: []ed25519.PublicKey{Public(a.Steward)}}
	for _, addr := range addrs {
		charter.Founders = append(charter.Founders, a.newMember(addr))
	}
	a.Seed = roster.EncodeFile(must(charter.Sign(a.Steward)))
	a.Roster = a.Chain(vfs.NewMem()).Current()
	return a
}

// Refound signs the charter again, with some founders part-time. No step may have been signed.
func (a *Alliance) Refound(partTime func(i int) bool) {
	charter := roster.Charter{Name: a.Roster.Name, Stewards: a.Roster.Stewards, Founders: a.Founders()}
	for i, m := range a.Roster.Members {
		charter.Founders[i].Mirror, charter.Founders[i].PartTime = roster.Mirror{Key: m.Mirror().Key, Addr: m.Mirror().Addr()}, partTime(i)
	}
	a.Seed = roster.EncodeFile(must(charter.Sign(a.Steward)))
	a.Roster = a.Chain(vfs.NewMem()).Current()
}

// Chain opens the alliance's chain on a disk.
func (a *Alliance) Chain(disk vfs.FS) *roster.Chain { return must(roster.OpenChain(disk, a.Seed)) }

// Step signs s, moves Roster and Seed on, and returns the entry.
func (a *Alliance) Step(s roster.Step) []byte {
	entry := must(s.Sign(a.Steward, a.Roster))
	a.Roster = must(a.Roster.With(entry))
	a.Seed = a.Roster.File()
	return entry
}

// Merge takes in the entries of another side of a fork.
func (a *Alliance) Merge(other *roster.Roster) {
	a.Roster = must(a.Roster.With(other.Entries(1)...))
	a.Seed = a.Roster.File()
}

// Admit makes the next member, adds its key to Keys, and returns the entry that admits it.
func (a *Alliance) Admit(addr string) []byte { return a.AdmitAs(addr, false) }

// AdmitAs is Admit for a member that may be part-time.
func (a *Alliance) AdmitAs(addr string, partTime bool) []byte {
	m := a.newMember(addr)
	return a.Step(roster.Step{Action: roster.Admit, Archive: m.Archive, Key: m.Key, Addr: m.Addr, PartTime: partTime})
}

// Founders returns the newest roster's members, for another charter. They have no mirrors.
func (a *Alliance) Founders() (founders []roster.Founder) {
	for _, m := range a.Roster.Members {
		founders = append(founders, roster.Founder{Archive: m.Archive, Key: m.Key, Addr: m.Addr()})
	}
	return founders
}

// MirrorKey returns the key of a member's nth mirror.
func (a *Alliance) MirrorKey(archive string, n int) ed25519.PrivateKey {
	return a.key(fmt.Sprint("mirror ", n, " of ", archive))
}

// Public returns the public half of key.
func Public(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

func (a *Alliance) newMember(addr string) roster.Founder {
	archive := fmt.Sprintf("a%04d", len(a.Keys))
	key := a.key(archive)
	a.Keys = append(a.Keys, key)
	return roster.Founder{Archive: archive, Key: Public(key), Addr: addr}
}

func (a *Alliance) key(owner string) ed25519.PrivateKey {
	sum := sha256.Sum256(fmt.Append(nil, owner, a.seed))
	return ed25519.NewKeyFromSeed(sum[:])
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
