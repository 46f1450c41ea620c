package witness

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

// MaxHomeLease is the longest that a node may have.
const MaxHomeLease = 366 * 24 * time.Hour

// Hardware names a physical machine, by hashes of some of its burnt-in addresses. Zeros stand for none.
type Hardware [4]uint32

// HardwareOf returns that of a machine with these addresses. A virtual one must give none, since its clone has the same.
func HardwareOf(addresses ...string) (h Hardware) {
	var hashes []uint32
	for _, address := range addresses {
		hashes = append(hashes, uint32(xxh3.HashString(address)%termMask)+1)
	}
	slices.Sort(hashes)
	copy(h[:], slices.Compact(hashes))
	return h
}

// shares reports whether two have an address in common. A card may be added, or its driver late, between two boots.
func (h Hardware) shares(other Hardware) bool {
	return slices.ContainsFunc(h[:], func(hash uint32) bool { return hash != 0 && slices.Contains(other[:], hash) })
}

// homeTerms is what a claim says of home leases: its process's own, and its debt when it made the claim.
type homeTerms struct {
	Lease, Owed time.Duration
	Hardware    Hardware
}

// The terms go in a claim's Witnesses, which earlier releases leave empty, and store and echo unread. Each is its kind, and then
// 28 bits of seconds or of a hash. They ascend, as witnesses must.
const (
	leaseTerm wire.NodeID = (iota + 1) << termBits
	owedTerm
	hardwareTerm

	termBits = 28
	termMask = 1<<termBits - 1
)

// encode rounds times up, and gives nothing for a process that neither has a home lease nor owes one.
func (t homeTerms) encode() []wire.NodeID {
	if t.Lease == 0 && t.Owed == 0 {
		return nil
	}
	seconds := func(d time.Duration) wire.NodeID { return wire.NodeID(min((d+time.Second-1)/time.Second, termMask)) }
	terms := []wire.NodeID{leaseTerm | seconds(t.Lease), owedTerm | seconds(t.Owed)}
	for _, hash := range t.Hardware {
		if hash != 0 {
			terms = append(terms, hardwareTerm|wire.NodeID(hash))
		}
	}
	return terms
}

func claimantOf(s stamp) claimant {
	c, hashes := claimant{Nonce: s.Tag, Place: s.Minor}, 0
	for _, term := range s.Witnesses {
		switch kind, value := term&^termMask, term&termMask; {
		case kind == leaseTerm:
			c.Lease = time.Duration(value) * time.Second
		case kind == owedTerm:
			c.Owed = time.Duration(value) * time.Second
		case kind == hardwareTerm && hashes < len(c.Hardware):
			c.Hardware[hashes], hashes = uint32(value), hashes+1
		}
	}
	return c
}

// mayReplace reports whether a witness lets the claim in a message replace the one that it holds. A process of an earlier release
// would owe nothing, so it may do that only if it has nothing to owe.
func (m *message) mayReplace(held stamp) bool {
	return m.knowsHomeLeases || len(held.Witnesses) == 0 || claimantOf(held).Owed == 0 && Place(m.stamps[claim].Minor).sawEnd(held.Minor)
}
