package steward

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/vfs"
)

// CardFile is the name of a node's card in its folder.
const CardFile = "card.json"

// Card is what a node's operator hands to a steward. It holds no secret.
type Card struct {
	Archive string            `json:"archive"`
	Key     ed25519.PublicKey `json:"key"`
	Addr    string            `json:"addr,omitzero"`
	// New says that the node has never run, and has no data. A card of an earlier release does not say.
	New bool `json:"new,omitzero"`
	// Mirror is set only in the card of a mirror, which has its node's name and key.
	Mirror roster.Mirror `json:"mirror,omitzero"`
}

// Write stores the card at path, durably.
func (c Card) Write(path string) error {
	file, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path+vfs.DraftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(append(file, '\n'))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), path), vfs.OS(filepath.Dir(path)).SyncDir("."))
}

// NoteUse makes the card in a node's folder stop saying that the node is new. It must come before the node can get records,
// since members count a new one as empty until it starts among them.
func NoteUse(dir string) error {
	path := filepath.Join(dir, CardFile)
	if c, _ := ReadCard(path); c.New { // no steward can use one that cannot be read
		c.New = false
		return c.Write(path)
	}
	return nil
}

// ReadCard reads what Write stored.
func ReadCard(path string) (Card, error) {
	var c Card
	file, err := os.ReadFile(path)
	if err != nil {
		return c, err
	}
	if json.Unmarshal(file, &c) != nil || len(c.Key) != ed25519.PublicKeySize {
		return c, fmt.Errorf("%s is not a node's %s, as `tidewater node init` writes it", path, CardFile)
	}
	return c, nil
}

// Admission returns the step that admits the card's node.
func (c Card) Admission() roster.Step {
	return roster.Step{Action: roster.Admit, Archive: c.Archive, Key: c.Key, Addr: c.Addr, Used: !c.New}
}

// MirrorAdmission returns the step that admits the card's mirror, whose node must be in r.
func (c Card) MirrorAdmission(r *roster.Roster) (roster.Step, error) {
	if c.Mirror.Key == nil {
		return roster.Step{}, fmt.Errorf("this is a node's card, and a mirror's is the %s that `tidewater mirror init` writes", CardFile)
	}
	if m, ok := r.ByKey(c.Key); !ok || m.Archive != c.Archive {
		return roster.Step{}, fmt.Errorf("the node that this mirror was made for is not the member %s", c.Archive)
	}
	return roster.Step{Action: roster.SetMirror, Archive: c.Archive, Key: c.Mirror.Key, Addr: c.Mirror.Addr}, nil
}
