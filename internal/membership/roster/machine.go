package roster

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// Machine is one of the machines that hold a member's archive. The zero value is none.
type Machine struct {
	ID  wire.MachineID
	Key ed25519.PublicKey
	// Addrs are the hosts and ports at which others can dial it, the best first.
	Addrs []string
}

// Addr returns the machine's best address, or "" if it has none.
func (m Machine) Addr() string {
	if len(m.Addrs) == 0 {
		return ""
	}
	return m.Addrs[0]
}

// Mirror is a member's second machine, as a card or a charter describes it. The zero value is none.
type Mirror struct {
	Key  ed25519.PublicKey `json:"key"`
	Addr string            `json:"addr"`
}

// The ordinals of the machines that a charter or a step can name.
const (
	nodeOrdinal = iota
	mirrorOrdinal
)

// Addr returns the address of the member's node.
func (m *Member) Addr() string { return m.machine(nodeOrdinal).Addr() }

// Mirror returns the member's mirror, if it has one.
func (m *Member) Mirror() Machine { return m.machine(mirrorOrdinal) }

// MachineKey returns the key of the member's machine with an ordinal, or nil if it has none.
func (m *Member) MachineKey(ordinal int) ed25519.PublicKey {
	if ordinal == nodeOrdinal {
		return m.Key
	}
	return m.machine(ordinal).Key
}

func (m *Member) machine(ordinal int) Machine {
	for _, machine := range m.Machines {
		if machine.ID.Ordinal() == ordinal {
			return machine
		}
	}
	return Machine{}
}

// setMachine puts a machine in place of any with its ordinal, or with no key only takes that away. It makes a new list,
// since earlier rosters share the old one.
func (m *Member) setMachine(ordinal int, key ed25519.PublicKey, addr string) {
	id := m.ID.Machine(ordinal)
	m.Machines = slices.DeleteFunc(slices.Clone(m.Machines), func(old Machine) bool { return old.ID == id })
	if key != nil {
		m.Machines = append(m.Machines, Machine{id, key, []string{addr}})
		slices.SortFunc(m.Machines, func(a, b Machine) int { return a.ID.Ordinal() - b.ID.Ordinal() })
	}
}

// Machine finds a machine by its ID.
func (r *Roster) Machine(id wire.MachineID) (machine Machine, ok bool) {
	if m, stays := r.ByID(id.Member()); stays {
		machine = m.machine(id.Ordinal())
	}
	return machine, machine.Key != nil
}

// MachineOf returns the ID of the machine with a key.
func (r *Roster) MachineOf(key ed25519.PublicKey) (wire.MachineID, bool) {
	if m, ok := r.ByKey(key); ok {
		return m.ID.FirstMachine(), true
	}
	for i := range r.Members {
		for _, machine := range r.Members[i].Machines[1:] {
			if machine.Key.Equal(key) {
				return machine.ID, true
			}
		}
	}
	return 0, false
}

// setMirror gives m a mirror in place of any other, or with no key takes its mirror away.
func (r *Roster) setMirror(m *Member, mirror Mirror) error {
	if old := m.Mirror().Key; old != nil && !old.Equal(mirror.Key) && !hasKey(m.FormerMirrors, old) {
		m.FormerMirrors = append(slices.Clip(m.FormerMirrors), old)
	}
	if len(mirror.Key) == 0 {
		if m.Mirror().Key == nil {
			return fmt.Errorf("%s has no mirror", m.Archive)
		}
		m.setMachine(mirrorOrdinal, nil, "")
		return nil
	}
	if id, taken := r.MachineOf(mirror.Key); taken && id != m.ID.Machine(mirrorOrdinal) || r.Removed(mirror.Key) {
		return fmt.Errorf("the key of the mirror of %s is or was another machine's", m.Archive)
	}
	m.setMachine(mirrorOrdinal, mirror.Key, mirror.Addr)
	m.EverMirrored = true
	return m.checkMirror()
}

func (m *Member) checkMirror() error {
	if len(m.Mirror().Key) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of the mirror of %s is not an Ed25519 public key", m.Archive)
	}
	return CheckAddr(m.Mirror().Addr())
}
