package mirror

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

// Standing is what a Leader needs to know of its node's pledge and witnesses.
type Standing struct {
	// Checked says that the disk is known to hold every acknowledged write.
	Checked bool
	// Unleased says that the node has yet to pass its check, or has no lease, so a copy of it may have taken over.
	Unleased bool
	// Second says that another process of the node may be running. This one then leaves the mirror to that.
	Second bool
	// Named says that the pledge names the mirror, or is about to.
	Named bool
	// ShowsAlone is the last write that reads may show although the mirror has not confirmed it.
	ShowsAlone uint64
	// Paired says that the register brings the mirror its entries. Checked then also says that the node leads.
	Paired bool
	// WentBack says that the data is an earlier copy. It may then not know that the mirror was filled, so writes wait for that.
	WentBack bool
	// Outrun is as in a RestorerConfig.
	Outrun register.Point
	// Saves changes after each save of the witness file, before any write that rests on it.
	Saves uint64
}

// LeaderConfig is what a Leader works with.
type LeaderConfig struct {
	Data    vfs.FS
	Store   *store.Store
	Mirror  ed25519.PublicKey
	Entropy io.Reader
	About   about.About
	// Acknowledged is as for a Restorer.
	Acknowledged uint64
	Standing     func() Standing
	Roster       func() *roster.Roster
	// Mirrored returns the last entry of the register that is shown, and that the connected mirror has confirmed, or zero.
	Mirrored func() uint64
	// GoingBack, if set, reports that accept-loss has yet to take effect. A copy could fetch from the witnesses what is to be given up,
	// and would lack the history that a second accept-loss starts.
	GoingBack func() bool
	// Met is told of the mirror's process before a session ships anything to it.
	Met func(process uint64)
	// Wake asks for a Tick, Changed says that Status has, and Stop asks for the node
	// to be closed, with ErrBehind or ErrSuperseded. None of them may block.
	Wake, Changed func()
	Stop          func(error)
	Log           *slog.Logger
}

// Status is how a node stands with its mirror.
type Status struct {
	// Awaited says that each write waits for the mirror. That begins once a new mirror has been filled.
	Awaited bool
	// Level says that the mirror has also been told that it holds every acknowledged write.
	Level bool
	// Saves is the Standing's, as of the last state that the mirror has stored.
	Saves uint64
	// Roster is the version that the node had when it sent the last round which the mirror has stored.
	Roster uint64
	// Pairs says that the mirror can keep a register.
	Pairs bool
	// Problem says why the mirror is not storing writes as they come, or is nil.
	Problem error
}

// Connecting reports whether the first session has yet to show whether the mirror can take writes.
func (s Status) Connecting() bool {
	return errors.Is(s.Problem, errConnecting) || errors.Is(s.Problem, errUnleased)
}

// Leader is the running node's side of the pair. It is safe for concurrent use, but only one Tick may run at a time.
type Leader struct {
	Port
	cfg LeaderConfig

	mu      sync.Mutex // guards the next two, and is never held over I/O
	status  Status
	waiting []*Ticket // not yet part of a round

	room        atomic.Int64 // as the mirror last reported it
	hold        hold
	ended       atomic.Pointer[register.Point] // as the mirror last reported it
	takesWrites atomic.Bool                    // likewise
	// confirmed is the last batch that the mirror has said it stores.
	confirmed atomic.Uint64
	paired    atomic.Bool // as the last Standing was

	history History // as saved
	state   *state  // the witness file as last read, or nil
	saves   uint64  // Standing.Saves before that
	met     bool    // a mirror has stored this run
	logged  string
	session *session // nil between connections
}

// NewLeader notes the start of a node whose store has just been opened with Mirrored set.
func NewLeader(cfg LeaderConfig) (*Leader, error) {
	history, err := begin(cfg.Data, cfg.Entropy, cfg.Store.Seq(), cfg.Mirror)
	l := &Leader{Port: Port{wake: cfg.Wake}, cfg: cfg, history: history}
	l.status = Status{Awaited: history.Mirror != nil || cfg.Standing().Named, Problem: away(errConnecting)}
	l.room.Store(math.MaxInt64)
	l.followPairing()
	if !l.paired.Load() {
		cfg.Store.Shipped(0, l.status.Awaited)
	}
	cfg.Store.AskBeforeRecords(l.holdsRoom)
	if err == nil {
		err = l.recallMirror()
	}
	return l, err
}

// recallMirror has writes wait for the mirror from now on, and after any restart, if the data may have forgotten that they did.
func (l *Leader) recallMirror() error {
	if l.history.Mirror != nil || !l.cfg.Standing().WentBack {
		return nil
	}
	l.mu.Lock()
	l.status.Awaited = true
	l.mu.Unlock()
	h := l.history
	h.Mirror = l.cfg.Mirror
	if err := h.save(l.cfg.Data); err != nil {
		return err
	}
	l.history = h
	return nil
}

// Status returns the present status without waiting.
func (l *Leader) Status() Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.status
}

// TakesWrites reports whether a paired mirror is connected that would serve a forwarded write.
func (l *Leader) TakesWrites() bool { return l.Up() && l.takesWrites.Load() }

func (l *Leader) update(change func(*Status)) {
	l.mu.Lock()
	before := l.status
	change(&l.status)
	changed := l.status != before
	l.mu.Unlock()
	if changed {
		l.cfg.Changed()
	}
}

// Tick handles what was received, and ships what is new. It is also due whenever the Standing or the roster has changed.
func (l *Leader) Tick(now clock.Instant) time.Duration {
	l.followPairing()
	if err := l.recallMirror(); err != nil {
		l.end(err)
	}
	for _, e := range l.take() {
		if err := l.handle(now, e); err != nil {
			l.end(err)
		}
	}
	if s := l.session; s != nil && !s.greeted && !l.cfg.Standing().Second {
		s.greeted = true
		send(s.conn, message{Hello: &hello{Run: l.history.last().ID}})
	}
	if s := l.session; s != nil && s.welcome != nil && !l.awaitsLease() {
		if err := l.compare(s.welcome); err != nil {
			l.end(err)
		}
	}
	if l.session != nil && l.session.shipping {
		if err := l.ship(now); err != nil {
			l.end(err)
		}
	}
	if s := l.session; s != nil && s.pollAt > now.Mono {
		return s.pollAt - now.Mono
	}
	return idle
}

// Close fails the writes that wait. No Tick may be running.
func (l *Leader) Close() { l.drop(errors.New("the node is stopping")) }

func (l *Leader) handle(now clock.Instant, e event) error {
	s, m := l.session, e.message
	switch {
	case m == nil && e.err == nil:
		if s != nil {
			l.drop(errors.New("connecting again"))
		}
		l.session = &session{conn: e.conn}
	case e.conn == nil && s == nil:
		return e.err
	case s == nil || e.conn != s.conn:
	case e.err != nil:
		return e.err
	case m.Welcome != nil && !s.shipping:
		l.update(func(s *Status) { s.Pairs = m.Pairs })
		return l.compare(m.Welcome)
	case m.Stored != nil:
		return l.confirm(now, m.Stored)
	case m.List || m.Read != nil:
		return s.source.answer(s.conn, m, l.cfg.Data, l.cfg.Store)
	default:
		return errOutOfTurn
	}
	return nil
}

// ErrUnchecked ends a session that came too early. A node that takes writes will accept the next.
var ErrUnchecked = errors.New("the mirror may have taken writes of its own, and is replaced only once this node's data is known to be current")

// ErrGoingBack is likewise.
var ErrGoingBack = errors.New("the mirror is filled only once accept-loss has taken effect at this node")

// ErrCopying is the Problem while the mirror copies the node's files.
var ErrCopying = errors.New("copying to the mirror")

// errUnleased is the Problem while a session waits for the node's lease.
var errUnleased = errors.New("the mirror is brought level only once this node's witnesses have confirmed that no copy of it has taken over")

// awaitsLease reports whether the node may have been superseded, and no register stands guard over the mirror. A mirror whose disk
// is empty or old has forgotten that, and would take this node's history in place of its successor's.
func (l *Leader) awaitsLease() bool { return !l.paired.Load() && l.cfg.Standing().Unleased }

// compare has the mirror copy the node's files, unless the log will do.
func (l *Leader) compare(w *welcome) error {
	s := l.session
	s.welcome = nil
	s.source.close()
	if w.Superseded {
		return ErrSuperseded
	}
	ours, theirs := &survey{History: l.history, Seq: l.cfg.Store.Last(), Log: surveyLog(l.cfg.Store.Mark())}, &w.Survey
	behind, err := mirrorLeads(ours, theirs, l.cfg.Acknowledged)
	after, _ := l.cfg.Store.Unshipped()
	copies := theirs.Damage != "" || theirs.Seq < after || len(l.history.upTo(theirs.Seq)) == 0 || theirs.endsInRegister() && theirs.Seq != ours.Log.ClosedAt || theirs.Log.Open
	if s.paired = l.paired.Load(); s.paired {
		copies = theirs.Damage != "" || theirs.blank() || w.Refill
	}
	switch {
	case theirs.reaches(l.cfg.Standing().Outrun):
		return ErrBehind
	case err != nil:
		return err
	case theirs.Damage != "" && !l.cfg.Standing().Checked: // the damage may hide how much newer the mirror is
		return fmt.Errorf("the mirror's data is damaged (%s), and is replaced only once this node's is known to be current", theirs.Damage)
	case behind && (ours.Log.Open || theirs.endsInRegister()):
		return ErrBehind
	case copies && theirs.endsInRegister() && (!l.cfg.Standing().Checked || !ours.mayRefill(theirs)):
		if copies = false; !s.paired {
			return ErrUnchecked
		}
	case behind && ours.holds(theirs) && theirs.holds(ours):
		l.history.Saves, l.state = theirs.History.Saves, nil // the witnesses have made up for an old state file
	case behind && l.met:
		return ErrSuperseded
	case behind:
		return ErrBehind
	}
	if copies && ours.Log.Open && !l.cfg.Standing().Checked && l.cfg.GoingBack != nil && l.cfg.GoingBack() {
		return ErrGoingBack
	}
	if l.awaitsLease() {
		s.welcome = w
		l.update(func(s *Status) { s.Problem = away(errUnleased) })
		return nil
	}
	if copies {
		l.cfg.Log.Info("copying files to the mirror", "write", ours.Seq, "mirror_write", theirs.Seq, "damage", theirs.Damage)
		l.update(func(s *Status) { s.Problem = away(ErrCopying) })
		send(s.conn, message{Fetch: true})
		return nil
	}
	s.shipping, s.sent, s.roster, s.process = true, theirs.Seq, w.Roster, w.Process
	if s.paired && theirs.Log.Open {
		s.sent = theirs.Log.Shown
	}
	l.cfg.Met(w.Process)
	return nil
}

// end ends the session, if there is one, and says why.
func (l *Leader) end(cause error) {
	l.drop(cause)
	if errors.Is(cause, ErrSuperseded) || errors.Is(cause, ErrBehind) {
		l.cfg.Stop(cause)
	} else if cause.Error() != l.logged {
		l.logged = cause.Error()
		l.cfg.Log.Warn("the mirror is not in step", "writes_wait_for_it", l.Status().Awaited, "error", cause)
	}
}

func (l *Leader) drop(cause error) {
	l.update(func(s *Status) { s.Level, s.Problem = false, away(cause) })
	failed := l.takeWaiting()
	if s := l.session; s != nil {
		l.stopCarrying(s.conn)
		hangUp(s.conn, cause)
		s.source.abandon(l.cfg.Data, cause)
		failed, l.session = append(failed, s.tickets()...), nil
	}
	for _, t := range failed {
		t.finish(Receipt{Err: away(cause)})
	}
}
