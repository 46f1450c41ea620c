package config

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"

	"github.com/BurntSushi/toml"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
)

// The names inside a mirror's folder, beside DataDir, RosterFile, PidFile and LogFile.
const (
	MirrorSettingsFile = "mirror.toml"
	MirrorKeyFile      = "mirror.key"
)

// HostedDir has the folders of the mirrors that a node runs for other members.
const HostedDir = "hosted"

// PublicKey is a key as people pass it on, in base64. The zero value is none.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string {
	if k == (PublicKey{}) {
		return ""
	}
	return base64.StdEncoding.EncodeToString(k[:])
}

// Key returns nil for none.
func (k PublicKey) Key() ed25519.PublicKey {
	if k == (PublicKey{}) {
		return nil
	}
	return k[:]
}

// UnmarshalText reads what String gave.
func (k *PublicKey) UnmarshalText(text []byte) error {
	key, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(key) != 0 && len(key) != len(k) {
		return fmt.Errorf("%q is not a public key", text)
	}
	copy(k[:], key)
	return nil
}

func (s *Settings) checkMirror() error {
	if (s.Mirror == "") != (s.MirrorKey == PublicKey{}) {
		return errors.New("mirror and mirror_key must be set together")
	}
	if s.Mirror == "" {
		return nil
	}
	return roster.CheckAddr(s.Mirror)
}

// Mirror is the content of a mirror's folder, apart from its data.
type Mirror struct {
	Archive        string             `toml:"archive"`
	Listen         string             `toml:"listen"`
	ClientListen   string             `toml:"client_listen"`
	Public         bool               `toml:"public"`
	BaseURL        string             `toml:"base_url"`
	TrustedProxies []netip.Prefix     `toml:"trusted_proxies"`
	TLSCert        string             `toml:"tls_cert"`
	TLSKey         string             `toml:"tls_key"`
	Places         string             `toml:"places"`
	Thesaurus      string             `toml:"thesaurus"`
	StatusListen   string             `toml:"status_listen"` // release 0.3.0's name for client_listen
	NodeKey        PublicKey          `toml:"node_key"`
	Key            ed25519.PrivateKey `toml:"-"`
	Line
}

const mirrorForm = `# Settings of the mirror of one Tidewater node. They take effect at its next start.

archive = %q

# Where the node connects, and the other members once a steward has admitted this mirror.
listen = %q

# Where to serve the same API as the node, such as "127.0.0.1:7703". It takes the node's tokens, which the node sends.
# Only /readyz needs none, and /metrics from this machine.
%s

# These are as in a node's settings.
%s
%s
%s
# base_url = ""
# tls_cert = ""
# tls_key = ""
# uplink_mbit = 0

# The node's public key. No other may send or copy records.
node_key = %q
`

// IsMirror reports whether dir is a mirror's folder.
func IsMirror(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, MirrorSettingsFile))
	return err == nil
}

// KeyPath returns the file with the key of the node or mirror in dir.
func KeyPath(dir string) string {
	if IsMirror(dir) {
		return filepath.Join(dir, MirrorKeyFile)
	}
	return filepath.Join(dir, KeyFile)
}

// LoadMirror reads and checks the folder of a mirror.
func LoadMirror(dir string) (*Mirror, error) {
	m := &Mirror{Line: Defaults().Line}
	err := decode(filepath.Join(dir, MirrorSettingsFile), m, m.check)
	if err == nil {
		m.Key, err = ReadKey(filepath.Join(dir, MirrorKeyFile))
	}
	return m, err
}

func (m *Mirror) check() error {
	if m.NodeKey == (PublicKey{}) {
		return errors.New("node_key is missing")
	}
	if m.Clients() != "" {
		if err := checkListen("client_listen", m.Clients()); err != nil {
			return err
		}
	}
	return errors.Join(roster.CheckArchive(m.Archive), checkListen("listen", m.Listen), checkTLS(m.TLSCert, m.TLSKey), checkBaseURL(m.BaseURL), m.checkLine())
}

// CreateMirror makes the folder of a new mirror, with a fresh key. It never overwrites one.
func CreateMirror(dir string, m Mirror) (PublicKey, error) {
	if err := CheckKind(dir, MirrorSettingsFile); err != nil {
		return PublicKey{}, err
	}
	if err := m.check(); err != nil {
		return PublicKey{}, err
	}
	key, err := CreateKey(filepath.Join(dir, MirrorKeyFile))
	if err != nil {
		return PublicKey{}, err
	}
	return PublicKey(key), createFile(filepath.Join(dir, MirrorSettingsFile), fmt.Appendf(nil, mirrorForm, m.Archive, m.Listen,
		optional("client_listen", m.ClientListen, ""), optional("public", m.Public, false), optional("places", m.Places, ""), optional("thesaurus", m.Thesaurus, ""), m.NodeKey))
}

// SaveSettings replaces the settings of the node in dir. Comments that were added are lost.
func SaveSettings(dir string, s Settings) error {
	if err := s.Check(); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS(dir), SettingsFile, s.encode())
}

var mirrorSetting = regexp.MustCompile(`(?m)^[ \t]*mirror(_key)?[ \t]*=.*\n?`)

// SetMirror changes the two settings that name the mirror of the node in dir, and keeps the rest of the file.
func SetMirror(dir, addr string, key PublicKey) error {
	old, err := vfs.ReadFile(vfs.OS(dir), SettingsFile)
	if err != nil {
		return err
	}
	at := 0
	if found := mirrorSetting.FindIndex(old); found != nil {
		at = found[0]
	}
	text := slices.Concat(old[:at], fmt.Appendf(nil, "mirror = %q\nmirror_key = %q\n", addr, key), mirrorSetting.ReplaceAll(old[at:], nil))
	want, got := map[string]any{}, map[string]any{}
	err = errors.Join(toml.Unmarshal(old, &want), toml.Unmarshal(text, &got))
	if want["mirror"], want["mirror_key"] = addr, key.String(); err != nil || !reflect.DeepEqual(want, got) {
		return fmt.Errorf("%s has a form that this command cannot edit. Set mirror = %q and mirror_key = %q there, and restart the node", SettingsFile, addr, key)
	}
	return vfs.WriteFile(vfs.OS(dir), SettingsFile, text)
}

// MirrorChanged reports whether the settings of a running node now name another mirror.
func (c *Config) MirrorChanged() bool {
	s, err := LoadSettings(c.Dir)
	return err == nil && (s.Mirror != c.Mirror || s.MirrorKey != c.MirrorKey)
}
