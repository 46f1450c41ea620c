package steward

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/witness"
)

// CardFile is the name of a node's card in its folder.
const CardFile = "card.json"

// Card is what a node's operator hands to a steward. It holds no secret.
type Card struct {
	Archive string            `json:"archive"`
	Key     ed25519.PublicKey `json:"key"`
	Addr    string            `json:"addr,omitzero"`
	// Unused says that the node had never run when the card was written. That alone proves nothing of a copy of the card.
	Unused bool `json:"unused,omitzero"`
	// Alliance is the one to which an unused node is bound, if any; see witness.Bind. Its members may count the node as empty.
	Alliance roster.AllianceID `json:"alliance,omitzero"`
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

// Bind binds the unused node in dir to an alliance, and then writes its card, which says so.
func (c *Card) Bind(dir string, alliance roster.AllianceID) error {
	if err := witness.Bind(vfs.OS(dir), alliance); err != nil {
		return err
	}
	c.Alliance = alliance
	return c.Write(filepath.Join(dir, CardFile))
}

// NoteUse makes the card in a node's folder stop saying that the node is unused. It must come before the node can get records.
func NoteUse(dir string) error {
	path := filepath.Join(dir, CardFile)
	if c, _ := ReadCard(path); c.Unused { // no steward can use one that cannot be read
		c.Unused, c.Alliance = false, ""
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

// MachineKey returns the key of the machine whose card this is.
func (c Card) MachineKey() ed25519.PublicKey {
	if c.Mirror.Key != nil {
		return c.Mirror.Key
	}
	return c.Key
}

// IsIn reports whether r has admitted the card's machine.
func (c Card) IsIn(r *roster.Roster) bool {
	m, ok := r.ByKey(c.Key)
	return ok && m.Archive == c.Archive && (c.Mirror.Key == nil || c.Mirror.Key.Equal(m.Mirror().Key))
}

// BindIfUnused binds the node of a card that was read from path, if that is in the node's own folder, and the node is unused.
// A card in another user's folder counts as a copy, since that user could not open the binding.
func (c *Card) BindIfUnused(path string, alliance roster.AllianceID) error {
	if uid, known := config.Owner(filepath.Dir(path), config.KeyFile); known && int(uid) != os.Geteuid() {
		return nil
	}
	if c.Unused && c.Alliance == "" && c.isInUnusedFolder(path) {
		return c.Bind(filepath.Dir(path), alliance)
	}
	return nil
}

// Admission returns the step that admits the card's node to r.
func (c Card) Admission(r *roster.Roster) (roster.Step, error) {
	if err := c.checkFreeFor(r.AllianceID()); err != nil {
		return roster.Step{}, err
	}
	return roster.Step{Action: roster.Admit, Archive: c.Archive, Key: c.Key, Addr: c.Addr, Used: c.Alliance == ""}, nil
}

// isInUnusedFolder reports whether path is the card of a folder that holds the node's key, and no data.
func (c Card) isInUnusedFolder(path string) bool {
	dir := filepath.Dir(path)
	key, err := config.ReadKey(filepath.Join(dir, config.KeyFile))
	if err != nil || !c.Key.Equal(key.Public()) || filepath.Base(path) != CardFile {
		return false
	}
	_, err = os.Lstat(filepath.Join(dir, config.DataDir))
	return errors.Is(err, fs.ErrNotExist)
}

// checkFreeFor returns an error if the card's node would refuse to start in an alliance.
func (c Card) checkFreeFor(alliance roster.AllianceID) error {
	if c.Alliance != "" && c.Alliance != alliance {
		return fmt.Errorf("%s was made to join another alliance, %s, and starts in no other: it needs a new node", c.Archive, c.Alliance)
	}
	return nil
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
