package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheNewestCopiesOfReplacedRecordsAreKept(t *testing.T) {
	dir, b := t.TempDir(), backup{prefix: replacedPrefix + "own"}
	names := []string{backupPrefix + "a", replacedPrefix + "other"}
	for i := range mostCopies + 1 {
		names = append(names, fmt.Sprintf("%s-%04d", b.prefix, i))
	}
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := b.create(&Load{BackupDir: dir, Followed: true}); err != nil {
		t.Fatal(err)
	}
	defer b.close()
	b.dropOlder(1 << 40)
	if left, _ := SavedIn(dir); len(left) != mostCopies+2 || filepath.Base(left[2]) != b.prefix+"-0002" {
		t.Errorf("%d are left", len(left))
	}
	b.dropOlder(0)
	if left, _ := SavedIn(dir); len(left) != 3 || left[2] != b.path() {
		t.Errorf("on a full disk, %d are left", len(left))
	}
	if checkRoom(dir, 0) == nil || checkRoom(dir, 1) != nil {
		t.Error("the copies of deleted records are not bounded by the disk's room")
	}
}
