package sender

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
)

const stateFormat = 1

// state is how far a node has come with one receiving archive. It is JSON, in the envelope of vfs.Save.
type state struct {
	// Cursor is the place in the node's own changes that follows Batch.
	Cursor string
	// Batch is the last that was made. It is saved before the receiver hears of it, and follows After.
	Batch, After sources.Batch
	// Unsent is those of its changes that have not been acknowledged. It holds no record, so that none outlives its delete here.
	Unsent []change
}

type change struct {
	ID   string
	ETag string `json:",omitzero"` // empty for a delete

	feature json.RawMessage // if it is at hand
}

func stateName(receiver string) string { return "forwarded-to-" + receiver }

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
