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

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

const (
	backupPrefix = "tidewater-deleted-"
	// savedMember marks the records of a backup. An import takes them as they are, and chooses no columns.
	savedMember = "tidewater:saved"
)

// backup is a file of the records that one sync deletes, one a line. Importing it brings them back.
type backup struct {
	file  *os.File
	lines *bufio.Writer
}

// newBackup makes a backup that only this user can read. If dir is empty, it goes in the state folder, and older ones there expire.
func newBackup(dir, archive string) (*backup, error) {
	if dir == "" {
		dir = stateDir()
		expire(dir, backupPrefix+"*.ndjson")
	} else if err := vfs.MakeDir(dir); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, fmt.Sprintf("%s%s-%s-*.ndjson", backupPrefix, archive, time.Now().Format("20060102-150405")))
	return &backup{file, bufio.NewWriterSize(file, 1<<16)}, err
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
	for i, m := range it.members {
		if m.name != "id" && m.name != "properties" && (i > 0 || m.name != savedMember) {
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
