package gossip

import (
	"slices"

	"tidewater/internal/summary/manifest"
)

// A silent member's newest manifest may be by a mirror that a steward has since removed. Nobody could judge the member
// without it, but that key no longer speaks for anyone. So such a manifest counts only while witnesses list one of the same
// incarnation, and only at a member that holds none as late as theirs.

// formerListers is how many witnesses must list it, since one may be faulty.
const formerListers = 2

// unlisted is a manifest of a former mirror that waits for those listings, with its last beat.
type unlisted struct {
	*manifest.Manifest
	beat manifest.Beat
}

// receiveFormer takes a version whose head no machine in the roster has signed.
func (g *Gossip) receiveFormer(it *item) error {
	at := slices.IndexFunc(g.unlisted, func(u unlisted) bool { return u.Owner == it.origin })
	if at >= 0 && g.unlisted[at].Is(it.head) {
		return nil
	}
	member, _ := g.roster.ByID(it.origin)
	head, err := manifest.VerifyFormer(it.head, member, g.roster.Alliance())
	if err != nil {
		return manifest.ErrOtherMirror
	}
	m, err := g.checker.assemble(head, g.origins[it.origin].manifest, it.delta)
	switch {
	case err != nil || it.checkBeat(head) != nil:
		return manifest.ErrOtherMirror
	case at < 0:
		g.unlisted = append(g.unlisted, unlisted{m, it.beat})
	case g.unlisted[at].Edition().Before(m.Edition()):
		g.unlisted[at] = unlisted{m, it.beat}
	}
	return nil
}

// takeListed accepts the waiting manifests that witnesses now list. None makes its owner fresh.
func (g *Gossip) takeListed() {
	g.unlisted = slices.DeleteFunc(g.unlisted, func(u unlisted) bool {
		if !g.member(u.Owner) || !g.origins[u.Owner].position().before(position{u.Version, u.beat.Index}) {
			return true
		}
		listed := g.listed(u.Manifest)
		if listed {
			g.advance(u.Owner, u.Manifest, u.beat, -maxTime, nil)
		}
		return listed
	})
}

func (g *Gossip) listed(m *manifest.Manifest) bool {
	if m.Standing.Own == nil {
		return false
	}
	held, listers := g.origins[m.Owner].manifest, 0
	for i := range g.origins {
		witness := g.origins[i].manifest
		if witness == nil {
			continue
		}
		h, _ := witness.Standing.Holds(m.Owner)
		if h.Listed && manifest.Version(h.Edition.Version).Incarnation() == m.Version.Incarnation() &&
			!m.Edition().Before(h.Edition) && (held == nil || held.Edition().Before(h.Edition)) {
			listers++
		}
	}
	return listers >= formerListers
}
