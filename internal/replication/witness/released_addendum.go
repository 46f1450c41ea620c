package witness

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
)

// To a witness that has yet to greet it, a member of 0.5.0 sends a bare append as an addendum. It takes the report in either form.

// fromReleased returns the append that an addendum stands for.
func fromReleased(m *message) *register.Message {
	return &register.Message{
		Kind: register.Append, Flags: register.Bare, Nonce: m.nonce, Process: m.asker, Sent: m.sent, Position: register.Position{Epoch: m.round},
		Rider: register.Rider{Stamps: appendStamps(m.stamps[claim], m.stamps[progress]), Head: m.head, Delta: m.delta, Have: m.have},
	}
}

// IsAppend reports whether a message is an append, in either form. Tests use it to lose those.
func IsAppend(kind wire.Kind, body []byte) bool {
	f := wire.NewFields(body)
	return f.Next() && f.Tag == tagKind && (kind == wire.Witness && f.Uint() == uint64(addendum) || kind == wire.Register && f.Uint() == uint64(register.Append))
}
