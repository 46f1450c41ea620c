package mirror

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// errTaken refuses a second process while the first is connected.
const errTaken = refusal("the mirror is serving another process with this node's key")

// Host is the rest of a mirror's process. A Follower calls it from Tick.
type Host interface {
	// Opened gives the store, which is valid until the next call. That gives nil before the store is closed.
	Opened(*store.Store)
	// StateSaved says that the witness file has changed.
	StateSaved() error
	// Deleted registers that the store lacks ids since batch seq, and returns how long searches may still return them.
	Deleted(seq uint64, ids []string) time.Duration
	// Roster returns nil if there is no roster yet, and TakeRoster stores a roster file.
	Roster() *roster.Roster
	TakeRoster(file []byte) error
}

// FollowerConfig is what a Follower works with.
type FollowerConfig struct {
	Data    vfs.FS
	Archive string
	Host    Host
	// Process tells this process from any other with the mirror's key.
	Process uint64
	Clock   clock.Clock // for the store
	// NextClock and SoleClock are as in a store.Config.
	NextClock func(record.Time) record.Time
	SoleClock func() bool
	// Described, if set, stores the archive's description.
	Described func(about.About)
	// RanWith, if set, is told the version of the roster of a node that is current.
	RanWith func(version uint64)
	// Unseated, if set, reports that the stored roster does not admit this mirror, and that it has left its register.
	Unseated func() bool
	// TakesWrites, if set, reports whether the mirror serves the writes that its node forwards.
	TakesWrites func() bool
	// Mend, if set, repairs what damage it can without the node, and reports whether it did.
	Mend func() bool
	// Reserve, if set, is what Data draws on when the disk is full. The node is then told how much room there is beside it.
	Reserve *vfs.Reserve
	// Background, if set, starts a function on another goroutine, so that a copy need not stop while each file is checked.
	Background func(func())
	// Wake asks for a Tick, and WakeStore for calls of the store's Maintain. Neither may block.
	Wake, WakeStore func()
	Spare           store.Spare
	Shelves         shelf.Host
	Log             *slog.Logger
}

// Follower is the mirror's side of the pair. Only its Port and the methods that say so are safe for concurrent use.
type Follower struct {
	Port
	cfg FollowerConfig
	// current is set once the store holds every acknowledged write, inStep while
	// the node of the present session says so, and following once it has been shipped to.
	current, inStep, following atomic.Bool
	wantsRefill                atomic.Bool
	problem                    atomic.Pointer[error]
	confirmed                  atomic.Uint64

	found   *survey      // nil until the folder has been checked
	store   *store.Store // nil while the folder is blank, damaged or being replaced
	recheck recheck
	// inherited is when the searches that were answered before the store was opened are over.
	inherited time.Duration

	conn    Conn
	run     string
	pairs   bool // the node can keep a register
	refill  bool // the next Welcome asks for its files
	fetcher *fetcher
	source  source
	ships   []*ship // those that the next sync covers

	nodeRoster uint64 // the version of the node's, as of its last round
}

// NewFollower returns a Follower whose first Tick is due.
func NewFollower(cfg FollowerConfig) *Follower {
	f := &Follower{Port: Port{wake: cfg.Wake}, cfg: cfg}
	f.report(errors.New("waiting for the node to connect"))
	return f
}

// Current reports whether the store holds every write that was acknowledged while the node's pledge named this mirror. It is safe for concurrent use.
func (f *Follower) Current() bool { return f.current.Load() }

// InStep reports whether a node is connected that acknowledges nothing without this mirror. It is safe for concurrent use.
func (f *Follower) InStep() bool { return f.inStep.Load() }

// Confirmed returns the last write that the node has been told the store holds. It is safe for concurrent use.
func (f *Follower) Confirmed() uint64 { return f.confirmed.Load() }

// Following reports whether the store's files may be merged: another copy would have to bring them all again. It is safe for concurrent use.
func (f *Follower) Following() bool { return f.following.Load() }

// Problem says what the mirror last waited for. It is safe for concurrent use.
func (f *Follower) Problem() error { return *f.problem.Load() }

func (f *Follower) report(err error) { f.problem.Store(&err) }

// Tick handles what was received. Ships that arrived together share a sync.
func (f *Follower) Tick(now clock.Instant) time.Duration {
	if f.found == nil {
		if err := f.open(now); err != nil {
			f.report(err)
		}
	}
	for _, e := range f.take() {
		if e.conn == f.conn && e.message != nil && e.message.Ship != nil && f.fetcher == nil {
			f.ships = append(f.ships, e.message.Ship)
			continue
		}
		f.check(f.storeShips(now))
		f.check(f.handle(now, e))
	}
	f.check(f.storeShips(now))
	if f.wantsRefill.Swap(false) && f.Up() {
		f.refill = true
		hangUp(f.conn, errors.New("the mirror lacks writes that only a copy of the node's files can bring"))
		f.end()
	}
	if f.conn != nil {
		return idle
	}
	due, after := f.recheck.due(now.Mono, f.found)
	if due {
		f.found = nil
	}
	return after
}

// Close releases the disk.
func (f *Follower) Close() error {
	f.end()
	return f.closeStore()
}

// check ends the session at an error.
func (f *Follower) check(err error) {
	if err == nil {
		return
	}
	f.cfg.Log.Error("cannot store what the node sent", "error", err)
	f.report(err)
	hangUp(f.conn, fmt.Errorf("at the mirror: %w", err))
	if datadir.SuspectAfter(f.cfg.Data, err); f.fetcher != nil || errors.Is(err, vfs.ErrCorrupt) {
		_ = f.closeStore()
		f.found = nil
	}
	f.end()
}

func (f *Follower) end() {
	f.stopCarrying(f.conn)
	f.fetcher.close()
	f.source.close()
	f.inStep.Store(false)
	f.conn, f.fetcher, f.ships = nil, nil, nil
}

// open checks the folder unless it has, and opens the store if it is sound and not blank.
func (f *Follower) open(now clock.Instant) (err error) {
	if f.found == nil {
		if f.found, err = (folder{f.cfg.Data}).surveyMending(f.cfg.Mend); err != nil {
			return err
		}
	}
	if f.found.Damage != "" || f.found.blank() {
		return nil
	}
	return f.openStore(now)
}

func (f *Follower) openStore(now clock.Instant) error {
	if f.store != nil {
		return nil
	}
	s, err := store.Open(store.Config{FS: vfs.Sub(f.cfg.Data, datadir.StoreDir), Archive: f.cfg.Archive, Wake: f.cfg.WakeStore, Spare: f.cfg.Spare, Clock: f.cfg.Clock, NextClock: f.cfg.NextClock, SoleClock: f.cfg.SoleClock, Process: f.cfg.Process, Shelves: f.cfg.Shelves})
	if err != nil {
		return err
	}
	if err := f.cfg.Host.StateSaved(); err != nil {
		return errors.Join(err, s.Close())
	}
	f.store, f.inherited = s, now.Mono+ask.MaxDeadline+ask.Hold
	f.cfg.Host.Opened(s)
	return nil
}

func (f *Follower) closeStore() error {
	if f.store == nil {
		return nil
	}
	f.current.Store(false)
	f.following.Store(false)
	f.cfg.Host.Opened(nil)
	s := f.store
	f.store = nil
	return s.Close()
}

func (f *Follower) handle(now clock.Instant, e event) error {
	switch m := e.message; {
	case m != nil && m.Hello != nil:
		return f.greet(now, e.conn, m)
	case f.conn == nil || e.conn != f.conn:
	case e.err != nil:
		f.cfg.Log.Info("the node has disconnected", "cause", e.err)
		f.report(fmt.Errorf("the node has disconnected: %w", e.err))
		f.source.abandon(f.cfg.Data, e.err)
		f.conn.Close()
		f.end()
	case m == nil:
	case f.fetcher != nil:
		return f.fetch(now, m)
	case m.Fetch && f.run != "":
		f.fetcher = newFetcher(now, folder{f.cfg.Data}, f.conn, f.found.Damage != "", f.cfg.Background)
		return f.closeStore()
	case (m.List || m.Read != nil) && f.store != nil:
		return f.source.answer(f.conn, m, f.cfg.Data, f.store)
	default:
		return errOutOfTurn
	}
	return nil
}

// greet begins a session, unless another process has one. No older process can then change anything more.
// A session outlives its process only until the link notices, so a restart is not kept waiting for long.
func (f *Follower) greet(now clock.Instant, conn Conn, m *message) error {
	run := m.Hello.Run
	if f.found != nil {
		if at := f.found.History.index(run); at >= 0 && at < len(f.found.History.Runs)-1 {
			send(conn, message{Welcome: &welcome{Superseded: true}})
			conn.Close()
			return nil
		}
	}
	if f.conn != nil && f.conn != conn {
		if f.run != run && f.run != "" {
			f.turnAway(conn, run)
			return nil
		}
		f.conn.Close()
		f.end()
	}
	f.conn, f.run, f.pairs = conn, run, m.Pairs
	if m.Hello.Roster != nil {
		if err := f.cfg.Host.TakeRoster(m.Hello.Roster); err != nil {
			return err
		}
		f.cfg.Host.Opened(f.store) // which ends its part in the former roster's register, so that the Welcome is final
	}
	return f.welcome(now)
}

// turnAway refuses a second process. One that has yet to open its folder is told enough to see whether a move has left it behind.
func (f *Follower) turnAway(conn Conn, run string) {
	m := message{Problem: errTaken.Error()}
	if known := f.cfg.Host.Roster(); run == "" && known != nil && f.found != nil {
		m.Welcome = &welcome{Survey: survey{History: f.found.History}, Roster: known.Version(), RosterFile: known.File()}
	}
	send(conn, m)
	conn.Close()
}

func (f *Follower) welcome(now clock.Instant) error {
	if err := f.open(now); err != nil {
		return err
	}
	if f.store != nil {
		f.found.Seq, f.found.Log, f.found.Loss = f.store.Last(), surveyLog(f.store.Mark()), f.store.LastLoss()
	}
	f.found.Current = f.Current()
	f.cfg.Log.Info("the node has connected", "write", f.found.Seq, "damage", f.found.Damage)
	f.report(errors.New("waiting until the node knows its disk to be current, and has sent what this one lacks"))
	w := &welcome{Survey: *f.found, Process: f.cfg.Process, Refill: f.refill}
	f.refill = false
	if known := f.cfg.Host.Roster(); known != nil {
		if w.Roster = known.Version(); f.run == "" {
			w.RosterFile = known.File()
		}
	}
	f.nodeRoster = w.Roster // or the node will send its own
	send(f.conn, message{Welcome: w})
	return nil
}

func (f *Follower) fetch(now clock.Instant, m *message) error {
	done, err := f.fetcher.take(m)
	if !done {
		f.report(fmt.Errorf("copying from the node, with %s", f.fetcher.progress()))
		return err
	}
	f.cfg.Log.Info("copied the node's files", "bytes", f.fetcher.total)
	// Each file has just been checked.
	history, err := loadHistory(f.cfg.Data)
	if f.found = (&survey{History: history}); err == nil {
		err = f.open(now)
	}
	if err != nil {
		return err
	}
	f.fetcher = nil
	return f.welcome(now)
}

// storeShips stores the ships that wait, and says so.
func (f *Follower) storeShips(now clock.Instant) error {
	ships := f.ships
	if f.ships = nil; len(ships) == 0 {
		return nil
	}
	if f.found.Damage != "" || f.run == "" {
		return errOutOfTurn
	}
	if err := f.openStore(now); err != nil {
		return err
	}
	var commits []byte
	for i, s := range ships {
		if s.Runs != nil {
			if err := f.saveHistory(f.found.History.withRuns(s.Runs)); err != nil {
				return err
			}
		}
		if commits == nil {
			commits = s.Commits
		} else {
			commits = append(commits, s.Commits...)
		}
		if s.State == nil && i+1 < len(ships) && ships[i+1].Runs == nil {
			continue
		}
		if len(commits) > 0 {
			if err := f.store.Follow(commits); err != nil {
				return err
			}
		}
		if err := f.saveState(s.State); err != nil {
			return err
		}
		commits = nil
	}
	return f.confirm(now, ships)
}

func (f *Follower) saveHistory(h History) error {
	err := h.save(f.cfg.Data)
	if err == nil {
		f.found.History = h
	}
	return err
}

func (f *Follower) saveState(s *state) error {
	if s == nil {
		return nil
	}
	if len(s.File) > 0 {
		if err := vfs.WriteFile(f.cfg.Data, datadir.WitnessFile, s.File); err != nil {
			return err
		}
	}
	if err := f.cfg.Host.StateSaved(); err != nil {
		return err
	}
	return f.saveHistory(f.found.History.withState(s))
}

func (f *Follower) takeRoster(file []byte) error {
	f.nodeRoster = 0
	if r, err := roster.ParseFile(file); err == nil { // the Host reports a bad file
		f.nodeRoster = r.Version()
	}
	return f.cfg.Host.TakeRoster(file)
}

// confirm replies to ships that the store holds.
func (f *Follower) confirm(now clock.Instant, ships []*ship) error {
	f.found.Seq = f.store.Seq()
	f.confirmed.Store(f.found.Seq)
	reply := stored{Ships: len(ships), Seq: f.found.Seq, TakesWrites: f.cfg.TakesWrites != nil && f.cfg.TakesWrites()}
	for _, s := range ships {
		if s.Roster != nil {
			if err := f.takeRoster(s.Roster); err != nil {
				return err
			}
		}
		if s.Current && f.cfg.RanWith != nil {
			f.cfg.RanWith(f.nodeRoster)
		}
		if s.About != nil && f.cfg.Described != nil {
			f.cfg.Described(*s.About)
		}
		if s.Unasked {
			f.inherited = 0
		}
		for _, ids := range s.Deletes {
			reply.Waits = append(reply.Waits, max(f.cfg.Host.Deleted(reply.Seq, ids), f.inherited-now.Mono))
		}
		if s.Current && !f.inStep.Swap(true) {
			f.current.Store(true)
			f.cfg.Log.Info("in step with the node", "write", reply.Seq)
		}
	}
	if f.cfg.Unseated != nil && f.cfg.Unseated() {
		reply.Ended = new(lastEntry(f.store, f.store.Last()))
	}
	if reserve := f.cfg.Reserve; reserve != nil {
		forDeletes := datadir.ReserveSize(f.store.SegmentBytes())
		size, err := reserve.Resize(forDeletes + ships[len(ships)-1].Hold)
		if reply.Room, reply.Held = new(int64), new(max(size-forDeletes, 0)); err == nil {
			*reply.Room = f.cfg.Data.Room()
		}
	}
	if send(f.conn, message{Stored: &reply}); f.pairs {
		f.carry(f.conn)
	}
	if !f.following.Swap(true) {
		folder{f.cfg.Data}.dropStaged()
		f.cfg.WakeStore()
	}
	return nil
}
