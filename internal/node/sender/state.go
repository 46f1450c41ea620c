package sender

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
)

const stateFormat = 1

// state is how far a node has come with one receiving archive. It is JSON, in the envelope of vfs.Save.
type state struct {
	// Cursor is the place in the node's own changes that follows Batch.
	Cursor string
	// Batch is the last that was made. It is saved before the receiver hears of it, and follows After until it is known to have begun.
	// From then on the two are equal.
	Batch, After sources.Batch
	// Unsent is those of its changes that have not been acknowledged. It holds no record, so that none outlives its delete here.
	Unsent []change
	// Refused is the changes of earlier batches that the receiver has not taken, oldest refusal first.
	Refused []change `json:",omitempty"`
	// Leaving is the deletes of records that the receiver hides. They wait for all writes, any of which may be such a record under a new id.
	Leaving []change `json:",omitempty"`
	// Queued is what the receiver has taken, and not yet acknowledged.
	Queued queued `json:",omitzero"`
	// Sources is those that the folder has forwarded as: one for each key that it has had.
	Sources []string `json:",omitempty"`
	// Reached is the receiver's position when it last acknowledged changes.
	Reached sources.Position `json:",omitzero"`
	// Jumps has, in a place of FromNow, one for each receiver that was known when it was taken. Cursor is for any other.
	Jumps map[string]jump `json:",omitempty"`
	// Superseded marks a place of FromNow that has had no link, once a place has been chosen with another token.
	// It still serves its own token, but the node keeps no changes for its sake.
	Superseded bool `json:",omitzero"`
}

type change struct {
	ID   string
	ETag string `json:",omitzero"` // empty for a delete
	// Unasked marks a delete that may have to wait in Leaving.
	Unasked bool `json:",omitzero"`

	feature json.RawMessage // if it is at hand
}

func (c change) isWrite() bool { return c.ETag != "" }

// withBatch returns the state in which some changes are the next batch. They take the place of any refused or leaving ones of their ids.
func (s state) withBatch(changes []change) state {
	if s.Unsent = changes; len(changes) == 0 {
		return s
	}
	s.After, s.Batch = s.Batch, sources.Batch{Number: s.Batch.Number + 1, Name: rand.Uint64()} //nolint:gosec // not a secret
	return s.withoutRefused(changes)
}

func (s state) withoutRefused(changes []change) state {
	ids := map[string]bool{}
	for _, c := range changes {
		ids[c.ID] = true
	}
	isAmong := func(c change) bool { return ids[c.ID] }
	s.Refused, s.Leaving = slices.DeleteFunc(slices.Clone(s.Refused), isAmong), slices.DeleteFunc(slices.Clone(s.Leaving), isAmong)
	return s
}

const statePrefix = "forwarded-to-"

func stateName(receiver string) string { return statePrefix + receiver }

func loadState(dir vfs.FS, receiver string) (s state, _ error) {
	body, err := vfs.Load(dir, stateName(receiver), stateFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return state{Cursor: schema.FromStart}, nil
	}
	if err == nil {
		err = json.Unmarshal(body, &s)
	}
	if err != nil {
		return s, lost("the note of what was forwarded cannot be read: %v", err)
	}
	return s, nil
}

func (s state) save(dir vfs.FS, receiver string) error {
	body, _ := json.Marshal(s) // plain data always encodes
	if err := vfs.Save(dir, stateName(receiver), stateFormat, body); err != nil {
		return fmt.Errorf("noting what was forwarded: %w", err)
	}
	return nil
}
