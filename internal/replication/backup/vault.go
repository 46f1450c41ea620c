package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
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
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// Vault is a place with many backups, which share their files:
//
//	files/...             named by their content
//	backups/ARCHIVE@TIME  the contents of one backup, which is written after its files
//	locks/...             of the command that is changing the vault (lock.go)
//	spent/...             names of files that must not be used again (spent.go)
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
	// Stale is as in Word. InStep says that the machine was running, and was heard to have every write.
	Stale, InStep bool
	// Epoch is as in entry.Mark, or zero if the log has no open register.
	Epoch uint64
}

func (c *contents) names() []string {
	return slices.AppendSeq(slices.Clone(c.Shelved), maps.Values(c.Files))
}

// Options says what Add does besides.
type Options struct {
	// Verify has it then read all the archive's other backups.
	Verify bool
	// Keep, unless it is zero, has it then remove all but so many of the archive's backups, and the files that no other has.
	// If the disk is full, it does that first too.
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
	ctx, held, err := v.lock(ctx)
	if err != nil {
		return added, err
	}
	defer held.release()
	v.Place = held
	if added, err = v.add(ctx, held, from, o); added.Name != "" || o.Keep == 0 || !vfs.NoRoom(err) {
		return added, err
	}
	removed, roomErr := v.makeRoom(ctx, held, from, o.Keep)
	if roomErr != nil {
		return added, errors.Join(err, roomErr)
	}
	if added, err = v.add(ctx, held, from, o); added.Name == "" && removed > 0 {
		err = fmt.Errorf("even with the %d oldest backups removed, as --keep allows: %w", removed, err)
	}
	added.Removed += removed
	return added, err
}

// add is one attempt of Add, which has the lock.
func (v Vault) add(ctx context.Context, held locked, from Source, o Options) (added Added, _ error) {
	files, err := openPool(ctx, v)
	if err != nil {
		return added, err
	}
	mark, _ := store.LastMark(vfs.Sub(from.Data, datadir.StoreDir)) // the copy says what is wrong
	c, small := contents{Files: map[string]string{}, Stale: from.Word.Stale, InStep: from.Word.Given && !from.Word.Stale}, vfs.NewMem()
	if open, _ := register.Inspect(mark); open {
		c.Epoch = mark.Epoch
	}
	// A segment is known by its checksums, so the node's disk need not give one that the vault has.
	c.Label, c.Shelved, err = from.copyTo(ctx, small, files, store.Copier{Segment: func(name string, digest store.Digest, fill func(io.Writer) error) error {
		stored := files.storedAs(ownName(digest))
		c.Files[path.Join(datadir.StoreDir, name)] = stored
		return files.add(ctx, stored, digest.Size, fill)
	}})
	for _, name := range small.Names() {
		content, readErr := vfs.ReadFile(small, name)
		if err = cmp.Or(err, readErr); err != nil {
			return added, err
		}
		sum := sha256.Sum256(content)
		c.Files[name] = files.storedAs(fmt.Sprintf("%x", sum))
		err = files.add(ctx, c.Files[name], int64(len(content)), writing(content))
	}
	if err == nil {
		err = cmp.Or(held.check(ctx), files.stillHas(ctx, c.names()))
	}
	if err != nil {
		return added, err
	}
	descent, err := witness.DescentOf(small, c.Seq)
	if err != nil {
		return added, err
	}
	name, err := v.save(ctx, c)
	if err != nil {
		return added, err
	}
	if err := held.check(ctx); err != nil { // whoever took the lock may be removing the files
		return added, errors.Join(err, held.Place.Remove(context.WithoutCancel(ctx), contentsPath(c.Archive, name)))
	}
	if added = (Added{Label: c.Label, Tally: files.Tally, Name: name}); o.Keep > 0 {
		if added.Removed, err = v.prune(ctx, held, c.Archive, descent.Writer, name, o.Keep); err != nil {
			err = fmt.Errorf("not all that --keep lets go is removed: %w", err)
		}
	}
	if o.Verify {
		err = errors.Join(err, v.verify(ctx, c))
	}
	return added, err
}

// verify reads every backup of an archive, but for the files of one that is known to be sound. Its error names each that is broken.
func (v Vault) verify(ctx context.Context, sound contents) error {
	read := map[string]error{}
	for _, file := range sound.names() {
		read[file] = nil
	}
	names, failure := v.Backups(ctx, sound.Archive)
	for _, name := range names {
		c, err := v.load(ctx, contentsPath(sound.Archive, name))
		for _, file := range c.names() {
			if _, known := read[file]; !known {
				read[file] = readPooled(ctx, v, file, io.Discard)
			}
			if !isDamage(err) {
				err = cmp.Or(read[file], err)
			}
		}
		if isDamage(err) {
			failure = errors.Join(failure, fmt.Errorf("the backup %s cannot be restored: %w", name, err))
		} else if err != nil {
			failure = errors.Join(failure, fmt.Errorf("the backup %s could not be checked, and may be sound: %w", name, err))
		}
	}
	return failure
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
var poolFile = regexp.MustCompile(`^([0-9a-f]{64}(\.seg)?|[0-9a-f]{32}-\d+\.seg)(\.\d+)?(\.tmp)?$`)

// prune returns how many backups it has removed. It spares the one just made, and removes no file unless it can read the contents of all that stay.
func (v Vault) prune(ctx context.Context, held locked, archive string, key ed25519.PublicKey, made string, keep int) (removed int, _ error) {
	left, err := listWith(ctx, v, contentsPath(archive, made))
	if err != nil {
		return 0, err
	}
	names, err := v.byProgress(ctx, archive, key)
	names = slices.DeleteFunc(names[:max(len(names)-keep, 0)], func(name string) bool { return name == made })
	for ; removed < len(names) && err == nil; removed++ {
		err = v.Remove(ctx, contentsPath(archive, names[removed]))
		delete(left, path.Base(contentsPath(archive, names[removed])))
	}
	again, leftErr := listWith(ctx, v, contentsPath(archive, made))
	maps.Copy(left, again) // either may have been cut short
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
	if err != nil {
		return removed, err
	}
	return removed, held.removePooled(ctx, slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !poolFile.MatchString(name) }))
}

// Latest returns the name of the backup with the latest write of the archive whose node has a key.
func (v Vault) Latest(ctx context.Context, archive string, key ed25519.PublicKey) (string, error) {
	names, err := v.byProgress(ctx, archive, key)
	if err != nil {
		return "", err
	} else if len(names) > 0 {
		return names[len(names)-1], nil
	}
	if names, err = v.Backups(ctx, archive); len(names) == 0 {
		return "", cmp.Or(err, noBackup(archive))
	}
	return "", fmt.Errorf("its backups of %s were made under another key, and so may be of another archive with that name. "+
		"If this archive has a new key, choose one with --backup: %s", archive, strings.Join(names, ", "))
}

func noBackup(archive string) error { return fmt.Errorf("it has no finished backup of %s", archive) }

// named returns the contents of one of an archive's backups.
func (v Vault) named(ctx context.Context, archive, name string) (contents, error) {
	names, err := v.Backups(ctx, archive)
	switch {
	case err != nil:
		return contents{}, err
	case len(names) == 0:
		return contents{}, noBackup(archive)
	case !slices.Contains(names, name):
		return contents{}, fmt.Errorf("it has no backup %q of %s, but only %s", name, archive, strings.Join(names, ", "))
	}
	c, err := v.load(ctx, contentsPath(archive, name))
	return c, cmp.Or(err, c.isOf(archive))
}

// Restore is that function for one of a vault's backups.
func (v Vault) Restore(ctx context.Context, data vfs.FS, archive, name string, shelves Shelves) (Label, error) {
	c, err := v.named(ctx, archive, name)
	if err != nil {
		return c.Label, err
	}
	delete(c.Files, papersFile)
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
	return c.Label, shelves.restore(ctx, data, bySpares{v, c.Shelved})
}

// fetch copies a file of the pool into a data folder, and checks that it is the one that its name stands for.
func (v Vault) fetch(ctx context.Context, data vfs.FS, file, stored string) error {
	if !poolFile.MatchString(stored) || !slices.Contains([]string{".", datadir.StoreDir}, path.Dir(file)) || path.Base(file) == ".." {
		return fmt.Errorf("the backup names the file %q as %q: %w", file, stored, vfs.ErrCorrupt)
	}
	return Folder{data}.Put(ctx, file, 0, func(w io.Writer) error { return readPooled(ctx, v, stored, w) })
}
