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
	"tidewater/internal/storage/mirror"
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

// ErrUnchecked means that nothing shows whether a node's data has every write that the node acknowledged.
var ErrUnchecked = errors.New("the node's mark is missing, damaged or new, so its data may lack acknowledged writes")

// Word is what the caller knows of data that no mark vouches for: that it is new enough if it reaches LastWrite.
type Word struct {
	Given     bool
	LastWrite uint64
}

// Make writes into the empty folder dst a verified backup of the data folder in home, with every write that was
// acknowledged before the call. It refuses data that home shows to lack such a write, or that has no store.
// Unless the caller gives its word, home must also show that it lacks none.
func Make(dst, home, data vfs.FS, archive string, word Word) (Label, error) {
	if err := datadir.CheckFormats(home, data); err != nil {
		return Label{}, err
	}
	acknowledged, err := witness.ReadAcknowledged(home)
	if err != nil {
		return Label{}, err
	}
	if !word.Given && !acknowledged.Known() {
		return Label{}, ErrUnchecked
	}
	if !store.Exists(vfs.Sub(data, datadir.StoreDir)) {
		return Label{}, errors.New("the data folder has no store: it was wiped, or is still being copied")
	}
	label, err := copyOneRun(dst, data)
	if err == nil && label.Seq < word.LastWrite {
		err = fmt.Errorf("the log ends at write %d, though it has held write %d: %w", label.Seq, word.LastWrite, vfs.ErrCorrupt)
	}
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

var errRestarted = errors.New("the node keeps restarting: try again")

// copyOneRun is copyVital for the folder of a node that may restart meanwhile.
func copyOneRun(dst, src vfs.FS) (label Label, err error) {
	const attempts = 3
	for range attempts {
		if label, err = copyVital(dst, src); !errors.Is(err, errRestarted) {
			break
		}
	}
	return label, err
}

// copyVital copies the history first, so that it claims no more than the copy holds. It copies the pledges as soon as
// it is settled which records it copies, so that they cover those. All must be from one run of the node, since each
// run numbers its writes on from those that it finds.
func copyVital(dst, src vfs.FS) (label Label, err error) {
	if err := cmp.Or(refuseSwap(src), label.copyState(dst, src, datadir.HistoryFile)); err != nil {
		return label, err
	}
	label.Seq, err = store.Copy(vfs.Sub(dst, datadir.StoreDir), vfs.Sub(src, datadir.StoreDir), func() error {
		if err := cmp.Or(label.copyState(dst, src, datadir.WitnessFile), refuseSwap(src)); err != nil {
			return err
		}
		then, thenErr := mirror.LastRun(dst)
		now, nowErr := mirror.LastRun(src)
		if err := cmp.Or(thenErr, nowErr); err != nil || then == now {
			return err
		}
		return errRestarted
	})
	return label, err
}

func refuseSwap(data vfs.FS) error {
	names, err := data.List(".")
	if slices.Contains(names, datadir.SwapFile) {
		return errors.New("a copy between the node and its mirror is half in place: try again once the next start has finished that")
	}
	return err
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
