package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/register"
)

// acceptFile is the request that accept-loss leaves beside the mark. Its first line is the Birth of acceptAnchor, an empty
// file that goes when the request does, so that a copy shows. Its second has the fields of an acceptance, as "true 7884000",
// its third a 0, where 0.6.0 has the time, and its fourth the rest, as "7884001 12 false false 7883990".
const acceptFile, acceptAnchor = "accept-loss", "accept-loss.0"

// acceptance is the operator's word that the node may go on from whatever its disk holds. It names what the folder knew when it was
// given, and no clock has a part in that. The request may be taken up much later, after another folder has taken writes.
type acceptance struct {
	accepting bool
	gaps      bool // records are missing from before the disk's last write too, so no earlier write counts as held
	// upTo is the last incarnation or epoch that the folder knew of. The operator says that those processes have ended.
	// It is 0 for a request that was copied, or made by an earlier release, and at least 1 for any other.
	upTo uint64
	// entries is the last write that is given up: the last that the node had acknowledged, or had reported as lacking.
	entries register.Point
	// ranHere is the last process that passed its check in this very folder, or 0. The command has seen that it has ended,
	// so all of its writes are given up, also those that the mark lost in a crash.
	ranHere uint64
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

// waives reports whether the operator has said that the process with this incarnation has ended, and that the node may go on without it.
func (a acceptance) waives(incarnation uint64) bool {
	return a.accepting && a.upTo > 0 && incarnation <= a.upTo
}

// givesUp reports whether the request names the write at p, or a later one.
func (a acceptance) givesUp(p position) bool {
	return a.waives(0) && (p.incarnation <= a.ranHere || !p.point().After(a.entries))
}

func (p position) point() register.Point { return register.Point{Epoch: p.incarnation, Seq: p.seq} }

// countLoss completes the account of a request that takes effect on a disk which has reached seq.
func (w *Witness) countLoss(seq uint64) {
	w.loss.Accepted, w.loss.Held, w.loss.Gaps = true, seq, w.gaps
	lacks, log := w.notes.Lacks, w.cfg.Store
	if lacks.After(w.entries) {
		return
	}
	if w.entries.After(lacks) && w.pairer.logged.Closed {
		lacks = w.entries
	}
	if lacks == (register.Point{}) || lacks.Seq <= seq && log.RunOf(lacks.Seq).Epoch == lacks.Epoch {
		return
	}
	w.loss.Acknowledged = max(w.loss.Acknowledged, lacks.Seq)
	for w.loss.Held > 0 && log.RunOf(w.loss.Held).Epoch > lacks.Epoch { // the entries that closed the register have taken the numbers of lost ones
		w.loss.Held = log.RunOf(w.loss.Held).First - 1
	}
}

// AcceptLoss has the next start of a stopped node go on from whatever its disk holds. It gives up the writes that the folder knows
// of. Promised is the last epoch that the data knows of, if it has a register. See acceptance for gaps.
func AcceptLoss(home vfs.FS, gaps bool, promised uint64) error {
	earlier, err := readAcceptance(home)
	if err != nil {
		return err
	}
	v, err := readMark(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n, err := readNotes(home)
	if err != nil {
		return err
	}
	a := acceptance{gaps: gaps || earlier.gaps, entries: n.Lacks}
	for _, p := range []position{v.written, v.missing} {
		if p.point().After(a.entries) {
			a.entries = p.point()
		}
	}
	if findAnchor(home, v.anchor) >= 0 {
		a.ranHere = v.passed
	}
	a.upTo = max(1, v.incarnation, a.entries.Epoch, promised)
	return a.leaveIn(home)
}

// GivenUp returns the sequence of the last write that a pending request gives up, or 0 if it names none.
func GivenUp(home vfs.FS) (uint64, error) {
	a, err := readAcceptance(home)
	return a.entries.Seq, err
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
	return vfs.WriteFile(home, acceptFile, fmt.Appendf(nil, "%s\n%t %d\n0\n%d %d %t %t %d\n",
		home.Stat(acceptAnchor).Birth(), a.gaps, a.upTo, a.entries.Epoch, a.entries.Seq, a.withoutMirror, a.allEnded, a.ranHere))
}

func readAcceptance(home vfs.FS) (acceptance, error) {
	content, err := vfs.ReadFile(home, acceptFile)
	if errors.Is(err, fs.ErrNotExist) {
		return acceptance{}, nil
	}
	a := acceptance{accepting: err == nil}
	birth, text, _ := strings.Cut(string(content), "\n")
	if fields, _ := fmt.Sscan(text, &a.gaps, &a.upTo, new(uint64), &a.entries.Epoch, &a.entries.Seq, &a.withoutMirror, &a.allEnded, &a.ranHere); fields < 2 {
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
