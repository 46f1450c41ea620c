package manifest

import (
	"crypto/ed25519"
	"fmt"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest/released"
)

// This file joins package released to the rest, and goes with it.

func openReleased(signed []byte) (e envelope, err error) {
	end := max(len(signed)-ed25519.SignatureSize, 0)
	e.form, e.covered, e.fields, e.signature = releasedForm, signed[:end], signed[:end], signed[end:]
	f := wire.NewFields(e.fields)
	for f.Next() {
		switch f.Tag {
		case released.TagOwner:
			e.owner = wire.NodeID(f.Bounded(math.MaxInt32))
		case released.TagVersion:
			e.version = Version(f.Bounded(maxVersion))
		}
	}
	if end == 0 {
		f.Fail()
	}
	return e, f.Err()
}

// readReleasedField reads a field that the other forms do not have.
func (h *Head) readReleasedField(f *wire.Fields) {
	switch f.Tag {
	case released.TagOwner, released.TagVersion:
	case released.TagParts:
		var err error
		if h.listed, err = released.ReadParts(f.Blob()); err != nil || len(h.listed) > maxParts {
			f.Fail()
		}
	default:
		f.Unknown()
	}
}

// applyReleased is applyDelta for a head of the released form.
func applyReleased(h *Head, prev *Manifest, delta []byte) ([]part, error) {
	var ends [maxParts][]byte
	if err := released.ReadEnds(ends[:], h.listed, delta); err != nil {
		return nil, err
	}
	follows := prev.Addendum == 0 && (h.Addendum > 0 && prev.Version == h.Version || h.Addendum == 0 && prev.Version+1 == h.Version)
	parts := make([]part, len(h.listed))
	for i, listed := range h.listed {
		p, kept := prev.held(listed.Tag), listed.Size-len(ends[i])
		if p.digest != listed.Digest || len(p.bytes) != listed.Size {
			if kept > len(p.bytes) {
				return nil, ErrMissing
			}
			p = p.extend(kept, ends[i])
		}
		switch parts[i] = p; {
		case p.digest == listed.Digest:
		case kept == 0 || follows && len(ends[i]) >= listed.Added:
			return nil, fmt.Errorf("part %d: %w", listed.Tag/wire.Field, ErrForged)
		default:
			return nil, ErrMissing
		}
	}
	return parts, nil
}
