package witness

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
)

const (
	// StateFile is the name of the saved state in the data folder.
	StateFile   = "witness"
	stateFormat = 2
)

// state is what a node keeps in its data folder, as owner and as witness.
// It is stored by vfs.SaveCBOR as an array of these fields, with pledges as pledge.Append gives them.
type state struct {
	_ struct{} `cbor:",toarray"`
	// Generation counts saves. The mark repeats it, so that an old copy is noticed.
	Generation uint64
	Lineage    lineage
	// Settled is the version of the newest roster admitting or resetting this node, or changing the stewards, that enough members
	// are known to store. Earlier releases kept only its number.
	Settled uint64

	// Own is committed. Pending follows it, is saved before it is sent, and never changes.
	Own, Pending storedPledge
	// Before holds the witnesses of the pledge before Own.
	Before []wire.NodeID
	// TrustedFrom is the lowest pledge number whose content this disk knows to be
	// true. Of a lower one it knows only the witnesses, and must replace it.
	TrustedFrom uint64

	Wards []*ward
	// Amnesia is set once this disk has been found old, and so may lack wards.
	Amnesia bool

	// Seat is a digest of the alliance and the key to which the pledges and wards belong.
	Seat roster.Digest
	// Writer is the key under which the last era began. It is nil until one begins in this format.
	Writer ed25519.PublicKey
	// Dropped names a mirror that an earlier pledge named, until planners have stopped asking it.
	Dropped pledge.MirrorName
	// Reseated is set if the disk has been in another alliance. Any member that has yet to start may then bring records from there.
	Reseated bool
}

// liveState is the state as a running node has it. Each part of the node that keeps something there says which fields it writes.
type liveState struct {
	state
	dirty bool // the owner's part differs from the file
}

// storedPledge is a pledge, or none.
type storedPledge struct{ p *pledge.Pledge }

func (s storedPledge) MarshalBinary() ([]byte, error) {
	var prefix []byte
	if s.p != nil && s.p.Paired {
		prefix = []byte(pairedPrefix)
	}
	return pledge.Standing{Own: s.p}.Append(prefix), nil
}

// pairedPrefix comes before a pledge that is Paired. No standing begins with it.
const pairedPrefix = "\x02"

func (s *storedPledge) UnmarshalBinary(b []byte) error {
	b, paired := bytes.CutPrefix(b, []byte(pairedPrefix))
	r := wire.NewReader(b)
	if s.p = pledge.ReadStanding(&r).Own; s.p != nil {
		s.p.Paired = paired
	}
	return r.Done()
}

// loadState gives a blank state for a damaged file as for a missing one: the mark
// and the witnesses then show what was lost, and accept-loss is the way on.
func loadState(data vfs.FS) (state, error) {
	s, err := readState(data)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return s, nil
	case errors.Is(err, vfs.ErrCorrupt):
		return state{Amnesia: true}, nil
	case err != nil:
		return s, fmt.Errorf("load pledges: %w", err)
	}
	return s, nil
}

func (s *state) save(data vfs.FS) error { return vfs.SaveCBOR(data, StateFile, stateFormat, s) }
