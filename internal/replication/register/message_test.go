package register

import (
	"errors"
	"testing"

	"tidewater/internal/base/wire"
)

func TestALaterReleasesMessageNeedNotHaveWhatThisOneRequires(t *testing.T) {
	for _, kind := range []Kind{0, Append, Promise} {
		lacking := wire.AppendUint(nil, tagKind, kind)
		if _, err := Decode(lacking); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("kind %d alone: %v", kind, err)
		}
		if _, err := Decode(wire.AppendUint(lacking, 902*wire.Field|wire.Required, 1)); !errors.Is(err, wire.ErrUnsupported) {
			t.Errorf("kind %d with an unknown required field: %v", kind, err)
		}
	}
}
