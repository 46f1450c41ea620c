package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// Action is what a step does.
type Action uint8

// The actions.
const (
	Admit          Action = iota + 1 // adds Archive, with Key and Addr
	Move                             // gives Archive a new Addr
	Remove                           // ends Archive's membership, and bars its key for ever
	ResetWitnesses                   // lets Archive choose witnesses without the consent of its old ones
	SetStewards                      // replaces the stewards with Stewards
	SetMirror                        // gives Archive the mirror with Key and Addr, or with neither takes its mirror away
	MakePartTime                     // marks Archive as often off; release 0.5.0 refuses this and all that follow
	MakeFullTime                     // takes that mark away
	admitPartTime                    // stands in an entry for Admit with PartTime
	MakeOrdinary                     // ends Archive's OnceAlone, on the word that no snapshot from then will run
)

// Waits reports whether a step needs the roster before it to be settled. A removal or a change
// of stewards does not, since it may be the only way to settle anything again.
func (a Action) Waits() bool { return a != Remove && a != SetStewards }

// Step is one change to a roster.
type Step struct {
	Action  Action
	Archive string
	Key     ed25519.PublicKey
	Addr    string
	// Used and PartTime are set only for Admit. Used says that the node may have records already.
	Used, PartTime bool
	// Stewards is set only for SetStewards.
	Stewards []ed25519.PublicKey
}

// maxStewards bounds a step that sets them.
const maxStewards = 16

// Sign returns the entry that applies s to r, if s is allowed there. A key that is no steward's may sign
// only a takeover: a step that makes it one. Nodes accept that from their operators, and not from the network.
//
//	body: digest of a parent (32) | action (1) | archive | key | address | digests of further parents
//
// Archive, key and address come after their lengths. For SetStewards the key is the stewards' keys, end to end.
// For Used the address's length has one byte more than it needs, since earlier releases refuse any further field and overlook that.
func (s Step) Sign(steward ed25519.PrivateKey, r *Roster) ([]byte, error) {
	key := s.Key
	if s.Action == SetStewards {
		key = slices.Concat(s.Stewards...)
	}
	if s.Action == Admit && s.PartTime {
		s.Action = admitPartTime
	}
	b := append(bytes.Clone(r.heads[0][:]), byte(s.Action))
	b = binary.AppendUvarint(wire.AppendBytes(wire.AppendBytes(b, s.Archive), key), uint64(len(s.Addr)))
	if s.Used {
		b[len(b)-1] |= 0x80
		b = append(b, 0)
	}
	b = append(b, s.Addr...)
	for _, head := range r.heads[1:] {
		b = append(b, head[:]...)
	}
	signed := sign(steward, r.Number+1, b)
	if _, err := r.with([][]byte{signed}, true); err != nil {
		return nil, err
	}
	return signed, nil
}

// readStep takes apart a copy of a step. It returns nothing for an entry that is held already.
func readStep(signed []byte, held graph) (*entry, error) {
	if held[sha256.Sum256(signed)] != nil {
		return nil, nil
	}
	e, err := split(bytes.Clone(signed))
	if err != nil {
		return nil, err
	}
	if e.number == 1 {
		return nil, fmt.Errorf("the charter of another alliance: %w", ErrForged)
	}
	in := wire.NewReader(e.body)
	parent := func() {
		var digest Digest
		copy(digest[:], in.Take(len(digest)))
		e.parents = append(e.parents, digest)
	}
	parent()
	e.step = Step{Action: Action(in.Byte()), Archive: in.Text(), Key: in.Bytes()}
	if e.step.Action == admitPartTime {
		e.step.Action, e.step.PartTime = Admit, true
	}
	before := in.Len()
	e.step.Addr = in.Text()
	e.step.Used = before-in.Len() > len(wire.AppendBytes(nil, e.step.Addr))
	for in.Len() > 0 {
		parent()
	}
	if e.step.Action == SetStewards {
		e.step.Stewards = slices.Collect(slices.Chunk(e.step.Key, ed25519.PublicKeySize))
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("roster %d: %w", e.number, err)
	}
	return e, nil
}

// ActionOf returns what a signed entry does, or 0 if it is no step. It checks no signature.
func ActionOf(signed []byte) Action {
	if e, err := readStep(signed, nil); err == nil {
		return e.step.Action
	}
	return 0
}

// Describe names what a signed entry does, and to whom. It checks no signature.
func Describe(signed []byte) string {
	e, err := readStep(signed, nil)
	if err != nil {
		return "a step that cannot be read"
	}
	return map[Action]string{
		Admit: "the admission of ", Move: "the move of ", Remove: "the removal of ", ResetWitnesses: "the reset of the witnesses of ",
		SetStewards: "the change of stewards", SetMirror: "the change of the mirror of ",
		MakePartTime: "the change to part-time of ", MakeFullTime: "the change to full-time of ", MakeOrdinary: "the end of the lone past of ",
	}[e.step.Action] + e.step.Archive
}

// isTakeover reports whether the entry's signer is among the stewards that it sets.
func (e *entry) isTakeover() bool { return hasKey(e.step.Stewards, e.steward) }

func (e *entry) unauthorised() error {
	if e.isTakeover() {
		return fmt.Errorf("roster %d hands the alliance to a new steward, and is %w. "+
			"If the members have agreed to that, copy the new steward's roster.pem into the node's folder and restart it", e.number, ErrForged)
	}
	return fmt.Errorf("roster %d: %w", e.number, ErrForged)
}

// next returns the roster that a step made for its steward, who signed it on r.
func (r *Roster) next(e *entry, trusted bool) (*Roster, error) {
	if !hasKey(r.Stewards, e.steward) && (!trusted || !e.isTakeover()) {
		return nil, e.unauthorised()
	}
	if e.number != r.Number+1 || !slices.Equal(e.parents, r.heads) {
		return nil, fmt.Errorf("roster %d: %w", e.number, wire.ErrMalformed)
	}
	if m, ok := r.ByArchive(e.step.Archive); ok {
		e.subject = m.Key
	}
	next := r.after(e)
	return next, next.apply(e)
}

// apply changes a copy of a roster, and leaves what it shares with the original alone.
func (r *Roster) apply(e *entry) error {
	s := e.step
	if s.Action == SetStewards {
		if len(s.Stewards) == 0 || len(s.Stewards) > maxStewards || len(s.Key)%ed25519.PublicKeySize != 0 {
			return fmt.Errorf("an alliance needs 1 to %d stewards' keys", maxStewards)
		}
		r.Stewards, r.StewardsSet, r.handover = s.Stewards, r.Number, e.digest
		return nil
	}
	r.Members = slices.Clone(r.Members)
	if s.Action == Admit {
		m := Member{ID: wire.NodeID(r.Slots()), Archive: s.Archive, Key: s.Key, Admitted: r.Number, Contested: e.number < r.Number, Used: s.Used, PartTime: s.PartTime}
		m.setMachine(nodeOrdinal, s.Key, s.Addr)
		return r.admit(m)
	}
	m, ok := r.ByArchive(s.Archive)
	if !ok || !m.Key.Equal(e.subject) {
		return fmt.Errorf("%q is not a member", s.Archive)
	}
	switch s.Action {
	case Move:
		m.setMachine(nodeOrdinal, m.Key, s.Addr)
		return m.check()
	case SetMirror:
		return r.setMirror(m, Mirror{s.Key, s.Addr})
	case MakePartTime, MakeFullTime:
		return r.mark(m, s.Action == MakePartTime)
	case MakeOrdinary:
		if !m.OnceAlone {
			return fmt.Errorf("%s is an ordinary member already", m.Archive)
		} else if len(r.Members) < LeastFullTime {
			return fmt.Errorf("no member is ruled out while it is silent until the alliance has %d", LeastFullTime)
		}
		m.OnceAlone = false
	case ResetWitnesses:
		m.WitnessReset = r.Number
	case Remove:
		if len(r.Members) == 1 {
			return errors.New("the last member cannot be removed")
		}
		r.removed = append(slices.Clip(r.removed), removal{m.ID, m.Archive, m.Key, r.Number, m.Admitted})
		for _, pair := range r.pairs {
			if i := slices.Index(pair[:], m.ID); i >= 0 {
				if partner, stays := r.ByID(pair[1-i]); stays {
					partner.OnceAlone = true
				}
			}
		}
		at := int(r.byID[m.ID])
		r.Members = slices.Delete(r.Members, at, at+1)
		r.index(r.Slots())
	default:
		return fmt.Errorf("roster %d has the unknown action %d", r.Number, s.Action)
	}
	return nil
}

func (r *Roster) admit(m Member) error {
	if err := m.check(); err != nil {
		return err
	}
	if _, taken := r.ByArchive(m.Archive); taken {
		return fmt.Errorf("%s is already a member", m.Archive)
	}
	if id, taken := r.MachineOf(m.Key); taken {
		holder, _ := r.ByID(id.Member())
		return fmt.Errorf("the key of %s already belongs to %s", m.Archive, holder.Archive)
	}
	if r.Removed(m.Key) {
		return fmt.Errorf("the key of %s was removed and cannot come back: make a new node", m.Archive)
	}
	for _, gone := range r.removed {
		if gone.archive == m.Archive {
			m.EarlierKeys++
		}
	}
	r.Members = append(r.Members, m)
	r.index(r.Slots() + 1)
	return nil
}
