package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderIsClaimedOnAFullDiskWithNoReserve(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink("/dev/full", filepath.Join(dir, PidFile+".new")); err != nil {
		t.Fatal(err)
	}
	release, err := Claim(dir)
	if err != nil {
		t.Fatal(err)
	}
	release()
}
