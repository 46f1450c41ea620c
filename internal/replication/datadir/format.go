package datadir

import (
	"errors"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
)

// ShownFile, beside a node's key, has the manifest versions that it has shown to clients.
const (
	ShownFile   = "versions"
	ShownFormat = 1
)

// CheckFormats returns vfs.ErrNewerFormat if a later version wrote any file of a node's or mirror's
// folder, or of the data folder in it. It changes nothing, and returns no other error.
// Whatever may change a folder calls it first.
func CheckFormats(home, data vfs.FS) error {
	return errors.Join(roster.CheckFormat(home), witness.CheckHomeFormat(home), vfs.CheckFormat(home, ShownFile, ShownFormat), CheckDataFormats(data))
}

// CheckDataFormats is CheckFormats for a data folder alone, or a backup.
func CheckDataFormats(data vfs.FS) error {
	err := errors.Join(
		witness.CheckDataFormats(data),
		witness.CheckSpareFormat(data),
		vfs.CheckFormat(data, HistoryFile, HistoryFormat),
		vfs.CheckFormat(data, SwapFile, SwapFormat),
		store.CheckFormats(vfs.Sub(data, StoreDir)),
	)
	if err != nil {
		return err
	}
	if err := errors.Join(manifest.CheckFormat(vfs.Sub(data, SummaryDir)), keeper.CheckFormats(vfs.Sub(data, KeptDir))); err != nil {
		return fmt.Errorf("%w. Or remove %s and %s from the data folder, which are only caches", err, SummaryDir, KeptDir)
	}
	return nil
}
