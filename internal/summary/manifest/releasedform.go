package manifest

import (
	"crypto/ed25519"
	"fmt"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest/released"
)

// This file joins package released to the rest, and goes with it.

// ReleasedCanCheck reports whether a member of release 0.3.0 would accept the head. If not, it must not be sent to one.
func (h *Head) ReleasedCanCheck() bool { return h.form == releasedForm }

// Announces reports whether the head's owner can do without the released form.
func (h *Head) Announces() bool { return h.form != releasedForm || h.announces }

// SetStage tells the publisher which form to sign. A step back is urgent, since some member takes this one for silent.
func (p *Publisher) SetStage(stage released.Stage) {
	p.change(func() urgency {
		if p.stage == stage {
			return current
		}
		p.stage = stage
		switch last, next := p.release.Manifest, p.newHeadLocked(0); {
		case last == nil || last.ReleasedCanCheck() == next.ReleasedCanCheck() && last.Announces() == next.Announces():
			return current
		case !last.ReleasedCanCheck():
			return urgent
		}
		return tidied
	})
}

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
	case released.TagAnnounces:
		h.announces = f.Flag()
	case released.TagParts:
		var err error
		if h.listed, err = released.ReadParts(f.Blob()); err != nil || len(h.listed) > maxParts {
			f.Fail()
		}
	default:
		f.Unknown()
	}
}

// appendReleasedFields lists m's parts in its head, and appends the fields that the other forms do not have.
func (m *Manifest) appendReleasedFields(b []byte, prev *Manifest) []byte {
	for _, p := range m.parts {
		m.listed = append(m.listed, released.Part{Digest: p.digest, Tag: p.tag, Size: len(p.bytes), Added: len(p.bytes) - sharedLen(p.bytes, prev.part(p.tag))})
	}
	b = wire.AppendUint(b, released.TagOwner, m.Owner)
	b = wire.AppendUint(b, released.TagVersion, m.Version)
	b = wire.AppendFlag(b, released.TagAnnounces, m.announces)
	return wire.AppendNested(b, released.TagParts, func(b []byte) []byte { return released.AppendParts(b, m.listed) })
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
