package datadir

import (
	"os"
	"path"
	"path/filepath"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/store"
)

// ReserveFile holds disk space back, so that a full disk still takes deletes and lets the node start.
const ReserveFile = "reserve"

// startRoom is the part of the reserve that deletes must leave for the files that a start saves.
const startRoom = 256 << 10

// ReserveSize returns how much to hold back beside segments of that many bytes.
func ReserveSize(segmentBytes int64) int64 {
	const least, most, share = 1 << 20, 64 << 20, 256
	return min(max(segmentBytes/share/least*least, least), most)
}

// Backed returns a node's folder and its data folder, with the files that deletes and starts need backed by the reserve.
func Backed(home, data vfs.FS, reserve *vfs.Reserve) (backedHome, backedData vfs.FS) {
	backedHome = reserve.Backing(home, func(name string) (int64, bool) { return 0, !strings.HasPrefix(name, roster.HeldName) })
	return backedHome, reserve.Backing(data, func(name string) (leave int64, may bool) {
		if path.Dir(name) == StoreDir {
			return startRoom, store.TakesDeletes(name)
		}
		return 0, path.Dir(name) == "." // the state of pledges and witnesses, and no caches
	})
}

// MoveReserve gives the reserve of one real data folder, if it has any, to the one that is about to replace it.
func MoveReserve(from, to string) {
	for _, name := range []string{ReserveFile, ReserveFile + vfs.ReservedFilesSuffix} {
		_ = os.Rename(filepath.Join(from, name), filepath.Join(to, name)) // or the next start makes one, if there is room
	}
}
