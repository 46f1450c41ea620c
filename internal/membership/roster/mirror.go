package roster

import (
	"crypto/ed25519"
	"fmt"

	"tidewater/internal/transport/wire"
)

// Mirror is a second machine that may answer for a member's archive. It counts as no member. The zero value is none.
type Mirror struct {
	Key  ed25519.PublicKey `json:"key"`
	Addr string            `json:"addr"`
}

// Machine returns the address of the node or mirror with an ID.
func (r *Roster) Machine(id wire.NodeID) (addr string, ok bool) {
	switch m, ok := r.ByID(id.Member()); {
	case !ok:
		return "", false
	case id.IsMirror():
		return m.Mirror.Addr, m.Mirror.Key != nil
	default:
		return m.Addr, true
	}
}

// MachineOf returns the ID of the node or mirror with a key.
func (r *Roster) MachineOf(key ed25519.PublicKey) (wire.NodeID, bool) {
	if m, ok := r.ByKey(key); ok {
		return m.ID, true
	}
	for i := range r.Members {
		if m := &r.Members[i]; m.Mirror.Key != nil && m.Mirror.Key.Equal(key) {
			return m.ID.Mirror(), true
		}
	}
	return 0, false
}

// setMirror gives m a mirror in place of any other, or with no key takes its mirror away.
func (r *Roster) setMirror(m *Member, mirror Mirror) error {
	if len(mirror.Key) == 0 {
		if m.Mirror.Key == nil {
			return fmt.Errorf("%s has no mirror", m.Archive)
		}
		m.Mirror = Mirror{}
		return nil
	}
	if id, taken := r.MachineOf(mirror.Key); taken && id != m.ID.Mirror() || r.Removed(mirror.Key) {
		return fmt.Errorf("the key of the mirror of %s is or was another machine's", m.Archive)
	}
	m.Mirror, m.EverMirrored = mirror, true
	return mirror.check(m.Archive)
}

func (m Mirror) check(archive string) error {
	if len(m.Key) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of the mirror of %s is not an Ed25519 public key", archive)
	}
	return CheckAddr(m.Addr)
}
