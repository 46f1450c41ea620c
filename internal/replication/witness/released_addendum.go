package witness

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
)

// Release 0.3.0 has a bare append as an addendum, and its report as a receipt. This file translates between the two forms.

// toReleased encodes a bare message of the register.
func toReleased(r *register.Message) []byte {
	m := message{kind: addendum, nonce: r.Nonce, asker: r.Process, sent: r.Sent, round: r.Epoch, stamps: readStamps(r.Stamps), head: r.Head, delta: r.Delta, have: r.Have}
	if r.Kind == register.Report {
		m.kind, m.nonce, m.asker, m.confirmed = receipt, r.Process, r.Nonce, r.Flags&register.Led != 0
		for _, l := range r.Leases {
			m.leases.add(lease{l.Process, -l.Age})
		}
	}
	return m.encode()
}

// fromReleased takes an addendum or a receipt.
func fromReleased(m *message) *register.Message {
	r := &register.Message{Flags: register.Bare, Sent: m.sent, Position: register.Position{Epoch: m.round}, Rider: register.Rider{Head: m.head, Delta: m.delta, Have: m.have}}
	if m.kind == addendum {
		r.Kind, r.Nonce, r.Process, r.Stamps = register.Append, m.nonce, m.asker, appendStamps(m.stamps[claim], m.stamps[progress])
		return r
	}
	r.Kind, r.Process, r.Nonce, r.Standing = register.Report, m.nonce, m.asker, register.Voting
	if m.confirmed {
		r.Flags |= register.Led
	}
	if m.have != nil {
		r.Lacks = 1
	}
	for _, l := range m.leases {
		if l.process != 0 {
			r.Leases = append(r.Leases, register.Lease{Process: l.process, Age: -l.at})
		}
	}
	return r
}

// IsAppend reports whether a message is an append, in either form. Tests use it to lose those.
func IsAppend(kind wire.Kind, body []byte) bool {
	f := wire.NewFields(body)
	return f.Next() && f.Tag == tagKind && (kind == wire.Witness && f.Uint() == uint64(addendum) || kind == wire.Register && f.Uint() == uint64(register.Append))
}
