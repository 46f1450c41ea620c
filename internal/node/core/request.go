package core

import (
	"tidewater/internal/membership/witness"
	"tidewater/internal/transport/wire"
)

// IsRequest reports whether a message is one of the frequent ones that a single reply soon answers.
func IsRequest(kind wire.Kind, body []byte) bool {
	return kind == wire.Ask || kind == wire.Witness && witness.IsAddendum(body)
}
