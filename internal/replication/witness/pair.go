package witness

import (
	"crypto/ed25519"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
)

// A node whose writes are witnessed pairs with its mirror, if a steward has admitted that. The archive's writes, reads and
// manifests then follow package register. This package goes on showing that the node is its key's only process and has the
// current roster, and choosing the witnesses. It tells the register so by a Mandate.
//
// A pledge that is Paired turns the register on. That begins only once a write quorum have the pledge's header, so every
// later start knows to ask it. The register is closed before any later header says otherwise, and a new era then begins,
// whose progress stamp goes with that header.

const (
	// pairedTag is the upper half of the Tag of a header whose pledge is Paired.
	pairedTag = 0x70616972 << 32
	// inRegister is the nonce of a position in the mark that has an epoch for its incarnation.
	inRegister = 0
)

func (s stamp) paired() bool { return s.Tag>>32 == pairedTag>>32 }

func pairedPledge(number uint64, witnesses []wire.NodeID, mirror ed25519.PublicKey) *pledge.Pledge {
	p := &pledge.Pledge{Number: number, Witnesses: witnesses, Mirror: pledge.NameOf(mirror), Paired: true}
	if len(witnesses) >= pledge.MinWitnesses {
		p.Kind = pledge.Manifest
	}
	return p
}

// pairing is how far this process has come with turning the register on.
type pairing uint8

const (
	unpaired pairing = iota // it has not tried, or that register is closed
	proposed                // the pledge is pending, and writes go on as before
	draining                // it is about to be committed, so writes wait
	fresh                   // it is committed
)

// pairer is the owner's side of its register. It knows whether that governs the archive, which writes it answers for, and how
// far this process has come with turning it on. It hands the register its mandate.
type pairer struct {
	cfg     *Config
	member  *membership
	pledges *pledgeChain
	// It only reads these two.
	lineage *lineage
	request *acceptance

	pairing pairing
	logged  register.Stance // as of this Tick
	// unasked and leastSeq are as in a Mandate. agreedTo is the last pending pledge whose header enough witnesses have stored.
	unasked  bool
	leastSeq uint64
	agreedTo *pledge.Pledge
	given    terms
	// closedTwice says that another copy of the data has closed the register too. The next era gives up that copy's, which has no write.
	closedTwice bool
	// outlasted says that this process has been Alone.
	outlasted bool
	standIn   standIn
}

// terms is all that the last Mandate was made of.
type terms struct {
	roster                 *roster.Roster
	own, pending, agreedTo *pledge.Pledge
	givenUp                register.Point

	incarnation, spent, givesUp, leastSeq, shown       uint64
	governs, mayLead, mayBegin, final, isFresh, sawEnd bool
}

// look begins a Tick.
func (pr *pairer) look() {
	pr.logged = pr.cfg.Register.Status().Stance
	pr.outlasted = pr.outlasted || pr.logged.Alone && pr.suitsPair()
}

// propose follows that of a pledge which is Paired. NoneNamed says that no mirror is in use.
func (pr *pairer) propose(noneNamed bool) {
	pr.pairing, pr.unasked = proposed, noneNamed && !pr.cfg.Register.Status().Closed
}

func (pr *pairer) reach(stage pairing) { pr.pairing = stage }

// agree notes that enough witnesses have stored the pending pledge's header.
func (pr *pairer) agree() { pr.agreedTo = pr.pledges.pending() }

// expect has the register show that it has an entry which the node has acknowledged.
func (pr *pairer) expect(seq uint64) { pr.leastSeq = max(pr.leastSeq, seq) }

// forgetRegister follows its closing.
func (pr *pairer) forgetRegister() { pr.pairing, pr.leastSeq = unpaired, 0 }

// noteClosedTwice sets closedTwice, until beginEra.
func (pr *pairer) noteClosedTwice() { pr.closedTwice = true }

// beginEra reports whether the era that is about to begin follows the register's closing.
func (pr *pairer) beginEra() bool {
	follows := pr.justClosed()
	pr.closedTwice = false
	return follows
}

// paired reports whether the register governs the archive.
func (pr *pairer) paired() bool {
	log := &pr.logged
	if newest := pr.pledges.newestPledge(); newest != nil && newest.Paired && (!log.Closed || log.Number < newest.Number) {
		return pr.pairing != proposed && pr.pairing != draining
	}
	closedSince := pr.pledges.newest.exists() && !pr.pledges.newest.paired() && pr.pledges.newest.Major > log.Number
	return log.Open && log.LogEpoch >= pr.spent() && !closedSince
}

// spent returns an epoch below which every register is closed.
func (pr *pairer) spent() uint64 {
	for _, e := range slices.Backward(*pr.lineage) {
		if e.Loss {
			return e.Incarnation
		}
	}
	return 0
}

// registerHas reports whether a write was made before the log's register began, which then answers for it.
func (pr *pairer) registerHas(p position) bool {
	return (pr.logged.Open || pr.logged.Closed) && p.incarnation < pr.logged.LogEpoch
}

// hadBeforeCharter reports whether the log holds an entry of a register that it has forgotten, as it does under a new charter.
func (pr *pairer) hadBeforeCharter(p position) bool {
	if p.nonce != inRegister || p.incarnation == 0 || pr.logged.Open || pr.logged.Closed {
		return false
	}
	return p.seq <= pr.cfg.Store.Seq() && pr.cfg.Store.RunOf(p.seq).Epoch == p.incarnation
}

// justClosed reports whether the register is closed, and no era has begun since.
func (pr *pairer) justClosed() bool {
	return pr.logged.Closed && (pr.spent() <= pr.logged.LogEpoch || pr.closedTwice) && !pr.paired()
}

// suitsPair reports whether the settings and the roster allow a register.
func (pr *pairer) suitsPair() bool {
	return pr.cfg.Setting == pledge.Manifest && pr.pledges.mayName() && !pr.request.accepting
}

// mirrorIsAway reports whether an open register would suit but for the roster, and its mirror has no straight link. Once it is
// closed each write needs that mirror, which no relay serves any more. So it stays open, as for any mirror that is away.
func (pr *pairer) mirrorIsAway() bool {
	return pr.logged.Open && pr.cfg.Setting == pledge.Manifest && !pr.pledges.forGood && !pr.request.accepting && pr.cfg.Mirror != nil &&
		pr.pledges.newestPledge().Mirror == pledge.NameOf(pr.cfg.Mirror) && !pr.cfg.MirrorStraight()
}

// give hands the register a mandate for the process with a claim, and reports whether it did, since the terms have changed.
func (pr *pairer) give(t *terms, claim *stamp) bool {
	if *t == pr.given {
		return false
	}
	pr.given = *t
	pr.cfg.Register.SetMandate(pr.mandate(t, claim))
	return true
}

func (pr *pairer) mandate(t *terms, claim *stamp) register.Mandate {
	m := MandateOf(t.roster, pr.member.self())
	if m.Spent = t.spent; !t.governs {
		return m
	}
	m.Governs, m.MayLead, m.MayBegin, m.LeastEpoch, m.LeastSeq = true, t.mayLead, t.mayBegin, t.incarnation+1, t.leastSeq
	m.Fresh, m.Unasked, m.SawEnd, m.GivesUp, m.GivenUp, m.Shown = t.isFresh, t.isFresh && pr.unasked, t.sawEnd, t.givesUp, t.givenUp, t.shown
	m.Holder, m.GivesUpSecond = claim.name(), t.givesUp > 0 && pr.request.withoutMirror
	for _, p := range []*pledge.Pledge{t.own, t.pending} {
		if p != nil {
			m.Pledged = append(m.Pledged, &register.Setup{Number: p.Number, Witnesses: keysOf(t.roster, p.Witnesses)})
		}
	}
	if m.Want = *m.Pledged[0]; t.pending == t.agreedTo || t.final {
		m.Want = *m.Pledged[len(m.Pledged)-1]
	}
	last := pr.lineage.position(pr.cfg.Store.Seq())
	m.Want.Second, m.Want.Era = register.KeyOf(pr.cfg.Mirror), era{Incarnation: last.incarnation, Nonce: last.nonce}.fullName()
	m.Want.DeletesOnly, m.Want.Final = pr.cfg.Sealed, t.final
	return m
}

// MandateOf returns the part of a mandate that follows from the roster, which is all that a mirror has.
func MandateOf(r *roster.Roster, owner *roster.Member) register.Mandate {
	return register.Mandate{LeastNumber: pledge.First(owner.WitnessReset), IsMember: func(key register.Key) bool {
		_, member := r.ByKey(key[:])
		return member
	}}
}

// keysOf returns the keys of some witnesses. One that was removed still counts in their number, under a key that nobody has.
func keysOf(r *roster.Roster, ids []wire.NodeID) []register.Key {
	keys := make([]register.Key, len(ids))
	for i, id := range ids {
		if m, ok := r.ByID(id); ok {
			keys[i] = register.KeyOf(m.Key)
		} else {
			keys[i][0] = byte(i + 1)
		}
	}
	return keys
}

// RunName is EraName for a write of a register.
func RunName(epoch, process uint64) uint64 { return era{Incarnation: epoch, Nonce: process}.fullName() }
