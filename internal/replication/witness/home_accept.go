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
// its third the tick, and its fourth the rest, as "7884001 12 false false".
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
	// entries is the last entry of a register that is given up: the last that the node had acknowledged, or had reported as
	// lacking. The mirror may go on acknowledging others after the request, and no clock can say which those are.
	entries register.Point
	// withoutMirror also gives up the writes of a mirror that nobody can report: under another key or charter, or with witnesses that are gone.
	withoutMirror bool
	// allEnded also waives the home leases of those processes.
	allEnded bool
}

// noteLack keeps the last entry that the node has been Behind, until it has caught up or gone on without.
func (pr *pairer) noteLack(n *notes) {
	if pr.logged.Lacks.After(n.Lacks) {
		n.Lacks = pr.logged.Lacks
	} else if pr.logged.State == register.Leading || pr.logged.State == register.Serving {
		n.Lacks = register.Point{}
	}
}

// lacksMore reports whether the register has an entry that the data lacks, and that a pending request does not give up.
func (pr *pairer) lacksMore() bool {
	return pr.request.accepting && pr.logged.Lacks.After(pr.request.entries)
}

// outrunBy returns lacks if the request does not give that entry up, and so cannot take effect. Otherwise it returns zero, as it
// does if records have already been set aside.
func (a acceptance) outrunBy(lacks register.Point) register.Point {
	if !a.accepting || a.gaps || !lacks.After(a.entries) {
		return register.Point{}
	}
	return lacks
}

// unreported is outrunBy for a node that can learn what it lacks only from its mirror. It returns the first entry that is not given up.
func (a acceptance) unreported() register.Point {
	if a.withoutMirror {
		return register.Point{}
	}
	return a.outrunBy(register.Point{Epoch: a.entries.Epoch, Seq: a.entries.Seq + 1})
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
			if w.upTo = s.Major; w.allEnded {
				w.Home.forgive(w.upTo)
			}
			if w.incarnation <= w.upTo {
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
	n, err := readNotes(home)
	if err != nil {
		return err
	}
	a := acceptance{gaps: gaps || earlier.gaps, upTo: upTo, tick: tick, entries: n.Lacks}
	for _, p := range []position{v.written, v.missing} {
		if own := (register.Point{Epoch: p.incarnation, Seq: p.seq}); own.After(a.entries) {
			a.entries = own
		}
	}
	return a.leaveIn(home)
}

// AcceptLossOfMirror widens the request that AcceptLoss has just made. See acceptance.
func AcceptLossOfMirror(home vfs.FS) error {
	return widenRequest(home, func(a *acceptance) { a.withoutMirror = true })
}

// AcceptEnded does so too.
func AcceptEnded(home vfs.FS) error {
	return widenRequest(home, func(a *acceptance) { a.allEnded = true })
}

func widenRequest(home vfs.FS, widen func(*acceptance)) error {
	a, err := readAcceptance(home)
	if err != nil {
		return err
	}
	widen(&a)
	return a.leaveIn(home)
}

func (a acceptance) leaveIn(home vfs.FS) error {
	if err := makeEmpty(home, acceptAnchor); err != nil {
		return err
	}
	return vfs.WriteFile(home, acceptFile, fmt.Appendf(nil, "%s\n%t %d\n%d\n%d %d %t %t\n",
		home.Stat(acceptAnchor).Birth(), a.gaps, a.upTo, a.tick, a.entries.Epoch, a.entries.Seq, a.withoutMirror, a.allEnded))
}

func readAcceptance(home vfs.FS) (acceptance, error) {
	content, err := vfs.ReadFile(home, acceptFile)
	if errors.Is(err, fs.ErrNotExist) {
		return acceptance{}, nil
	}
	a := acceptance{accepting: err == nil}
	birth, text, _ := strings.Cut(string(content), "\n")
	if fields, _ := fmt.Sscan(text, &a.gaps, &a.upTo, &a.tick, &a.entries.Epoch, &a.entries.Seq, &a.withoutMirror, &a.allEnded); fields < 2 {
		a.gaps = true // which is safe to assume
	}
	if birth == "" || birth != home.Stat(acceptAnchor).Birth() {
		a = acceptance{accepting: a.accepting, gaps: a.gaps}
	}
	return a, err
}

func clearAcceptance(home vfs.FS) error { return removeFiles(home, acceptFile, acceptAnchor) }

// endAcceptance follows the save of the era in which a request has taken effect. Beside a mirror, the mark takes that era as the
// witnesses do. A later request then knows that the mirror's earlier entries have been given up, and is not outrun by them.
func (w *Witness) endAcceptance() error {
	if w.cfg.Mirror != nil && w.pairer.logged.Closed && len(w.pledges.witnessing()) > 0 {
		if err := w.mark.noteWrite(w.reportable(w.cfg.Store.Seq())); err != nil {
			return err
		}
	}
	err := clearAcceptance(w.cfg.Home)
	w.accepting = err != nil
	return err
}
