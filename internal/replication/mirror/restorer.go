package mirror

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

// mirrorWait is how long a node that can do without it waits for its mirror at a start.
// One that is known to lack writes waits for neededWait, in which a mirror that cannot be dialled gets through too.
const mirrorWait, neededWait = 2 * time.Second, 15 * time.Second

// RestorerConfig is what a Restorer works with.
type RestorerConfig struct {
	Data vfs.FS
	// Acknowledged is the last write that an earlier process acknowledged, or the largest number if that is not known.
	Acknowledged uint64
	// Witnessed says that the node's witnesses know of every acknowledged write. A disk that
	// looks sound may then be opened while the mirror is away, since they would find it out.
	Witnessed bool
	// Refill says that the register has found the node to be Behind.
	Refill bool
	// Mirrored is what Behind was told by an earlier process, or zero. Data that ends before it would open only as lost.
	Mirrored uint64
	// Accepting says that the node is about to give up whatever its data lacks.
	Accepting bool
	// Outrun is zero, or an entry of the register that keeps it from doing so. A mirror that has it replaces the data, whatever its history.
	Outrun register.Point
	// Foreign says that the data has a register whose witnesses cannot be asked. Only the mirror can then show it to be current.
	Foreign bool
	// Chain holds the node's rosters, or is nil if they cannot be read, which then keeps the node from opening.
	Chain *roster.Chain
	// Overtaken, if set, is called when the mirror has met a later process of the node. An error keeps the folder as it is.
	Overtaken func() error
	// Replacing, if set, is called before the mirror's records take the place of others, or of a wiped folder. An error keeps the folder as it is.
	Replacing func() error
	// Behind, if set, is told the mirror's last batch before a copy brings later ones. An error keeps the folder as it is.
	Behind func(seq uint64) error
	// Mend, if set, repairs what damage it can without the mirror, and reports whether it did.
	Mend func() bool
	// Background is as for a Follower.
	Background func(func())
	// Wake asks for a Tick. It must not block.
	Wake func()
	Log  *slog.Logger
}

// Restorer makes a node's data folder as new as its mirror's, before anything else uses it.
type Restorer struct {
	Port
	cfg     RestorerConfig
	problem atomic.Pointer[error]

	found    *survey // nil until the folder has been checked
	recheck  recheck
	goOnAt   time.Duration
	answered bool // the mirror has spoken, so its word counts
	conn     Conn
	fetcher  *fetcher
	theirs   uint64 // the mirror's last batch
	copied   bool
	handed   bool // the mirror has been sent the node's roster on this connection
}

// NewRestorer returns a Restorer whose first Tick is due.
func NewRestorer(cfg RestorerConfig) *Restorer {
	r := &Restorer{Port: Port{wake: cfg.Wake}, cfg: cfg}
	r.report(errConnecting)
	return r
}

// Problem says what the Restorer is waiting for, and is nil once the folder may be opened. It is safe for concurrent use.
func (r *Restorer) Problem() error { return *r.problem.Load() }

// Copied reports whether the mirror's store may have replaced the node's, and where it ends.
func (r *Restorer) Copied() (seq uint64, copied bool) { return r.theirs, r.copied }

func (r *Restorer) report(cause error) {
	if cause != nil && r.cfg.Foreign && !r.answered {
		cause = fmt.Errorf("%w (%w)", ErrForeign, cause)
	} else if cause != nil {
		cause = away(cause)
	}
	r.problem.Store(&cause)
}

// Tick does what is due, and returns the time until it is due again.
func (r *Restorer) Tick(now clock.Instant) time.Duration {
	wait := r.step(now)
	if r.conn != nil || r.Problem() == nil {
		return wait
	}
	due, after := r.recheck.due(now.Mono, r.found)
	if due {
		r.found = nil
	}
	return min(wait, after)
}

func (r *Restorer) step(now clock.Instant) time.Duration {
	for _, e := range r.take() {
		if r.Problem() == nil {
			break
		}
		if err := r.handle(now, e); err != nil {
			r.end(err)
		}
	}
	if r.Problem() == nil || r.answered || r.cfg.Foreign || r.check() != nil || r.found.Damage != "" || r.found.blank() ||
		!r.found.Log.Open && (!r.cfg.Witnessed || r.found.Seq < r.cfg.Acknowledged) {
		return idle
	}
	if r.found.Seq < r.cfg.Mirrored && !r.cfg.Accepting {
		return idle
	}
	if r.goOnAt == 0 {
		if r.goOnAt = now.Mono + mirrorWait; r.cfg.Refill || r.cfg.Accepting {
			r.goOnAt = now.Mono + neededWait
		}
	}
	if now.Mono < r.goOnAt {
		return r.goOnAt - now.Mono
	}
	r.cfg.Log.Warn("starting without the mirror", "error", r.Problem())
	r.end(nil)
	return idle
}

func (r *Restorer) end(cause error) {
	if r.conn != nil && errors.Is(cause, vfs.ErrCorrupt) {
		hangUp(r.conn, cause)
	} else if r.conn != nil {
		r.conn.Close()
	}
	if r.fetcher.close(); r.fetcher != nil && cause != nil {
		r.found = nil // the copy may have stopped in its swap
	}
	r.conn, r.fetcher = nil, nil
	r.report(cause)
}

// check surveys the folder, unless it has.
func (r *Restorer) check() (err error) {
	if r.found != nil {
		return nil
	}
	r.found, err = folder{r.cfg.Data}.surveyMending(r.cfg.Mend)
	return err
}

func (r *Restorer) handle(now clock.Instant, e event) error {
	switch m := e.message; {
	case m == nil && e.err == nil:
		r.end(r.Problem())
		r.conn, r.handed = e.conn, false
		send(r.conn, message{Hello: &hello{}})
		return nil
	case e.conn != r.conn:
		return nil
	case e.err != nil:
		r.answered = r.answered || errors.Is(e.err, errTaken)
		if taken := (takenRefusal{}); errors.As(e.err, &taken) {
			return r.hearTaken(taken.welcome)
		}
		return e.err
	case m.Welcome != nil && r.fetcher == nil:
		r.answered = true
		if err := r.learnRoster(m.Welcome); err != nil {
			return err
		}
		return r.compare(now, &m.Welcome.Survey, m.Welcome.Roster, r.otherAlliance(m.Welcome))
	case r.fetcher == nil:
		return errOutOfTurn
	}
	done, err := r.fetcher.take(e.message)
	r.copied = r.copied || len(r.fetcher.wanted) == 0
	if done {
		r.cfg.Log.Info("caught up from the mirror", "from_write", r.found.Seq, "to_write", r.theirs, "bytes", r.fetcher.total, "damage", r.found.Damage)
		r.end(nil)
	} else if err == nil {
		r.report(fmt.Errorf("copying from the mirror, with %s", r.fetcher.progress()))
	}
	return err
}

// learnRoster takes the steps that the mirror has and the node lacks. A node whose folder is from when it was alone has
// nobody else to ask, and would take itself for the whole alliance.
func (r *Restorer) learnRoster(w *welcome) error {
	if r.cfg.Chain == nil || w.Roster == 0 || r.cfg.Chain.Current().Includes(w.Roster) {
		return nil
	}
	ours := r.cfg.Chain.Current()
	errLater := fmt.Errorf("the mirror has roster %d, which this node lacks: copy the steward's current roster.pem into the node's folder, and restart it",
		roster.NumberOf(w.Roster))
	entries, err := roster.SplitFile(w.RosterFile)
	if err != nil {
		if roster.NumberOf(w.Roster) > ours.Number && len(ours.Members) <= pledge.MinWitnesses {
			return errLater
		}
		return nil
	}
	if !bytes.Equal(entries[0], ours.Entries(0)[0]) {
		return nil // see otherAlliance
	}
	switch _, err := r.cfg.Chain.Extend(entries...); {
	case errors.Is(err, roster.ErrFork): // the node's new stewards have dropped those steps
		return nil
	case errors.Is(err, roster.ErrForged): // only the operator may bring a takeover
		if theirs, err := roster.ParseFile(w.RosterFile); err == nil && !theirs.HasStewardsOf(ours) {
			return nil // each has one that the other lacks; see otherAlliance
		}
		return errLater
	default:
		return err
	}
}

// ErrForeign keeps a node from opening data whose register is of another charter, until it has met its mirror.
var ErrForeign = errors.New("this data is from under another charter or key, where its mirror may have taken writes without it. " +
	"Under a new charter, start that mirror, and name it in this node's settings; if neither can be dialled, both need a roster that admits it. " +
	"Under a new key, put the data back and drop the mirror first; " +
	"if the old key is already removed, take the data of the later machine, as `tidewater export --dir` shows it. " +
	"If this is that data, or the mirror's is gone, stop the node and run `tidewater accept-loss --without-mirror`")

// errUndoesRestore keeps a restored node from a log that gives its records up again.
var errUndoesRestore = errors.New("the mirror has given up records since the restored backup was made, so neither was changed. " +
	"To go back to the backup, which loses every write since, stop both, move the mirror's data folder away, and run `tidewater accept-loss` in the node's. " +
	"To keep the later writes instead, stop the node, and move its data folder away")

// errOldRoster keeps a node with a foreign register waiting for a mirror that does not take its roster, as one of release 0.4.0 does not.
var errOldRoster = errors.New("the mirror could still take writes under its old roster. Stop it, copy this node's roster.pem into its folder, " +
	"delete the file `roster` there if there is one, and start it")

// errOtherAlliance stops a folder that is older than its mirror's from choosing between their charters.
var errOtherAlliance = errors.New("the mirror has a later copy than this node, and its roster is of another alliance, or of other stewards. Copy the steward's current roster.pem " +
	"into the folder of whichever has the old one, delete the file `roster` there if there is one, and restart it")

// otherAlliance reports whether the mirror's roster has another charter or takeover than the node's, or may have and no member would say so.
func (r *Restorer) otherAlliance(w *welcome) bool {
	if r.cfg.Chain == nil || w.Roster == 0 || r.cfg.Chain.Current().Includes(w.Roster) {
		return false
	}
	ours := r.cfg.Chain.Current()
	if entries, err := roster.SplitFile(w.RosterFile); err == nil {
		_, err := ours.With(entries...)
		return errors.Is(err, roster.ErrForged)
	}
	return len(ours.Members) <= pledge.MinWitnesses
}

// overtakenAt reports whether the mirror has met a later process of the node than the folder's last.
func (r *Restorer) overtakenAt(theirs *survey) (overtaken bool, err error) {
	at := theirs.History.index(r.found.History.last().ID)
	if overtaken = at >= 0 && at < len(theirs.History.Runs)-1; overtaken && r.cfg.Overtaken != nil {
		err = r.cfg.Overtaken()
	}
	return overtaken, err
}

// hearTaken learns from a mirror that serves another process whether the node has moved there.
func (r *Restorer) hearTaken(w *welcome) error {
	err := cmp.Or(r.learnRoster(w), r.check())
	if err == nil {
		_, err = r.overtakenAt(&w.Survey)
	}
	return cmp.Or(err, error(errTaken))
}

func (r *Restorer) compare(now clock.Instant, theirs *survey, theirRoster uint64, otherAlliance bool) error {
	if err := r.check(); err != nil {
		return err
	}
	ours, f := r.found, folder{r.cfg.Data}
	overtaken, err := r.overtakenAt(theirs)
	if err != nil {
		return err
	}
	behind, err := mirrorLeads(ours, theirs, r.cfg.Acknowledged)
	outrun := theirs.reaches(r.cfg.Outrun) && theirs.outruns(ours)
	if outrun {
		behind = true
	} else if err != nil {
		return err
	}
	if theirs.Loss > ours.Seq && store.AsRestored(vfs.Sub(r.cfg.Data, datadir.StoreDir), ours.Seq) {
		return errUndoesRestore
	}
	if r.cfg.Foreign && (theirs.blank() || theirs.Damage != "") {
		return ErrForeign
	}
	behind = behind || r.cfg.Refill && theirs.mayRefill(ours) || r.cfg.Foreign && theirs.outruns(ours)
	if otherAlliance && (behind || overtaken) {
		return errOtherAlliance
	}
	// The node forgets a foreign register when it opens. The mirror must have left that for good by then, or it could still lead it.
	if r.cfg.Foreign && (theirRoster == 0 || !r.cfg.Chain.Current().Includes(theirRoster)) {
		if r.handed {
			return errOldRoster
		}
		r.handed = true
		send(r.conn, message{Hello: &hello{Roster: r.cfg.Chain.Current().File()}})
		return nil
	}
	if !behind {
		f.dropStaged()
		r.end(nil)
		return nil
	}
	if r.cfg.Behind != nil && theirs.Seq > ours.Seq {
		if err := r.cfg.Behind(theirs.Seq); err != nil {
			return err
		}
	}
	stateOnly := ours.Damage == "" && !theirs.Log.Open && ours.holds(theirs) && theirs.holds(ours)
	if knownEmpty := ours.Seq == 0 && ours.Damage == "" && !ours.blank(); r.cfg.Replacing != nil && (!stateOnly && !knownEmpty || outrun) {
		if err := r.cfg.Replacing(); err != nil {
			return err
		}
	}
	r.theirs, r.fetcher = theirs.Seq, newFetcher(now, f, r.conn, ours.Damage != "" || !theirs.holds(ours), r.cfg.Background)
	r.fetcher.stateOnly = stateOnly
	return nil
}
