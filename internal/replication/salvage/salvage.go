// Package salvage lets a stopped node go on from whatever its disk holds.
package salvage

import (
	"cmp"
	"errors"
	"io"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

// AcceptLoss makes the data folder in home usable, and has the node's next start give up what that lacks. It returns
// what was damaged. It may be cut short at any step, and repeated: no record is given up before the history tells the
// mirror so, and the request in home tells the node.
func AcceptLoss(home, data vfs.FS, shelves shelf.Access, entropy io.Reader) (damage []error, err error) {
	var broken []string // small files that a node can go on without
	if cause := mirror.FinishCopy(data); errors.Is(cause, vfs.ErrCorrupt) {
		damage, broken = append(damage, cause), append(broken, datadir.SwapFile)
	} else if cause != nil {
		return nil, cause
	}
	for _, name := range datadir.StateFiles() {
		if _, cause := datadir.ReadState(data, name); errors.Is(cause, vfs.ErrCorrupt) {
			damage, broken = append(damage, cause), append(broken, name)
		}
	}
	announce := func(loses bool) error {
		if err := cmp.Or(store.NoteGoingBack(vfs.Sub(data, datadir.StoreDir)), mirror.AcceptLoss(data, entropy)); err != nil {
			return err
		}
		return witness.AcceptLoss(home, loses || len(broken) > 0, Promised(data))
	}
	inStore, err := store.Salvage(vfs.Sub(data, datadir.StoreDir), shelves, announce)
	if err == nil && len(inStore) == 0 {
		err = announce(false)
	}
	for _, name := range broken {
		if err == nil && name != datadir.HistoryFile { // which is new by now
			err = errors.Join(data.Remove(name), data.SyncDir("."))
		}
	}
	return append(inStore, damage...), err
}

// Promised returns the last epoch of a register that a data folder knows of, or 0.
func Promised(data vfs.FS) uint64 {
	mark, _ := store.LastMark(vfs.Sub(data, datadir.StoreDir)) // a damaged log names none, and the node then asks again
	return register.Promised(mark)
}
