package store

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"path"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
)

// releasedStore returns the store in the backup that a release made, and its first segment.
func releasedStore(t *testing.T, release string) (disk *vfs.Mem, segment string) {
	archive, err := zip.OpenReader("../../../cmd/tidewater/testdata/releases/" + release + ".zip")
	must(t, err)
	defer archive.Close()
	names, err := fs.Glob(archive, "backup/store/*")
	must(t, err)
	disk = vfs.NewMem()
	for _, name := range names {
		content, err := fs.ReadFile(archive, name)
		must(t, err)
		must(t, vfs.WriteFile(disk, path.Base(name), content))
		if segment == "" && path.Ext(name) == segmentSuffix {
			segment = path.Base(name)
		}
	}
	return disk, segment
}

// These segments have no spare, in the file or beside it.
func TestAReleasedSegmentOutlivesItsFootersOrItsChecksums(t *testing.T) {
	for _, release := range []string{"0.3.0-dev", "0.3.0-dev.2"} {
		sound, name := releasedStore(t, release)
		want, err := contents(mustOpen(t, sound.Clone()))
		must(t, err)
		file, err := vfs.ReadFile(sound, name)
		must(t, err)
		firstSum := binary.LittleEndian.AppendUint32(nil, crc32.Checksum(file[:page], crc32.MakeTable(crc32.Castagnoli)))
		for what, at := range map[string]int{"footers": len(file) - 1, "checksums": bytes.LastIndex(file, firstSum)} {
			t.Run(release+" "+what, func(t *testing.T) {
				t.Parallel()
				disk := sound.Clone()
				spoil(t, disk, name, at&^(page-1), at|(page-1)+1, 0)
				_, err := Mend(disk)
				must(t, err)
				if got, err := contents(mustOpen(t, disk)); err != nil || !got.equal(want) {
					t.Errorf("%d records of %d: %v", len(got.bodies), len(want.bodies), err)
				}
			})
		}
	}
}

func TestAReleasedSegmentBorrowsThePhraseBookThatItHasLost(t *testing.T) {
	disk, name := releasedStore(t, "0.3.0-dev.2")
	want, err := contents(mustOpen(t, disk.Clone()))
	must(t, err)
	spoil(t, disk, name, 0, 5*page, 0)
	_, err = Salvage(disk, shelf.Access{}, nil)
	must(t, err)
	got, err := contents(mustOpen(t, disk))
	must(t, err)
	for id, body := range got.bodies {
		if want.bodies[id] != body {
			t.Fatalf("%s is not as it was", id)
		}
	}
	if lost := len(want.bodies) - len(got.bodies); lost > 1024 {
		t.Errorf("%d records are lost", lost)
	}
}
