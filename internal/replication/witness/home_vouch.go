package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
)

// vouchFile lies beside the mark, and names the incarnation whose check the operator has waived.
// Every start takes a higher one, so the file cannot outlast the process for which it was meant.
const vouchFile = "vouched"

// endedWord follows that number if the operator also waives the home leases of all earlier processes.
const endedWord = " ended"

// Vouch gives the operator's word, for the node that is running in home, that its disk is
// current and that no other copy of it runs. Its check then ends without its witnesses.
func Vouch(home vfs.FS) error { return vouch(home, "") }

// VouchEnded is Vouch that also ends the node's debt; see HomeLease.
func VouchEnded(home vfs.FS) error { return vouch(home, endedWord) }

func vouch(home vfs.FS, more string) error {
	v, err := readMark(home)
	if err != nil {
		return fmt.Errorf("read the mark: %w", err)
	}
	return vfs.WriteFile(home, vouchFile, append(strconv.AppendUint(nil, v.incarnation, 10), more...))
}

// vouchWatch is a running node's watch on vouchFile.
type vouchWatch struct {
	home   vfs.FS
	sought *clock.Instant // when it last looked, or nil
}

// look is take, at most once in pollEvery. The word is true only of its moment, so it does not count
// if the last look was longer ago than a lease: a successor may have taken over since it was given.
func (vw *vouchWatch) look(now clock.Instant, incarnation uint64) (vouched, ended bool) {
	last := vw.sought
	if last != nil && now.Mono < vw.next() {
		return false, false
	}
	vw.sought = new(now)
	vouched, ended = vw.take(incarnation)
	return vouched && (last == nil || leased(now, last)), ended
}

// next returns when another look is due, after the first.
func (vw *vouchWatch) next() time.Duration { return vw.sought.Mono + pollEvery }

// take reports whether the operator has vouched for an incarnation, and uses that up.
func (vw *vouchWatch) take(own uint64) (vouched, ended bool) {
	text, err := vfs.ReadFile(vw.home, vouchFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && vw.home.Remove(vouchFile) != nil {
		return false, false
	}
	incarnation, ended := strings.CutSuffix(string(text), endedWord)
	return incarnation == strconv.FormatUint(own, 10), ended
}

// pollVouch is lookForVouch, and has Tick called again when the next look is due.
func (w *Witness) pollVouch(now clock.Instant) bool {
	vouched := w.lookForVouch(now)
	w.alarm.dueBy(w.vouchWatch.next())
	return vouched
}

// lookForVouch reports whether the operator has just vouched, and tells the home lease and the register.
func (w *Witness) lookForVouch(now clock.Instant) bool {
	vouched, ended := w.vouchWatch.look(now, w.incarnation)
	if vouched && ended {
		w.Home.forgive(w.incarnation)
	} else if vouched {
		w.Home.ended = false
	}
	if vouched && w.pairer.paired() {
		w.cfg.Register.Vouch()
	}
	return vouched
}
