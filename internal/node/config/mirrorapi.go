package config

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
)

// Clients returns where the mirror serves the API, or "".
func (m *Mirror) Clients() string { return cmp.Or(m.ClientListen, m.StatusListen) }

// ForClients returns what the API of the mirror in dir needs. Its tokens are those that the node last shared.
func (m *Mirror) ForClients(dir string) (_ *Config, err error) {
	c := &Config{Dir: dir, Key: m.Key, OfMirror: true, Settings: Settings{
		Archive: m.Archive, Listen: m.Clients(), Public: m.Public, BaseURL: m.BaseURL, TLSCert: m.TLSCert, TLSKey: m.TLSKey, Places: m.Places,
		Thesaurus: m.Thesaurus, TrustedProxies: m.TrustedProxies,
	}}
	c.resolvePaths(dir)
	c.Credentials, err = c.readCredentials()
	return c, err
}

// Tokens is what a node shares with its mirror, so that the same clients may use either.
type Tokens struct {
	Write   string
	Readers []string // as in Credentials
	// Sources names those that the node follows.
	Sources []string `cbor:",omitempty"`
}

// Tokens returns the current ones.
func (c *Config) Tokens() Tokens {
	return Tokens{Write: c.Current().WriteToken, Readers: c.Current().ReaderTokens, Sources: c.sourceNames()}
}

// LacksTokens reports whether this is a mirror that its node has never sent any.
func (c *Config) LacksTokens() bool { return c.OfMirror && c.Current().WriteToken == "" }

// Equal reports whether the same clients are let in.
func (t Tokens) Equal(o Tokens) bool {
	return t.Write == o.Write && slices.Equal(t.Readers, o.Readers) && (t.Readers == nil) == (o.Readers == nil)
}

// withTokens returns a mirror's credentials with its node's tokens.
func (c *Config) withTokens(t Tokens) *Credentials {
	next := *c.Current()
	next.WriteToken, next.ReaderTokens = t.Write, t.Readers
	c.closeMirror(&next)
	return &next
}

// TakeTokens puts a node's tokens into effect at its mirror, even if they cannot be stored.
// It stores them first, so that no crash brings back a token that has been refused.
func (c *Config) TakeTokens(t Tokens) error {
	if next := c.withTokens(t); c.Tokens().Equal(Tokens{Write: next.WriteToken, Readers: next.ReaderTokens}) && !c.tokensUnsaved.Load() {
		return nil
	}
	home := vfs.OS(c.Dir)
	var err error
	if t.Readers != nil {
		err = vfs.WriteFile(home, ReaderTokensFile, []byte(strings.Join(append(t.Readers, ""), "\n")))
	} else if err = os.Remove(filepath.Join(c.Dir, ReaderTokensFile)); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		err = vfs.WriteFile(home, WriteTokenFile, []byte(t.Write+"\n"))
	}
	c.reloaded.Store(c.withTokens(t))
	c.tokensUnsaved.Store(err != nil)
	return err
}

// closeMirror has a mirror ask readers for a token if other machines can reach it, or it has not heard who may read.
func (c *Config) closeMirror(read *Credentials) {
	if read.ReaderTokens == nil && (c.opening() != "" || read.WriteToken == "") {
		read.ReaderTokens = []string{}
	}
}
