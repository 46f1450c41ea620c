package witness

import (
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
)

// What a pledgeChain says in headers, and learns from those of earlier processes.

func digest(p *pledge.Pledge) uint64 {
	if p.Paired {
		return pairedTag | digest(&pledge.Pledge{Number: p.Number, Witnesses: p.Witnesses})>>32 | 1
	}
	return xxh3.Hash(p.Append(nil)) | 1
}

// tag gives a header's Tag: the pledge's digest, or 3 if its content is unknown. The lowest bit is
// cleared to say that the pledge is anything for good, which the witnesses then keep for an empty disk.
func (pc *pledgeChain) tag(p *pledge.Pledge) uint64 {
	tag := uint64(3)
	if p.Number >= pc.state.TrustedFrom {
		tag = digest(p)
	}
	if pc.forGood && p.Kind == pledge.Anything && !p.Paired {
		tag &^= 1
	}
	return tag
}

// forGood reports whether a header says that its owner pledges anything for good; see tag.
func (s stamp) forGood() bool { return s.Tag != 0 && s.Tag&1 == 0 }

// pledgesManifest reports whether a header is that of the pledge manifest, with a mirror that this node knows of or with none.
// Such a pledge has no cells, so its digest can be worked out from the header.
func (pc *pledgeChain) pledgesManifest(h stamp) bool {
	for _, mirror := range []pledge.MirrorName{0, pledge.NameOf(pc.cfg.Mirror), pledge.NameOf(pc.member.self().Mirror().Key)} {
		if h.Tag == digest(&pledge.Pledge{Number: h.Major, Kind: pledge.Manifest, Witnesses: h.Witnesses, Mirror: mirror}) {
			return true
		}
	}
	return h.paired()
}

// sign makes the header of the newest pledge.
func (pc *pledgeChain) sign(incarnation uint64) {
	p := pc.newestPledge()
	h := stamp{Major: p.Number, Minor: incarnation, Tag: pc.tag(p), Witnesses: p.Witnesses, Before: pc.state.Before}
	if p != pc.own() {
		h.Before = pc.own().Witnesses
	}
	pc.header = pc.signer.sign(header, h)
	pc.newest = pc.header
}

// withdrawHeader keeps the header from being told, until it is signed again.
func (pc *pledgeChain) withdrawHeader() { pc.header = stamp{} }

// hearOf takes a header that outranks every one that this process knows.
func (pc *pledgeChain) hearOf(h stamp) { pc.newest = h }

// adopt reports whether the disk lacked a header's pledge. That then becomes the pending one, under the same number and
// witnesses, since an earlier process may have committed it. A header does not hold a pledge's content, so this pledge is
// not trusted, and another then replaces it.
func (pc *pledgeChain) adopt(h stamp) bool {
	s := pc.state
	if h.Major <= s.Own.p.Number || s.Pending.p != nil && h.Tag|1 == digest(s.Pending.p) {
		return false
	}
	s.Own.p = &pledge.Pledge{Number: h.Major - 1, Witnesses: h.Before}
	s.Pending.p, pc.proposedAt = &pledge.Pledge{Number: h.Major, Witnesses: h.Witnesses}, clock.Instant{}
	if s.TrustedFrom, s.dirty = h.Major+1, true; h.paired() { // whose content follows from its witnesses
		s.TrustedFrom, s.Pending.p = h.Major, pairedPledge(h.Major, h.Witnesses, pc.cfg.Mirror)
	}
	return true
}
