package manifest

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// Role says whether a member keeps its group's layers. The zero role is that of a member that does not say.
type Role uint8

// The roles. One that a later release adds is read as Spare.
const (
	Keeps  Role = iota
	Learns      // it has begun to keep them, and still lacks many
	Spare       // it leaves them to the others of its group
)

// Keeping is what a node's manifest says of its work as a keeper. It is a hint: nothing but the cost of searches rests on it.
//
//	role (1) | line (1) | since | whatever a later release adds
type Keeping struct {
	Role Role
	// Line is the worst grade that its own line has had since its process started.
	Line wire.Grade
	// Since is when this process began to keep, in seconds since 1970 by its own clock. It is zero for a spare.
	Since uint64
}

func (k Keeping) part() []byte {
	return binary.AppendUvarint([]byte{byte(k.Role), byte(k.Line)}, k.Since)
}

// Keeping returns what the manifest says, and false if it is of release 0.5.0, whose members all keep, and expect all others to.
// What a second machine says is not about its node.
func (m *Manifest) Keeping() (_ Keeping, says bool) {
	part := m.part(partKeeping)
	r := wire.NewReader(part)
	return Keeping{Role: min(Role(r.Byte()), Spare), Line: wire.Grade(r.Byte()), Since: r.Uvarint()}, part != nil
}

// SetKeeping changes what the manifest says of the node's work as a keeper.
func (p *Publisher) SetKeeping(k Keeping) {
	p.change(func() urgency {
		old := p.keeping
		switch p.keeping = k; {
		case k.Role != old.Role: // owners and planners are sending to the wrong members
			return urgent
		case k != old:
			return tidied
		}
		return current
	})
}
