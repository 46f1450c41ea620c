// Package backup copies what a node must not lose into a folder, and back.
//
// A backup holds the vital files as a data folder would, and a label. Making one
// needs no help from the node, which may be running.
package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater/internal/membership/witness"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/vfs"
)

const (
	labelFile   = "backup"
	labelFormat = 1
)

// Label describes a backup. It is written last, by vfs.SaveCBOR, as a map of these fields.
type Label struct {
	Archive string
	Seq     uint64   // the last write that the backup holds
	State   []string // the state files that it holds
}

// Make writes into the empty folder dst a verified backup of the data folder in home, with every
// write that was acknowledged before the call. It refuses data that home shows to lack such a write.
func Make(dst, home, data vfs.FS, archive string) (Label, error) {
	if err := datadir.CheckFormats(home, data); err != nil {
		return Label{}, err
	}
	if names, err := data.List("."); err != nil || slices.Contains(names, datadir.SwapFile) {
		return Label{}, cmp.Or(err, errors.New("a copy between the node and its mirror is half in place: let the two connect first"))
	}
	acknowledged, err := witness.ReadAcknowledged(home)
	if err != nil {
		return Label{}, err
	}
	label, err := copyVital(dst, data)
	if err == nil {
		err = acknowledged.HeldBy(dst, label.Seq)
	}
	if err != nil {
		return label, err
	}
	label.Archive = archive
	return label, vfs.SaveCBOR(dst, labelFile, labelFormat, label)
}

// Restore fills the empty data folder from a backup of archive, checking every byte.
func Restore(data, src vfs.FS, archive string) (Label, error) {
	var label Label
	err := vfs.LoadCBOR(src, labelFile, labelFormat, &label)
	if errors.Is(err, fs.ErrNotExist) {
		return label, errors.New("this is not a backup, or it was never finished")
	}
	if err != nil {
		return label, err
	}
	if label.Archive != archive {
		return label, fmt.Errorf("this is a backup of %s, not of %s", label.Archive, archive)
	}
	if err := datadir.CheckDataFormats(src); err != nil {
		return label, err
	}
	got, err := copyVital(data, src)
	if err == nil && (got.Seq != label.Seq || !slices.Equal(got.State, label.State)) {
		err = fmt.Errorf("the backup has %v and ends at write %d, but was made with %v at write %d: %w",
			got.State, got.Seq, label.State, label.Seq, vfs.ErrCorrupt)
	}
	return label, err
}

// copyVital copies the history first, so that it claims no more than the copy holds,
// and the pledges last, so that they cover every record that was copied.
func copyVital(dst, src vfs.FS) (label Label, err error) {
	if err := label.copyState(dst, src, datadir.HistoryFile); err != nil {
		return label, err
	}
	if label.Seq, err = store.Copy(vfs.Sub(dst, datadir.StoreDir), vfs.Sub(src, datadir.StoreDir)); err != nil {
		return label, err
	}
	err = label.copyState(dst, src, datadir.WitnessFile)
	return label, err
}

func (l *Label) copyState(dst, src vfs.FS, name string) error {
	file, err := datadir.ReadState(src, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	l.State = append(l.State, name)
	return vfs.WriteFile(dst, name, file)
}
