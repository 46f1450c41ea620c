package load

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"
)

// Machines do not keep the speed at which they were dealt their work, and a disk may fill. So a host passes pieces that it has
// not begun to the hosts of the archive's other shelves: to one that will be done sooner, or for a piece that has failed, to any with room.

// Pass asks a host to take a piece over.
type Pass struct {
	Archive, Piece int
	// Left is how long the sender needs for all its pieces. Failed says that it cannot build this one.
	Left   time.Duration
	Failed bool
}

// For speed a shelf may gain one in mostTaken of its pieces, since its host must then search them too. It may lose one in
// mostGiven. With much more, the archive would even its shelves out again.
const mostTaken, mostGiven = 4, 3

// pace is how long a builder has lately taken for a record.
type pace struct{ records, seconds float64 }

func (p *pace) add(records int64, took time.Duration) {
	const fading = 0.75
	p.records, p.seconds = fading*p.records+float64(records), fading*p.seconds+took.Seconds()
}

// of returns how long all builders together need for some records, or zero before any piece has ended.
func (p pace) of(records int64) time.Duration {
	return time.Duration(float64(records) * p.seconds / max(p.records, 1) / float64(runtime.GOMAXPROCS(0)) * float64(time.Second))
}

// leftLocked returns how long some tasks will take.
func (l *Loader) leftLocked(tasks []task) (left time.Duration) {
	for _, t := range tasks {
		needs := l.pace.of(t.records)
		if p := t.pieces[t.piece]; p.running() {
			needs = max(needs-time.Since(p.began)/time.Duration(runtime.GOMAXPROCS(0)), 0)
		}
		left += needs
	}
	return left
}

// mayShift reports whether a shelf may have one piece more, or one less, for the sake of speed.
func (b *build) mayShift(by int) bool {
	for _, p := range b.pieces {
		if p.taken {
			by++
		}
		if p.givenTo != "" {
			by--
		}
	}
	return int64(max(by*mostTaken, -by*mostGiven))*b.records*int64(len(b.shelves)) <= b.Corpus.Members[b.Archive].Size
}

// PassOn offers one piece of each archive to one other host. Call it every few seconds.
func (l *Loader) PassOn(ctx context.Context) {
	for _, b := range l.builds {
		to := b.shelves[rand.IntN(len(b.shelves))]
		if l.isHere(to) || slices.Contains(l.lost(), to.Host()) {
			continue
		}
		if t, pass, ok := l.setAside(b, to.Host()); ok && !l.Peers.Pass(ctx, to.Host(), pass) {
			l.taking.Lock()
			t.change(func(p *progress) { p.givenTo = "" })
			l.taking.Unlock()
		}
	}
}

// setAside chooses a piece that has failed, or else the last that waits, and counts it as given to a host.
func (l *Loader) setAside(b *build, to string) (chosen task, _ Pass, ok bool) {
	l.taking.Lock()
	defer l.taking.Unlock()
	tasks, _ := l.tasksLocked() // the builders report an error
	pass := Pass{Archive: b.Archive, Left: l.leftLocked(tasks)}
	for _, t := range tasks {
		if p := t.pieces[t.piece]; t.build == b && !p.running() && !pass.Failed {
			chosen, pass.Piece, pass.Failed = t, t.piece, p.failure != nil
		}
	}
	if chosen.build == nil || !pass.Failed && (pass.Left == 0 || !b.mayShift(-1)) {
		return task{}, pass, false
	}
	chosen.change(func(p *progress) { p.givenTo = to })
	return chosen, pass, true
}

// Take reports whether this host will build a piece that another passes on.
func (l *Loader) Take(pass Pass) bool {
	at := slices.IndexFunc(l.builds, func(b *build) bool { return b.Archive == pass.Archive })
	if at < 0 || !l.started.Load() {
		return false
	}
	l.taking.Lock()
	defer l.taking.Unlock()
	b := l.builds[at]
	t := task{b, pass.Piece, b.shelves[slices.IndexFunc(b.shelves, l.isHere)]}
	tasks, err := l.tasksLocked()
	failing := func(other task) bool { return other.build == b && other.pieces[other.piece].failure != nil }
	room := l.roomBeside(t, tasks)
	if err != nil || room < 0 || slices.ContainsFunc(tasks, failing) {
		return false
	}
	// The margin keeps a piece from coming back. It has one builder, so by itself it takes far longer than its share of all of them.
	share := l.pace.of(t.records)
	done := max(l.leftLocked(tasks)+share+share/2, share*time.Duration(runtime.GOMAXPROCS(0)))
	if !pass.Failed && (done == 0 || done >= pass.Left || !b.mayShift(+1) || room < l.Reserves[l.Disks[t.at.Dir]]) {
		return false
	}
	t.change(func(p *progress) { p.taken, p.givenTo = p.givenTo == "" || p.taken, "" })
	return true
}
