package core

import (
	"tidewater/internal/membership/witness"
	"tidewater/internal/search/ask"
	"tidewater/internal/transport/wire"
)

// IsRequest reports whether a message is one of the frequent ones that a single reply soon answers.
func IsRequest(kind wire.Kind, body []byte) bool {
	return kind == wire.Ask && ask.HasReply(body) || kind == wire.Witness && witness.IsAddendum(body)
}
