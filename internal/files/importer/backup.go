package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/vfs"
)

const (
	backupPrefix = "tidewater-deleted-"
	// savedMember marks the records of a backup. An import takes them as they are, and chooses no columns.
	savedMember = "tidewater:saved"
	// backupLife is how long a backup is kept in the default folder.
	backupLife = 30 * 24 * time.Hour
)

// backup is a file of the records that one sync deletes, one a line. Importing it brings them back.
type backup struct {
	file  *os.File
	lines *bufio.Writer
}

// newBackup makes a backup that only this user can read. If dir is empty, it goes in the user's folder for
// the state of programs, or for a user with no home in the temporary folder, and older ones there expire.
func newBackup(dir, archive string) (*backup, error) {
	if dir == "" {
		if dir = stateDir(); vfs.MakeDir(dir) != nil {
			dir = os.TempDir()
		}
		expireBackups(dir)
	} else if err := vfs.MakeDir(dir); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, fmt.Sprintf("%s%s-%s-*.ndjson", backupPrefix, archive, time.Now().Format("20060102-150405")))
	return &backup{file, bufio.NewWriterSize(file, 1<<16)}, err
}

// stateDir follows the XDG Base Directory Specification. It is empty for a user with no home.
func stateDir() string {
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		return filepath.Join(state, "tidewater")
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	return filepath.Join(home, ".local", "state", "tidewater")
}

func expireBackups(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, backupPrefix+"*.ndjson")) // one that stays does no harm
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > backupLife {
			_ = os.Remove(path)
		}
	}
}

func (b *backup) add(body []byte) {
	_, members, _ := bytes.Cut(record.Mended(body), []byte("{"))
	fmt.Fprintf(b.lines, "{%q:true,%s\n", savedMember, members) // finish has the error
}

// finish returns once the backup would survive a crash.
func (b *backup) finish() error {
	return errors.Join(b.lines.Flush(), b.file.Sync(), vfs.OS(filepath.Dir(b.file.Name())).SyncDir("."))
}

// restore makes a feature of a record from a backup or an export, less its source, which the import adds.
func (it *item) restore(f *feature) {
	f.id = gjson.Parse(it.members.get("id").json).String()
	for _, m := range it.members {
		if m.name != "id" && m.name != "properties" && m.name != savedMember {
			f.rest = appendJSON(appendKey(f.rest, m.name), m.json)
		}
	}
	var properties []byte
	for _, p := range it.columns {
		if p.name != record.SourceProperty {
			properties = appendJSON(appendKey(properties, p.name), p.json)
		}
	}
	f.rest = fmt.Appendf(f.rest, `,"properties":{%s}}`, bytes.TrimPrefix(properties, []byte(",")))
}
