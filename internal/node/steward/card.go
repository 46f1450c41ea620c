package steward

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
	// PartTime asks for that mark in the roster.
	PartTime bool `json:"part_time,omitzero"`
	// Mirror is set only in the card of a mirror, which has its node's name and key.
	Mirror roster.Mirror `json:"mirror,omitzero"`
	// Host is the key of the member that hosts that mirror, if one does.
	Host ed25519.PublicKey `json:"host,omitzero"`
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
	if json.Unmarshal(file, &c) != nil || len(c.Key) != ed25519.PublicKeySize || c.Host != nil && (len(c.Host) != len(c.Key) || len(c.Mirror.Key) != len(c.Key)) {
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
	return roster.Step{Action: roster.Admit, Archive: c.Archive, Key: c.Key, Addr: c.Addr, Used: c.Alliance == "", PartTime: c.PartTime}, nil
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
	if r.Removed(c.Host) {
		return roster.Step{}, errors.New("the member that hosts this mirror was removed, and could search through it. If it has a new key, it runs `tidewater mirror host` again")
	}
	return roster.Step{Action: roster.SetMirror, Archive: c.Archive, Key: c.Mirror.Key, Addr: c.Mirror.Addr}, nil
}

// HostStep returns a step that must come before MirrorAdmission, if r would not otherwise show who hosts the card's mirror.
func (c Card) HostStep(r *roster.Roster) (_ roster.Step, needed bool) {
	if !c.hidesHost() || r.ShowsHost(c.Mirror.Key, c.Host) {
		return roster.Step{}, false
	}
	return roster.Step{Action: roster.SetMirror, Archive: c.Archive, Key: c.Mirror.Key, Addr: roster.HostedAddr(c.Mirror.Key, c.Host)}, true
}

// hidesHost reports whether the card is a hosted mirror's whose address does not name its host.
func (c Card) hidesHost() bool {
	return c.Host != nil && c.Mirror.Addr != roster.HostedAddr(c.Mirror.Key, c.Host)
}

// foundersOf gives each node's card the mirror whose card is for it.
func foundersOf(cards []Card) (founders []roster.Founder, _ error) {
	var mirrors []Card
	for _, c := range cards {
		if err := c.checkFreeFor(""); err != nil {
			return nil, err
		}
		if c.Addr == "" && c.Mirror.Key != nil {
			mirrors = append(mirrors, c)
		} else {
			founders = append(founders, roster.Founder{Archive: c.Archive, Key: c.Key, Addr: c.Addr, Mirror: c.Mirror, PartTime: c.PartTime})
		}
	}
	at := func(key ed25519.PublicKey) int {
		return slices.IndexFunc(founders, func(f roster.Founder) bool { return f.Key.Equal(key) })
	}
	for _, c := range mirrors {
		switch i := at(c.Key); {
		case i < 0:
			return nil, fmt.Errorf("the card of the mirror of %s needs that of its node", c.Archive)
		case founders[i].Mirror.Key != nil:
			return nil, fmt.Errorf("%s can have only one mirror", c.Archive)
		case c.Host != nil && at(c.Host) < 0:
			return nil, fmt.Errorf("the host of the mirror of %s is no founder, and could search through it: leave that card out", c.Archive)
		case c.hidesHost():
			return nil, fmt.Errorf("a charter cannot show who hosts the mirror of %s: leave that card out, and then run `tidewater steward admit-mirror` with it", c.Archive)
		default:
			founders[i].Mirror = c.Mirror
		}
	}
	return founders, nil
}
