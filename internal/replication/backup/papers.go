package backup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/vfs"
)

const (
	papersFile   = "papers"
	papersFormat = 1
)

// Papers is what a backup holds of a node's folder, apart from its data. It is stored by vfs.SaveCBOR as a map of these fields.
type Papers struct {
	// Roster is a roster file, or empty for a node that had none.
	Roster []byte
	// Sealed has the other files. Settings can hold the passwords of sources, so only the node's key opens it. It is empty in the backup of a mirror.
	Sealed []byte
}

// ErrOtherKey reports papers that another node has sealed.
var ErrOtherKey = errors.New("its settings were saved under another node.key")

func sealerOf(key ed25519.PrivateKey) (cipher.AEAD, error) {
	secret, err := hkdf.Key(sha256.New, key.Seed(), nil, "tidewater backup papers", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Seal puts files in the papers, by their paths from the node's folder.
func (p *Papers) Seal(key ed25519.PrivateKey, files map[string][]byte) error {
	sealer, err := sealerOf(key)
	if err != nil {
		return err
	}
	plain, err := cbor.Marshal(files)
	p.Sealed = sealer.Seal(nil, nil, plain, nil) //nolint:gosec // the sealer draws its own nonce
	return err
}

// Open returns the files that Seal was given, if there were any.
func (p *Papers) Open(key ed25519.PrivateKey) (files map[string][]byte, _ error) {
	sealer, err := sealerOf(key)
	if err != nil || len(p.Sealed) == 0 {
		return nil, err
	}
	plain, err := sealer.Open(nil, nil, p.Sealed, nil)
	if err != nil { // damage would have failed the file's checksum
		return nil, ErrOtherKey
	}
	err = cbor.Unmarshal(plain, &files)
	for name := range files {
		if !filepath.IsLocal(name) {
			return nil, fmt.Errorf("the backup names the file %q: %w", name, vfs.ErrCorrupt)
		}
	}
	return files, err
}

// Describe returns the label and the papers of a backup that Make wrote. One of 0.6.0 or earlier has empty papers.
func Describe(src vfs.FS) (label Label, p Papers, err error) {
	if label, err = loadLabel(src); err == nil && label.HasPapers {
		err = vfs.LoadCBOR(src, papersFile, papersFormat, &p)
	}
	return label, p, err
}

// Describe is that function for one of a vault's backups.
func (v Vault) Describe(ctx context.Context, archive, name string) (_ Label, p Papers, _ error) {
	c, err := v.named(ctx, archive, name)
	if err != nil || !c.HasPapers {
		return c.Label, p, err
	}
	small := vfs.NewMem()
	if err = v.fetch(ctx, small, papersFile, c.Files[papersFile]); err == nil {
		err = vfs.LoadCBOR(small, papersFile, papersFormat, &p)
	}
	return c.Label, p, err
}

// ArchiveOf returns the archive whose node has a key, by the vault's backups.
func (v Vault) ArchiveOf(ctx context.Context, key ed25519.PublicKey) (string, error) {
	files, err := v.List(ctx, backupsDir)
	if err != nil {
		return "", err
	}
	for _, file := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		archive, name, _ := strings.Cut(file, "@")
		if p, err := v.progressOf(ctx, archive, name); err != nil {
			return "", err
		} else if key.Equal(p.Writer) {
			return archive, nil
		}
	}
	return "", errors.New("it has no backup that was made under this folder's node.key")
}
