package command

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestADraftThatIsLeftBlocksNoLaterOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.csv")
	check(t, replaceFile(path, func(io.Writer) error { // its draft stands for that of a killed run with the same process id
		return replaceFile(path, func(io.Writer) error { return nil })
	}))
}

func TestTheDraftOfAKilledRunIsRemovedByTheNext(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.csv")
	abandoned, err := createDraft(path, 0o600)
	check(t, err)
	check(t, abandoned.Close())
	kept := []string{path, path + ".DOWNLOAD.part", path + ".old.tw-AAAAAAAA.part"}
	for _, name := range kept {
		check(t, os.WriteFile(name, nil, 0o600))
	}
	check(t, replaceFile(path, func(io.Writer) error { return nil }))
	if left, _ := filepath.Glob(path + "*"); !slices.Equal(left, kept) {
		t.Errorf("the folder has %q", left)
	}
}

type failsAtClose struct{ *os.File }

func (f failsAtClose) Close() error { return errors.Join(f.File.Close(), syscall.EIO) }

func TestADraftThatFailsAtItsCloseReplacesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out.csv")
	f, err := createDraft(path, 0o600)
	check(t, err)
	err = publishDraft(failsAtClose{f}, path)
	if _, absence := os.Stat(path); err == nil || absence == nil {
		t.Errorf("publishing gave %v, and the file %v", err, absence)
	}
}
