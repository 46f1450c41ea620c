package command

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/sender"
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/shelf/shelver"
)

// A backup holds the papers of a node's folder: all that the node needs to start, but for its keys and tokens.

// papersOf must come before the data is copied, so that no note of what was forwarded is ahead of that.
// After an error they have the roster alone.
func papersOf(f *folder) (p backup.Papers, _ error) {
	home := vfs.OS(f.dir)
	if p.Roster, _ = vfs.ReadFile(home, config.RosterFile); p.Roster != nil { // the records matter more than a roster that cannot be read
		if members, err := roster.Peek(home, p.Roster); err == nil {
			p.Roster = members.File()
		}
	}
	if f.isMirror {
		return p, nil
	}
	key, err := config.ReadKey(config.KeyPath(f.dir))
	if err != nil {
		return p, err
	}
	var s config.Settings
	if _, err := toml.DecodeFile(filepath.Join(f.dir, config.SettingsFile), &s); err != nil {
		return p, err
	}
	forwarded, err := sender.Cursors(home)
	if err != nil {
		return p, err
	}
	files := map[string][]byte{}
	for _, name := range slices.AppendSeq([]string{config.SettingsFile, shelver.SettingsFile, s.Thesaurus, s.Places}, maps.Keys(forwarded)) {
		if name = within(f.dir, name); name == "" {
			continue
		}
		if content, err := os.ReadFile(filepath.Join(f.dir, name)); err == nil {
			files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) {
			return p, err
		}
	}
	return p, p.Seal(key, files)
}

// within returns the path from dir of a file that the settings name, or "" if it lies elsewhere.
func within(dir, name string) string {
	if base, err := filepath.Abs(dir); err == nil && filepath.IsAbs(name) {
		name, _ = filepath.Rel(base, name)
	}
	if !filepath.IsLocal(name) {
		return ""
	}
	return filepath.Clean(name)
}

// restorePapers gives a node's folder what it lacks of them, unless the node has written there. It replaces no file.
func (o *restoreOptions) restorePapers(ctx context.Context, out io.Writer) error {
	home, archive := vfs.OS(o.dir), ""
	acknowledged, err := witness.ReadAcknowledged(home)
	if err != nil || config.IsMirror(o.dir) || isAbsent(config.KeyPath(o.dir)) {
		return err
	}
	bare := isAbsent(filepath.Join(o.dir, config.SettingsFile))
	if !bare {
		if archive, err = archiveOf(o.dir); err != nil || acknowledged.Seq() > 0 {
			return err
		}
	}
	key, err := config.ReadKey(config.KeyPath(o.dir))
	if err != nil {
		return err
	}
	label, p, err := o.describe(ctx, archive)
	if err != nil {
		return fmt.Errorf("nothing was changed, since %s cannot be restored: %w", o.from, err)
	}
	files, err := p.Open(key)
	switch {
	case bare && files[config.SettingsFile] == nil:
		return fmt.Errorf("nothing was changed: %s has no %s, and the backup cannot give one, since %w", o.dir, config.SettingsFile,
			cmp.Or(err, errors.New("it was made at a mirror, without them, or by an earlier release")))
	case errors.Is(err, backup.ErrOtherKey), !bare && label.Archive != archive: // a new key takes only the data
		return nil
	case err != nil:
		return err
	}
	if err := cmp.Or(witness.NoteRestore(home, label.Seq), mergeRoster(home, p.Roster), addAbsent(o.dir, files, out)); err != nil {
		return err
	}
	return compareSettings(o.dir, files[config.SettingsFile], out)
}

// mergeRoster stores a backup's roster beside the folder's roster file, which may be older or newer.
func mergeRoster(home vfs.FS, file []byte) error {
	saved, err := roster.ParseFile(file)
	if err != nil {
		return nil //nolint:nilerr // the backup has none
	}
	seed, err := vfs.ReadFile(home, config.RosterFile)
	if errors.Is(err, fs.ErrNotExist) {
		return vfs.WriteFile(home, config.RosterFile, file)
	}
	if own, unread := roster.Peek(home, seed); err != nil || unread != nil || own.Alliance() != saved.Alliance() {
		return err // a start reports a bad roster, and one of another charter is the operator's choice
	}
	chain, err := roster.OpenChain(home, file)
	if err == nil {
		_, err = chain.GiveUpFor(chain.Current())
	}
	return err
}

// addAbsent writes the settings last, so that a folder which has them has the rest too.
func addAbsent(dir string, files map[string][]byte, out io.Writer) error {
	var added []string
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return name == config.SettingsFile })
	for _, name := range append(others, config.SettingsFile) {
		path := filepath.Join(dir, name)
		if content, has := files[name]; has && isAbsent(path) {
			if err := cmp.Or(vfs.MakeDir(filepath.Dir(path)), vfs.WriteFile(vfs.OS(filepath.Dir(path)), filepath.Base(path), content)); err != nil {
				return err
			}
			added = append(added, name)
		}
	}
	if len(added) > 0 {
		fmt.Fprintf(out, "Took from the backup: %s.\n", printable(strings.Join(added, ", ")))
	}
	return nil
}

// compareSettings is for settings that were saved apart from the backup. If only the backup's name a mirror, either may be the older.
func compareSettings(dir string, saved []byte, out io.Writer) error {
	own, err := os.ReadFile(filepath.Join(dir, config.SettingsFile))
	if err != nil || saved == nil || bytes.Equal(own, saved) {
		return err
	}
	var now, then config.Settings
	if err := cmp.Or(toml.Unmarshal(own, &now), toml.Unmarshal(saved, &then)); err != nil {
		return err
	}
	fmt.Fprintf(out, "Kept this folder's %s, which differs from the backup's. To take that one, move it away and restore again.\n", config.SettingsFile)
	if now.Mirror == "" && then.Mirror != "" {
		fmt.Fprintf(out, "It names no mirror. Unless the backup's has been dropped since, set these before you start the node:\nmirror = %q\nmirror_key = %q\n", then.Mirror, then.MirrorKey)
	}
	return nil
}
