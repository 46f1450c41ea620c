package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// Vault is a place with many backups, which share their files:
//
//	files/...             named by their content
//	backups/ARCHIVE@TIME  the contents of one backup, which is written after its files
//	locks/...             of the command that is changing the vault (lock.go)
type Vault struct{ Place }

const (
	backupsDir     = "backups"
	contentsFormat = 1
	timeForm       = "20060102T150405.000Z"
)

// VaultDirs are the folders that only a vault has.
var VaultDirs = []string{backupsDir, locksDir}

// contents lists the files of one backup. It is stored by vfs.SaveCBOR.
type contents struct {
	Label
	// Files gives the name in the pool of each file of the data folder. Shelved has those of the shelved segments.
	Files   map[string]string
	Shelved []string
}

func (c *contents) names() []string {
	return slices.AppendSeq(slices.Clone(c.Shelved), maps.Values(c.Files))
}

// Options says what Add does besides.
type Options struct {
	// Verify has it read the files that are there already, and replace any that is damaged.
	Verify bool
	// Keep, unless it is zero, has it then remove all but so many of the archive's backups, and the files that no other has.
	Keep int
}

// Added describes a backup that has been added to a vault.
type Added struct {
	Label
	Tally
	Name    string
	Removed int // earlier backups
}

// Add is Make for a vault. It copies only the files that the vault lacks. If the result has a Name, the backup is whole even after an error.
func (v Vault) Add(ctx context.Context, from Source, o Options) (added Added, err error) {
	ctx, unlock, err := v.lock(ctx)
	if err != nil {
		return added, err
	}
	defer unlock()
	files, err := openPool(ctx, v, o.Verify)
	if err != nil {
		return added, err
	}
	c, small := contents{Files: map[string]string{}}, vfs.NewMem()
	// A segment is known by its checksums, so one that the vault has need not be read.
	c.Label, c.Shelved, err = from.copyTo(ctx, small, files, store.Copier{Segment: func(name string, digest store.Digest, fill func(io.Writer) error) error {
		stored := ownName(digest)
		c.Files[path.Join(datadir.StoreDir, name)] = stored
		return files.add(ctx, stored, digest.Size, nil, fill)
	}})
	for _, name := range small.Names() {
		content, readErr := vfs.ReadFile(small, name)
		if err = cmp.Or(err, readErr); err != nil {
			return added, err
		}
		sum := sha256.Sum256(content)
		c.Files[name] = fmt.Sprintf("%x", sum)
		err = files.add(ctx, c.Files[name], int64(len(content)), sum[:], writing(content))
	}
	if err == nil {
		err = files.stillHas(ctx, c.names())
	}
	if err == nil {
		added.Name, err = v.save(ctx, c)
	}
	if added.Label, added.Tally = c.Label, files.Tally; err == nil && o.Keep > 0 {
		added.Removed, err = v.prune(ctx, c.Archive, o.Keep)
	}
	return added, err
}

// save returns the name that it has given a backup. That comes after all others, even if a clock has gone back.
func (v Vault) save(ctx context.Context, c contents) (string, error) {
	earlier, err := v.Backups(ctx, c.Archive)
	at, encoded := time.Now(), vfs.NewMem()
	if len(earlier) > 0 {
		if last, _ := time.Parse(timeForm, earlier[len(earlier)-1]); at.Before(last.Add(time.Millisecond)) {
			at = last.Add(time.Millisecond)
		}
	}
	err = cmp.Or(err, vfs.SaveCBOR(encoded, labelFile, contentsFormat, c))
	file, readErr := vfs.ReadFile(encoded, labelFile)
	name := at.UTC().Format(timeForm)
	if err = cmp.Or(err, readErr); err == nil {
		err = v.Put(ctx, contentsPath(c.Archive, name), int64(len(file)), writing(file))
	}
	if err != nil {
		return "", err
	}
	return name, nil
}

func contentsPath(archive, name string) string { return backupsDir + "/" + archive + "@" + name }

// Backups returns the names of an archive's backups, the oldest first.
func (v Vault) Backups(ctx context.Context, archive string) (names []string, _ error) {
	files, err := v.List(ctx, backupsDir)
	for _, file := range slices.Sorted(maps.Keys(files)) {
		name, ours := strings.CutPrefix(file, archive+"@")
		if _, err := time.Parse(timeForm, name); ours && err == nil {
			names = append(names, name)
		}
	}
	return names, err
}

func (v Vault) load(ctx context.Context, file string) (c contents, _ error) {
	var content bytes.Buffer
	encoded := vfs.NewMem()
	if err := v.Get(ctx, file, &content); err != nil {
		return c, err
	}
	err := cmp.Or(vfs.WriteFile(encoded, file, content.Bytes()), vfs.LoadCBOR(encoded, file, contentsFormat, &c))
	return c, err
}

// poolFile matches the names that a backup gives, so that no other file is ever removed.
var poolFile = regexp.MustCompile(`^([0-9a-f]{64}(\.seg)?|[0-9a-f]{32}-\d+\.seg)(\.tmp)?$`)

// prune returns how many backups it has removed. It removes no file unless it can read the contents of all that stay.
func (v Vault) prune(ctx context.Context, archive string, keep int) (removed int, _ error) {
	names, err := v.Backups(ctx, archive)
	for ; removed < len(names)-keep && err == nil; removed++ {
		err = v.Remove(ctx, contentsPath(archive, names[removed]))
	}
	left, leftErr := v.List(ctx, backupsDir)
	files, filesErr := v.List(ctx, poolDir)
	err = cmp.Or(err, leftErr, filesErr)
	for file := range left {
		if err == nil && path.Ext(file) != vfs.DraftSuffix {
			var c contents
			c, err = v.load(ctx, path.Join(backupsDir, file))
			for _, name := range c.names() {
				delete(files, name)
			}
		}
	}
	for name := range files {
		if err == nil && poolFile.MatchString(name) {
			err = v.Remove(ctx, path.Join(poolDir, name))
		}
	}
	return removed, err
}

// Restore is that function for one of a vault's backups, or for its last if name is empty.
func (v Vault) Restore(ctx context.Context, data vfs.FS, archive, name string, shelves Shelves) (Label, error) {
	names, err := v.Backups(ctx, archive)
	switch {
	case err != nil:
		return Label{}, err
	case len(names) == 0:
		return Label{}, fmt.Errorf("it has no finished backup of %s", archive)
	case name != "" && !slices.Contains(names, name):
		return Label{}, fmt.Errorf("it has no backup %q of %s, but only %s", name, archive, strings.Join(names, ", "))
	}
	c, err := v.load(ctx, contentsPath(archive, cmp.Or(name, names[len(names)-1])))
	if err = cmp.Or(err, c.isOf(archive)); err != nil {
		return c.Label, err
	}
	for _, file := range slices.Sorted(maps.Keys(c.Files)) {
		if err := v.fetch(ctx, data, file, c.Files[file]); err != nil {
			return c.Label, err
		}
	}
	if err := datadir.CheckDataFormats(data); err != nil {
		return c.Label, err
	}
	if _, err := store.Verify(vfs.Sub(data, datadir.StoreDir)); err != nil {
		return c.Label, err
	}
	return c.Label, shelves.restore(ctx, data, v)
}

// fetch copies a file of the pool into a data folder, and checks that it is the one that its name stands for.
func (v Vault) fetch(ctx context.Context, data vfs.FS, file, stored string) error {
	if !poolFile.MatchString(stored) || !slices.Contains([]string{".", datadir.StoreDir}, path.Dir(file)) || path.Base(file) == ".." {
		return fmt.Errorf("the backup names the file %q as %q: %w", file, stored, vfs.ErrCorrupt)
	}
	sum := sha256.New()
	err := Folder{data}.Put(ctx, file, 0, func(w io.Writer) error { return v.Get(ctx, path.Join(poolDir, stored), io.MultiWriter(w, sum)) })
	if err != nil {
		return err
	}
	found := fmt.Sprintf("%x", sum.Sum(nil))
	if path.Ext(stored) != "" {
		mapping, err := data.Map(file)
		if err != nil {
			return err
		}
		defer mapping.Close()
		found = ownName(store.DigestOf(file, mapping.Bytes()))
	}
	if found != stored {
		return fmt.Errorf("%s has other content than its name says: %w", path.Join(poolDir, stored), vfs.ErrCorrupt)
	}
	return nil
}

// ownName returns the name in the pool of a segment that is not shelved.
func ownName(d store.Digest) string { return fmt.Sprintf("%x-%d.seg", d.Hash, d.Size) }
