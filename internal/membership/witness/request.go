package witness

import "tidewater/internal/transport/wire"

// IsAddendum reports whether one of this package's messages is an addendum. Tests use it to lose those.
func IsAddendum(body []byte) bool {
	f := wire.NewFields(body)
	return f.Next() && f.Tag == tagKind && f.Uint() == uint64(addendum)
}
