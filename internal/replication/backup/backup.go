// Package backup copies what a node must not lose into a folder, and back.
//
// A backup holds the vital files as a data folder would, any shelved segments, its Papers and a label. Many backups can share
// their files in a Vault. Making one needs no help from the node, which may be running.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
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
	// HasPapers is false in a backup of 0.6.0 or earlier.
	HasPapers bool
}

// ErrUnchecked means that nothing shows whether a node's data has every write that the node acknowledged.
var ErrUnchecked = errors.New("the node's mark is missing, damaged or new, so its data may lack acknowledged writes")

// Word is what the caller knows of data that no mark vouches for: that it is new enough if it reaches LastWrite.
type Word struct {
	Given     bool
	LastWrite uint64
	// Stale says that the data is wanted though it may lack acknowledged writes.
	Stale bool
}

// Source is the folder of a node or mirror that is to be backed up.
type Source struct {
	Home, Data vfs.FS
	Archive    string
	Word       Word
	Papers     *Papers // or nil
	// Shelves is used only if the archive has shelved segments.
	Shelves shelf.Host
}

// Make writes into the empty folder dst a verified backup, with every write that was acknowledged before the call.
// It refuses data that the source's Home shows to lack such a write, or that has no store.
// Unless the caller gives its word, Home must also show that it lacks none.
func Make(ctx context.Context, dst vfs.FS, from Source) (Label, error) {
	files, err := openPool(ctx, Folder{dst})
	if err != nil {
		return Label{}, err
	}
	label, _, err := from.copyTo(ctx, dst, files, store.Copier{})
	if err != nil {
		return label, err
	}
	return label, vfs.SaveCBOR(dst, labelFile, labelFormat, label)
}

// copyTo copies the vital files, and the shelved segments into a pool. It returns their names there.
func (s Source) copyTo(ctx context.Context, dst vfs.FS, files *pool, by store.Copier) (label Label, names []string, err error) {
	if err := datadir.CheckFormats(s.Home, s.Data); err != nil {
		return label, nil, err
	}
	acknowledged, err := witness.ReadAcknowledged(s.Home)
	if err != nil {
		return label, nil, err
	}
	if !s.Word.Given && !acknowledged.Known() {
		return label, nil, ErrUnchecked
	}
	if !store.Exists(vfs.Sub(s.Data, datadir.StoreDir)) {
		return label, nil, errors.New("the data folder has no store: it was wiped, or is still being copied")
	}
	var onShelves shelved
	release := func() {}
	defer func() { release() }()
	by.Settled = func(placements []*layout.Placement) error {
		release()
		onShelves = shelvedIn(placements)
		release = onShelves.hold(s.Shelves)
		return nil
	}
	label, err = copyOneRun(dst, s.Data, by)
	if label.Archive = s.Archive; err == nil && label.Seq < s.Word.LastWrite {
		err = fmt.Errorf("the log ends at write %d, though it has held write %d: %w", label.Seq, s.Word.LastWrite, vfs.ErrCorrupt)
	}
	if err == nil {
		err = acknowledged.HeldBy(dst, label.Seq)
	}
	if label.HasPapers = s.Papers != nil; err == nil && label.HasPapers {
		err = vfs.SaveCBOR(dst, papersFile, papersFormat, s.Papers)
	}
	if err != nil {
		return label, nil, err
	}
	for _, seg := range onShelves.segments {
		names = append(names, files.storedAs(poolName(seg)))
	}
	return label, names, onShelves.save(ctx, s.Shelves, files)
}

func (l *Label) isOf(archive string) error {
	if l.Archive != archive {
		return fmt.Errorf("this is a backup of %s, not of %s", l.Archive, archive)
	}
	return nil
}

func loadLabel(src vfs.FS) (label Label, _ error) {
	err := vfs.LoadCBOR(src, labelFile, labelFormat, &label)
	if errors.Is(err, fs.ErrNotExist) {
		return label, errors.New("this is not a backup, or it was never finished")
	}
	return label, err
}

// Restore fills the empty data folder from a backup of archive that Make wrote, checking every byte.
func Restore(ctx context.Context, data, src vfs.FS, archive string, shelves Shelves) (Label, error) {
	label, err := loadLabel(src)
	if err = cmp.Or(err, label.isOf(archive), datadir.CheckDataFormats(src)); err != nil {
		return label, err
	}
	got, err := copyVital(data, src, store.Copier{})
	if err == nil && (got.Seq != label.Seq || !slices.Equal(got.State, label.State)) {
		err = fmt.Errorf("the backup has %v and ends at write %d, but was made with %v at write %d: %w",
			got.State, got.Seq, label.State, label.Seq, vfs.ErrCorrupt)
	}
	if err != nil {
		return label, err
	}
	return label, shelves.restore(ctx, data, Folder{src})
}

var errRestarted = errors.New("the node keeps restarting: try again")

// copyOneRun is copyVital for the folder of a node that may restart meanwhile.
func copyOneRun(dst, src vfs.FS, by store.Copier) (label Label, err error) {
	const attempts = 3
	for range attempts {
		if label, err = copyVital(dst, src, by); !errors.Is(err, errRestarted) {
			break
		}
	}
	return label, err
}

// copyVital copies the history first, so that it claims no more than the copy holds. It copies the pledges as soon as
// it is settled which records it copies, so that they cover those. All must be from one run of the node, since each
// run numbers its writes on from those that it finds.
func copyVital(dst, src vfs.FS, by store.Copier) (label Label, err error) {
	if err := cmp.Or(refuseSwap(src), label.copyState(dst, src, datadir.HistoryFile)); err != nil {
		return label, err
	}
	settled := by.Settled
	by.Settled = func(placements []*layout.Placement) error {
		if settled != nil {
			if err := settled(placements); err != nil {
				return err
			}
		}
		if err := cmp.Or(label.copyState(dst, src, datadir.WitnessFile), refuseSwap(src)); err != nil {
			return err
		}
		then, thenErr := mirror.LastRun(dst)
		now, nowErr := mirror.LastRun(src)
		if err := cmp.Or(thenErr, nowErr); err != nil || then == now {
			return err
		}
		return errRestarted
	}
	label.Seq, err = store.CopyBy(by, vfs.Sub(dst, datadir.StoreDir), vfs.Sub(src, datadir.StoreDir))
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
