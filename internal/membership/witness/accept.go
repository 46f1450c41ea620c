package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"tidewater/internal/storage/vfs"
)

// acceptFile is the request that accept-loss leaves beside the mark. Its first line is the Birth of acceptAnchor, an empty
// file that goes when the request does, so that a copy shows. Its second has the fields of an acceptance, as "true 7884000".
const acceptFile, acceptAnchor = "accept-loss", "accept-loss.0"

// acceptance is the operator's word that the node may go on from whatever its disk holds.
type acceptance struct {
	accepting bool
	gaps      bool // records are missing from before the disk's last write too, so no earlier write counts as held
	// upTo is the last incarnation whose writes are given up, and which is known to have ended. A snapshot of the folder
	// can bring the request back long after it was given, and the operator has said nothing of what came later.
	// It is 0 for a request that was copied, or made by an earlier release.
	upTo uint64
}

// waives reports whether the operator has given up whatever a process with this incarnation did.
func (a acceptance) waives(incarnation uint64) bool {
	return a.accepting && a.upTo > 0 && incarnation <= a.upTo
}

// AcceptLoss has the next start of a stopped node go on from whatever its disk holds. It covers every process that the
// mark knows of, or that can have started by now. See acceptance for gaps.
func AcceptLoss(home vfs.FS, gaps bool, now time.Time) error {
	earlier, err := readAcceptance(home)
	if err != nil {
		return err
	}
	v, err := readMark(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	upTo := max(v.incarnation, v.missing.incarnation, incarnationAt(now.UnixMicro()))
	if err := makeEmpty(home, acceptAnchor); err != nil {
		return err
	}
	return vfs.WriteFile(home, acceptFile, fmt.Appendf(nil, "%s\n%t %d\n", home.Stat(acceptAnchor).Birth(), gaps || earlier.gaps, upTo))
}

func readAcceptance(home vfs.FS) (acceptance, error) {
	content, err := vfs.ReadFile(home, acceptFile)
	if errors.Is(err, fs.ErrNotExist) {
		return acceptance{}, nil
	}
	a := acceptance{accepting: err == nil}
	birth, text, _ := strings.Cut(string(content), "\n")
	if _, unread := fmt.Sscanln(text, &a.gaps, &a.upTo); unread != nil {
		a.gaps = true // which is safe to assume
	}
	if birth == "" || birth != home.Stat(acceptAnchor).Birth() {
		a.upTo = 0
	}
	return a, err
}

func clearAcceptance(home vfs.FS) error {
	for _, name := range []string{acceptFile, acceptAnchor} {
		if err := home.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return home.SyncDir(".")
}
