package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/backup/s3"
)

func s3Flag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "s3", "", "for a bucket, a TOML file with its endpoint, access_key, secret_key and perhaps region")
}

func isBucket(place string) bool { return strings.HasPrefix(place, s3.Scheme) }

// isVault reports whether a folder is one that backups were made into.
func isVault(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.IsDir() && slices.Contains(backup.VaultDirs, e.Name()) })
}

func openVault(place, accessFile string) (backup.Vault, error) {
	switch {
	case isBucket(place) != (accessFile != ""):
		return backup.Vault{}, misuse(errors.New("a bucket needs --s3 FILE, and nothing else takes that"))
	case !isBucket(place) && strings.Contains(place, "://"):
		return backup.Vault{}, misuse(fmt.Errorf("%s is neither a folder nor %sBUCKET/PREFIX", place, s3.Scheme))
	case !isBucket(place):
		if entries, _ := os.ReadDir(place); len(entries) > 0 && !isVault(place) {
			return backup.Vault{}, fmt.Errorf("%s has other files than backups that were made with --into: choose a new folder", place)
		}
		return backup.Vault{Place: backup.Folder{FS: vfs.OS(place)}}, nil
	}
	var access s3.Access
	meta, err := toml.DecodeFile(accessFile, &access)
	if syntax, bad := errors.AsType[toml.ParseError](err); bad { // its message may quote a secret
		err = fmt.Errorf(`line %d is not of the form name = "value"`, syntax.Position.Line)
	} else if unknown := meta.Undecoded(); len(unknown) > 0 {
		err = fmt.Errorf("unknown setting %q", unknown[0].String())
	}
	var bucket *s3.Bucket
	if err == nil {
		bucket, err = s3.Open(place, access)
	}
	if err != nil {
		return backup.Vault{}, fmt.Errorf("%s: %w", accessFile, err)
	}
	return backup.Vault{Place: bucket}, nil
}

func backUpInto(ctx context.Context, from backup.Source, o backupOptions, out io.Writer) error {
	vault, err := openVault(o.into, o.s3)
	if err != nil {
		return err
	}
	added, err := vault.Add(ctx, from, o.Options)
	if added.Name == "" {
		return fmt.Errorf("no backup was added to %s, and the next one will use what was copied: %w", o.into, err)
	}
	fmt.Fprintf(out, "Backed up %s into %s as %s, up to write %d.\nCopied %d files of %.1f MB. %d of %.1f MB were there already.\n",
		added.Archive, o.into, added.Name, added.Seq, added.Copied, float64(added.CopiedBytes)/1e6, added.Shared, float64(added.SharedBytes)/1e6)
	if added.Mended > 0 {
		fmt.Fprintf(out, "%d files there were damaged, and have been replaced. Check that disk.\n", added.Mended)
	}
	if err != nil {
		return fmt.Errorf("the backup is whole, but %w", err)
	}
	if added.Removed > 0 {
		fmt.Fprintf(out, "Removed %d earlier backups.\n", added.Removed)
	}
	return nil
}

// fill restores a backup of either form into an empty data folder.
func (o *restoreOptions) fill(ctx context.Context, data vfs.FS, disk func(dir string) vfs.FS, archive string) (backup.Label, error) {
	access, hangUp := accessFor(o.dir)
	defer hangUp()
	shelves := backup.Shelves(access)
	if o.isWhole() {
		return backup.Restore(ctx, data, disk(o.from), archive, shelves)
	}
	vault, archive, err := o.choose(ctx, archive)
	if err != nil {
		return backup.Label{}, err
	}
	return vault.Restore(ctx, data, archive, o.name, shelves)
}

// describe reads the label and the papers of a backup of either form.
func (o *restoreOptions) describe(ctx context.Context, archive string) (backup.Label, backup.Papers, error) {
	if o.isWhole() {
		return backup.Describe(vfs.OS(o.from))
	}
	vault, archive, err := o.choose(ctx, archive)
	if err != nil {
		return backup.Label{}, backup.Papers{}, err
	}
	return vault.Describe(ctx, archive, o.name)
}

// isWhole reports whether the backup is one that was made with --to.
func (o *restoreOptions) isWhole() bool {
	return !isBucket(o.from) && !isVault(o.from) && o.name+o.s3 == ""
}

// choose opens the vault, and names its latest backup unless the operator has named one. An empty archive stands for that of the folder's key.
func (o *restoreOptions) choose(ctx context.Context, archive string) (backup.Vault, string, error) {
	vault, err := openVault(o.from, o.s3)
	if err != nil || archive != "" && o.name != "" {
		return vault, archive, err
	}
	key, err := nodeKeyIn(o.dir)
	if err == nil && archive == "" {
		archive, err = vault.ArchiveOf(ctx, key)
	}
	if err == nil && o.name == "" {
		o.name, err = vault.Latest(ctx, archive, key)
	}
	return vault, archive, err
}
