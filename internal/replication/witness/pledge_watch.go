package witness

import (
	"time"

	"tidewater/internal/base/clock"
)

const (
	// watchEvery is the interval between watches (see watch).
	watchEvery = 10 * time.Second
	// replaceAfter is how long a witness may stay silent, on top of the lease.
	replaceAfter = 30 * time.Second
)

// watch does the periodic work that is not urgent: it syncs the mark and the heard file, pokes witnesses that are
// behind, chooses replacements for silent, unreachable or badly placed ones, and may request a scan.
func (w *Witness) watch(now clock.Instant) {
	w.nextWatch = now.Mono + watchEvery
	// A failed sync here loses nothing that was promised, and a failing disk shows at the next save or write.
	_, _ = w.mark.sync(), w.wards.heard.sync()
	if w.phase != checked || !w.begun() || !w.pairer.paired() && w.outversioned(now) {
		return
	}
	if !w.vouched {
		w.wards.boundAmnesia()
	}
	if w.chooser.mover.moving(now) {
		return
	}
	w.wishedAt = 0
	w.chooser.findSite()
	w.poller.callRoll(now)
	if w.chooser.review(now) {
		w.nextWatch = now.Mono + retryMost
	}
}
