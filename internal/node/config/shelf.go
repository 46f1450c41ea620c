package config

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
)

// The names inside a shelf's folder, beside WriteTokenFile, DataDir, PidFile and LogFile.
const (
	ShelfSettingsFile = "shelf.toml"
	ShelfKeyFile      = "shelf.key"
)

// Shelf is the content of a shelf's folder, apart from its data.
type Shelf struct {
	Archive      string             `toml:"archive"`
	Listen       string             `toml:"listen"`
	StatusListen string             `toml:"status_listen"`
	NodeKey      PublicKey          `toml:"node_key"`
	MirrorKey    PublicKey          `toml:"mirror_key"`
	Key          ed25519.PrivateKey `toml:"-"`
}

const shelfForm = `# Settings of one shelf of a Tidewater archive. They take effect at its next start.

archive = %q

# Where the archive's node, its mirror and its other shelves connect.
listen = %q

# Where to serve /readyz and /metrics, which need no token, and profiles, which need write.token. Empty for nowhere.
status_listen = %q

# The node's public key. The node tells the shelf who else may connect.
node_key = %q

# The mirror's, which is needed only if this shelf is added while the node is down.
mirror_key = %q
`

// IsShelf reports whether dir is a shelf's folder.
func IsShelf(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, ShelfSettingsFile))
	return err == nil
}

// LoadShelf reads and checks the folder of a shelf.
func LoadShelf(dir string) (*Shelf, error) {
	s := &Shelf{}
	err := decode(filepath.Join(dir, ShelfSettingsFile), s, s.check)
	if err == nil {
		s.Key, err = ReadKey(filepath.Join(dir, ShelfKeyFile))
	}
	return s, err
}

func (s *Shelf) check() error {
	return (&Mirror{Archive: s.Archive, Listen: s.Listen, StatusListen: s.StatusListen, NodeKey: s.NodeKey}).check()
}

// CreateShelf makes the folder of a new shelf, with a fresh key and token. It never overwrites one.
func CreateShelf(dir string, s Shelf) (PublicKey, error) {
	if err := CheckKind(dir, ShelfSettingsFile); err != nil {
		return PublicKey{}, err
	}
	if err := s.check(); err != nil {
		return PublicKey{}, err
	}
	key, err := CreateKey(filepath.Join(dir, ShelfKeyFile))
	if err != nil {
		return PublicKey{}, err
	}
	if _, err := createToken(filepath.Join(dir, WriteTokenFile)); err != nil {
		return PublicKey{}, err
	}
	return PublicKey(key), createFile(filepath.Join(dir, ShelfSettingsFile), fmt.Appendf(nil, shelfForm, s.Archive, s.Listen, s.StatusListen, s.NodeKey, s.MirrorKey))
}
