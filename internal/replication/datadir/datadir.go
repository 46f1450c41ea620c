// Package datadir says which files of a node's data folder must not be lost.
// Backups and mirrors copy these. A node rebuilds the others, or fetches them again.
package datadir

import (
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// The names in a data folder.
const (
	StoreDir    = "store"
	HistoryFile = "history"
	WitnessFile = witness.StateFile
	// SwapFile exists while files copied from a mirror, or to one, are being put in place.
	SwapFile   = "swap"
	SummaryDir = "summary"
	KeptDir    = "kept"
)

// The formats of the files that package mirror keeps in a data folder.
const (
	HistoryFormat = 1
	SwapFormat    = 1
)

// StateFiles lists the small files beside the store. Each is written by vfs.Save.
func StateFiles() []string { return []string{HistoryFile, WitnessFile} }

// Vital reports whether name is a file that must not be lost, or the draft of one.
func Vital(name string) bool {
	if !fs.ValidPath(name) {
		return false
	}
	return path.Dir(name) == StoreDir || slices.Contains(StateFiles(), strings.TrimSuffix(name, vfs.DraftSuffix))
}

// Verify checks every vital byte of a folder that nobody is writing, and returns the store's sequence number.
func Verify(data vfs.FS) (seq uint64, err error) { return verify(data, math.MaxInt64) }

func verify(data vfs.FS, limit int64) (seq uint64, err error) {
	for _, name := range StateFiles() {
		if _, err := ReadState(data, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return store.VerifyUpTo(vfs.Sub(data, StoreDir), limit)
}

// ReadState returns a state file as it is, once it has passed its checksum.
func ReadState(data vfs.FS, name string) ([]byte, error) {
	file, err := vfs.ReadFile(data, name)
	if err != nil {
		return nil, err
	}
	return file, vfs.Check(name, file)
}
