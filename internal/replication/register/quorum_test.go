package register

import (
	"math/bits"
	"testing"

	"tidewater/internal/membership/pledge"
)

// hearing returns a first machine that has heard these standings from its witnesses, less those in the set removed.
func hearing(standings []Standing, removed uint) (*Machine, []*Setup) {
	m, s := &Machine{}, &Setup{}
	m.first, m.state, m.vouchedAt = true, Following, never
	m.claim.Epoch, m.epoch = 1, 1
	for i, standing := range standings {
		p := &peer{key: Key{byte(i + 1)}}
		p.heard.standing, s.Witnesses = standing, append(s.Witnesses, p.key)
		if removed>>i&1 == 0 {
			m.witnesses = append(m.witnesses, p)
		}
	}
	return m, []*Setup{s}
}

// The mirror has written to the witnesses in the set holders. Only those that cannot tell of that answer the node: the ones
// that missed the write, and one whose disk has lost it. That one may or may not know.
func TestNoQuorumMissesAMirrorsWriteAfterRemovalsAndOneOldDisk(t *testing.T) {
	for members := 2; members <= 9; members++ {
		n := min(members-1, pledge.MaxWitnesses)
		second, _ := quorum(false, toAppend, n)
		for holders := range uint(1) << n {
			if bits.OnesCount(holders) < second {
				continue
			}
			for removed := range uint(1) << n {
				for old := range n {
					for _, shows := range []Standing{Forgetful, Abstaining} {
						standings := []Standing{Voting, Voting, Voting, Voting, Voting, Voting}[:n]
						standings[old] = shows
						m, setups := hearing(standings, removed)
						unaware := func(p *peer) (bool, Standing) {
							i := int(p.key[0]) - 1
							return p != &m.other && (i == old || holders>>i&1 == 0), p.heard.standing
						}
						for m.mandate.LeastNumber = range uint64(2) { // 1 is a reset
							for _, why := range []purpose{toClaim, toAppend, toRead} {
								if m.agree(setups, why, unaware) {
									t.Fatalf("%d members, holders %b, removed %b, reset %d, witness %d of standing %d: a quorum for purpose %d",
										members, holders, removed, m.mandate.LeastNumber, old, shows, why)
								}
							}
						}
					}
				}
			}
		}
	}
}

func TestAfterAnyRemovalsANodeHasAQuorumOrTurnsToItsMirror(t *testing.T) {
	for n := 1; n <= pledge.MaxWitnesses; n++ {
		for removed := range uint(1) << n {
			for _, standing := range []Standing{Forgetful, Abstaining, Voting} {
				m, setups := hearing([]Standing{standing, Voting, Voting, Voting, Voting, Voting}[:n], removed)
				if !m.agree(setups, toClaim, func(p *peer) (bool, Standing) { return true, p.heard.standing }) && !m.orphaned(setups[0]) {
					t.Errorf("%d witnesses, removed %b, one of standing %d: the node can only wait", n, removed, standing)
				}
			}
		}
	}
}
