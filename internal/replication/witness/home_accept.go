package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/register"
)

// acceptFile is the request that accept-loss leaves beside the mark. Its first line is the Birth of acceptAnchor, an empty
// file that goes when the request does, so that a copy shows. Its second has the fields of an acceptance, as "true 7884000",
// and its third the tick.
const acceptFile, acceptAnchor = "accept-loss", "accept-loss.0"

// acceptance is the operator's word that the node may go on from whatever its disk holds.
type acceptance struct {
	accepting bool
	gaps      bool // records are missing from before the disk's last write too, so no earlier write counts as held
	// upTo is the last incarnation whose writes are given up, and which is known to have ended. A snapshot of the folder
	// can bring the request back long after it was given, and the operator has said nothing of what came later.
	// It is 0 for a request that was copied, or made by an earlier release.
	upTo uint64
	// tick is the clock's when the request was made, or 0 with upTo. Quick restarts take incarnations ahead of the clock, and a
	// folder that has lost its mark cannot know how far. So upTo grows to cover each process that turns out to have started by then.
	tick uint64
}

// A process's nonce tells at which tick it started: the top leadBits say how far its incarnation is ahead of that. They
// count only if the next tagBits are leadTag, since an earlier release draws all of a nonce at random.
const (
	leadBits, tagBits = 20, 12
	leadTag           = 0xa7d
	randomBits        = 64 - leadBits - tagBits
)

// newNonce returns the nonce of a process that started at a tick. One that is not ahead keeps all its random bits.
func newNonce(random, incarnation, tick uint64) uint64 {
	if incarnation <= tick && startTick(incarnation, random) == incarnation {
		return random
	}
	lead := min(incarnation-min(tick, incarnation), 1<<leadBits-1)
	return (lead<<tagBits|leadTag)<<randomBits | random%(1<<randomBits)
}

// startTick returns the tick at which a process started, or a later one.
func startTick(incarnation, nonce uint64) uint64 {
	if (nonce>>randomBits)%(1<<tagBits) != leadTag {
		return incarnation
	}
	return incarnation - min(nonce>>(randomBits+tagBits), incarnation)
}

// ownStartTick returns this process's start tick. Whatever the clock says, it is after that of any request which the
// process or a forerunner has taken up.
func (w *Witness) ownStartTick(now clock.Instant) uint64 {
	tick := max(register.TickAt(now.Wall), w.tick+1, startTick(w.mark.written.incarnation, w.mark.written.nonce))
	if l := w.state.Lineage; len(l) > 0 {
		tick = max(tick, startTick(l[len(l)-1].Incarnation, l[len(l)-1].Nonce))
	}
	return tick
}

// widenAcceptance has the request cover the processes of an echo that started before it was made. The echo has passed vet.
func (w *Witness) widenAcceptance(now clock.Instant, m *message) {
	for _, slot := range []int{claim, progress} {
		if s := m.stamps[slot]; w.waives(0) && s.Major > w.upTo && w.isNews(slot, s) && startTick(s.Major, s.Tag) <= w.tick {
			if w.upTo = s.Major; w.incarnation <= w.upTo {
				w.claimIncarnation(now, w.upTo+1)
			}
		}
	}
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
	tick := register.TickAt(now.UnixMicro())
	upTo := max(v.incarnation, v.written.incarnation, v.missing.incarnation, tick)
	if err := makeEmpty(home, acceptAnchor); err != nil {
		return err
	}
	return vfs.WriteFile(home, acceptFile, fmt.Appendf(nil, "%s\n%t %d\n%d\n", home.Stat(acceptAnchor).Birth(), gaps || earlier.gaps, upTo, tick))
}

func readAcceptance(home vfs.FS) (acceptance, error) {
	content, err := vfs.ReadFile(home, acceptFile)
	if errors.Is(err, fs.ErrNotExist) {
		return acceptance{}, nil
	}
	a := acceptance{accepting: err == nil}
	birth, text, _ := strings.Cut(string(content), "\n")
	if fields, _ := fmt.Sscan(text, &a.gaps, &a.upTo, &a.tick); fields < 2 {
		a.gaps = true // which is safe to assume
	}
	if birth == "" || birth != home.Stat(acceptAnchor).Birth() {
		a.upTo, a.tick = 0, 0
	}
	return a, err
}

func clearAcceptance(home vfs.FS) error { return removeFiles(home, acceptFile, acceptAnchor) }
