// Package steward signs changes to an alliance's membership, and hands them to
// the network. A steward's folder holds a key and a roster file. Signing needs
// no network and submitting needs no key, so the key can stay offline while the
// roster file travels.
package steward

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
)

// KeyFile is the name of the key in a steward's folder, beside config.RosterFile.
const KeyFile = "steward.key"

// Init makes a steward's folder with a new key.
func Init(dir string) (ed25519.PublicKey, error) {
	return config.CreateKey(filepath.Join(dir, KeyFile))
}

func readKey(dir string) (ed25519.PrivateKey, error) {
	key, err := config.ReadKey(filepath.Join(dir, KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no %s: `tidewater steward init` makes one", dir, KeyFile)
	}
	return key, err
}

// Book is the roster file in a steward's folder.
type Book struct {
	Roster *roster.Roster

	dir string
	// settled: the newest roster has spread far enough for another to follow.
	// The file says so in a line after the entries, so that the news travels with it.
	settled bool
}

func settledLine(r *roster.Roster) []byte { return fmt.Appendf(nil, "Roster %d is settled.", r.Number) }

// Found signs the charter of a new alliance. The folder's key is its first steward.
func Found(dir, name string, otherStewards []ed25519.PublicKey, founders []Card) (*Book, error) {
	key, err := readKey(dir)
	if err != nil {
		return nil, err
	}
	b := &Book{dir: dir, settled: true}
	if _, err := os.Stat(b.Path()); err == nil {
		return nil, fmt.Errorf("%s already holds an alliance: use another folder for a new one", dir)
	}
	charter := roster.Charter{Name: name, Stewards: append([]ed25519.PublicKey{ed25519.PublicKey(key[ed25519.SeedSize:])}, otherStewards...)}
	if charter.Founders, err = foundersOf(founders); err != nil {
		return nil, err
	}
	entry, err := charter.Sign(key)
	if err != nil {
		return nil, err
	}
	if b.Roster, err = roster.ParseFile(roster.EncodeFile(entry)); err != nil {
		return nil, err
	}
	return b, b.save()
}

// Open reads the roster file in dir.
func Open(dir string) (*Book, error) {
	b := &Book{dir: dir}
	file, err := os.ReadFile(b.Path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no %s: copy the alliance's there, or start one with `tidewater steward found`", dir, config.RosterFile)
	}
	if err != nil {
		return nil, err
	}
	if b.Roster, err = roster.ParseFile(file); err != nil {
		return nil, fmt.Errorf("%s: %w", b.Path(), err)
	}
	b.settled = b.Roster.Number == 1 || bytes.Contains(file, settledLine(b.Roster))
	return b, nil
}

// Path returns the path of the roster file.
func (b *Book) Path() string { return filepath.Join(b.dir, config.RosterFile) }

// File returns the content of the roster file.
func (b *Book) File() []byte {
	file := b.Roster.File()
	if b.settled {
		file = append(append(file, settledLine(b.Roster)...), '\n')
	}
	return file
}

func (b *Book) save() error { return vfs.WriteFile(vfs.OS(b.dir), config.RosterFile, b.File()) }

// Sign adds a step. It is on disk before anyone can see it, so that this folder
// never signs two steps under one number.
func (b *Book) Sign(step roster.Step) error {
	if !b.settled && step.Action.Waits() {
		return fmt.Errorf("roster %d %w: run `tidewater steward submit` first", b.Roster.Number, roster.ErrUnsettled)
	}
	key, err := readKey(b.dir)
	if err != nil {
		return err
	}
	entry, err := step.Sign(key, b.Roster)
	if err != nil {
		return err
	}
	if b.Roster, err = roster.ParseFile(append(b.Roster.File(), roster.EncodeFile(entry)...)); err != nil {
		return err
	}
	b.settled = false
	return b.save()
}

// Key returns the public half of the folder's key.
func (b *Book) Key() (ed25519.PublicKey, error) {
	key, err := readKey(b.dir)
	if err != nil {
		return nil, err
	}
	return ed25519.PublicKey(key[ed25519.SeedSize:]), nil
}

// CheckSteward returns an error unless the folder's key may sign the next step.
func (b *Book) CheckSteward() error {
	key, err := b.Key()
	if err == nil && !b.Roster.IsSteward(key) {
		return fmt.Errorf("the key in %s is no steward's of this alliance", b.dir)
	}
	return err
}
