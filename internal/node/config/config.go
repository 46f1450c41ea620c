// Package config reads and writes a node's folder, apart from its data:
//
//	tidewater.toml  settings
//	node.key        the private key that is the node's identity
//	roster.pem      the alliance's roster, as of the node's admission or later
//	write.token     the bearer token for writes
//	reader.tokens   optional: bearer tokens for searches, one a line
//	lock, pid       the process that has the folder
package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"tidewater/internal/base/memory"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/dial"
)

// The names inside a node's folder.
const (
	SettingsFile     = "tidewater.toml"
	KeyFile          = "node.key"
	RosterFile       = roster.FileName
	WriteTokenFile   = "write.token"
	ReaderTokensFile = "reader.tokens"
	DataDir          = "data"
	SavedDir         = "saved" // what followed sources have deleted or replaced
	PidFile          = "pid"
	LogFile          = "log"
)

// Config is all that a node needs to start. Its paths are ready to open.
type Config struct {
	Settings
	Dir string
	// OfMirror says that this has only what a mirror's API needs.
	OfMirror bool
	// Memory is set by whoever runs the node.
	Memory memory.Limits
	Key    ed25519.PrivateKey
	// Roster is the content of the roster file: the seed for roster.OpenChain.
	Roster []byte
	// Credentials are those read at the start. Current has any later ones.
	Credentials
	reloaded      atomic.Pointer[Credentials]
	tokensUnsaved atomic.Bool // see TakeTokens
	// Exposed lists the secret files that other users of the machine can read.
	Exposed []string
}

// Load reads and checks the folder of a node.
func Load(dir string) (*Config, error) {
	settings, err := LoadSettings(dir)
	if err != nil {
		return nil, err
	}
	c := &Config{Settings: settings, Dir: dir}
	if c.Key, err = ReadKey(filepath.Join(dir, KeyFile)); err != nil {
		return nil, err
	}
	if c.Credentials, err = c.readCredentials(); err != nil {
		return nil, err
	}
	c.Roster, err = os.ReadFile(filepath.Join(dir, RosterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s belongs to no alliance yet: have a steward admit it, then copy their roster file to %s",
			c.Archive, filepath.Join(dir, RosterFile))
	}
	if err != nil {
		return nil, err
	}
	for _, name := range []string{KeyFile, WriteTokenFile, ReaderTokensFile} {
		path := filepath.Join(dir, name)
		if info, err := os.Stat(path); err == nil && info.Mode()&0o077 != 0 {
			c.Exposed = append(c.Exposed, path)
		}
	}
	return c, nil
}

// opening returns a setting that lets other machines reach the API, or "".
func (s *Settings) opening() string {
	switch {
	case !dial.IsLoopback(s.Listen):
		return fmt.Sprintf("listen = %q", s.Listen)
	case s.BaseURL != "":
		return fmt.Sprintf("base_url = %q", s.BaseURL)
	}
	return ""
}

// Create makes the folder of a new node, with a fresh key and write token. It
// never overwrites one. The node still needs a roster file.
func Create(dir string, s Settings) (key ed25519.PublicKey, writeToken string, err error) {
	if err := s.Check(); err != nil {
		return nil, "", err
	}
	if key, err = CreateKey(filepath.Join(dir, KeyFile)); err != nil {
		return nil, "", err
	}
	if writeToken, err = createToken(filepath.Join(dir, WriteTokenFile)); err != nil {
		return nil, "", err
	}
	return key, writeToken, createFile(filepath.Join(dir, SettingsFile), s.encode())
}
