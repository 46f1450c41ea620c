package command

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// filesIn returns the content of every file under dir, by its path.
func filesIn(t *testing.T, dir string) map[string][]byte {
	files := map[string][]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// inNewerFormat returns a stored file as a later version might have written it, or nil if it has no format.
func inNewerFormat(path string, file []byte) []byte {
	const newer, slotSize = 200, 128
	file, le := slices.Clone(file), binary.LittleEndian
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	seal := func(b []byte) { le.PutUint64(b[len(b)-8:], xxh3.Hash(b[:len(b)-8])) }
	switch name := filepath.Base(path); {
	case bytes.HasPrefix(file, []byte("TWSF")):
		file[4] = newer
		seal(file)
	case bytes.HasPrefix(file, []byte("TWKP")):
		file = []byte{'T', 'W', 'K', 'P', newer, 1, 2, 3}
	case filepath.Ext(name) == ".log" && bytes.HasPrefix(file[min(12, len(file)):], []byte("TWLG")):
		file[16] = newer
		le.PutUint32(file, crc32.Checksum(file[4:vfs.SectorSize], castagnoli))
	case filepath.Ext(name) == ".seg":
		tail := file[len(file)-16:] // the directory's length, a checksum, the format and the magic
		le.PutUint32(tail[8:], newer)
		summed := file[len(file)-16-int(le.Uint32(tail)) : len(file)-12]
		le.PutUint32(tail[4:], crc32.Checksum(slices.Concat(summed, tail[8:12]), castagnoli))
	case name == "mark", name == "witness-heard" && len(file) > 0:
		file[0] = newer
		seal(file[:slotSize])
	default:
		return nil
	}
	return file
}

func TestANewerFormatOfAnyFileIsRefusedAndNothingIsTouched(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	l, dir := newLedger(t, c.Nodes[0]), c.Folder(0)
	l.write("bulk", 3000)
	l.write("logged", 2)
	c.Stop(0)
	sound, tried := filesIn(t, dir), 0
	all := maps.Clone(sound)
	for _, name := range []string{"roster", "data/swap", "data/store/00000099.del", "data/summary/checkpoint"} { // not made yet
		all[filepath.Join(dir, name)] = sound[filepath.Join(dir, "data/history")]
	}
	all[filepath.Join(dir, "data/kept/0.layers")] = []byte("TWKP")
	for path, file := range all {
		newer := inNewerFormat(path, file)
		if newer == nil {
			continue
		}
		tried++
		check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		check(t, os.WriteFile(path, newer, 0o600))
		// Damage elsewhere must not send the operator to accept-loss either.
		if filepath.Ext(path) != ".log" {
			flipByte(t, filepath.Join(dir, config.DataDir, "store", "*.log"))
		}
		before := filesIn(t, dir)
		for _, command := range [][]string{{"serve"}, {"accept-loss"}, {"backup", "--to", filepath.Join(t.TempDir(), "backup")}} {
			wantFailure(t, exitFailure, "a newer version of Tidewater", append(command, "--dir", dir)...)
		}
		if !maps.EqualFunc(before, filesIn(t, dir), bytes.Equal) {
			t.Fatalf("with a newer %s, the folder was changed", path)
		}
		check(t, os.Remove(path))
		for path, file := range sound {
			check(t, os.WriteFile(path, file, 0o600))
		}
	}
	if tried < 11 {
		t.Fatalf("only %d kinds of file were tried", tried)
	}
	c.Up()
	l.verify("the refusals")
}
