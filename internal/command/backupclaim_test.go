package command

import (
	"io"
	"path/filepath"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

func TestOfTwoBackupsThatFoundAFolderEmptyOnlyOneSucceeds(t *testing.T) {
	to, outcomes := filepath.Join(t.TempDir(), "day"), make(chan error)
	for _, archive := range []string{"a", "b"} {
		data := vfs.NewMem()
		if _, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)}); err != nil {
			t.Fatal(err)
		}
		from := backup.Source{Home: vfs.NewMem(), Data: data, Archive: archive, Word: backup.Word{Given: true}}
		go func() { outcomes <- backUpTo(t.Context(), from, to, io.Discard) }()
		defer func() {
			if backUpTo(t.Context(), from, to, io.Discard) == nil {
				t.Error("a late one has succeeded too")
			}
		}()
	}
	if first, second := <-outcomes, <-outcomes; (first == nil) == (second == nil) {
		t.Errorf("they ended with %v and %v", first, second)
	}
}
