package core

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/answer"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
	"tidewater/internal/summary/gossip"
	"tidewater/internal/summary/manifest"
)

// replica is one machine's copy of its archive, with the parts that both machines have. It is safe for concurrent use.
type replica struct {
	Store     *store.Store
	Publisher *manifest.Publisher
	Answerer  *answer.Answerer
	Register  *register.Machine
	Shelver   *shelver.Shelver

	cfg     Config
	archive string
	key     register.Key // of the archive's node
	courier *witness.Courier
	gate    *answer.Gate
	errands *mirror.Errands
	stager  *mirror.Stager
	// catchUp, if not nil, takes the roster's steps that witnesses send.
	catchUp func(steps ...[]byte) error
	today   func() gossip.Today

	lapser     lapser
	unshown    unshown
	turnedAway turnedAway
	// gaveUp is when, on the monotonic clock, a write last ended its wait for the mirror or the witnesses in vain.
	gaveUp atomic.Pointer[time.Duration]
}

// openRegister needs the Store and the Publisher. Holds is as in a register.Config.
func (r *replica) openRegister(owner *roster.Member, process uint64, link register.Link, current func() *roster.Roster, holds func(era, seq uint64) bool) (err error) {
	cfg := &r.cfg
	r.key, r.courier = register.KeyOf(owner.Key), witness.NewCourier(r.Publisher, cfg.Net, current)
	r.Store.Cover(r.widen)
	r.errands.Handle(mirror.ShareTiers, r.shareTiers)
	r.Register, err = register.Open(register.Config{
		Archive: register.Archive{Alliance: current().Alliance(), First: r.key}, Key: cfg.Key, Process: process,
		Log: replicaLog{r.Store, r}, Link: link, Witnesses: r.courier, Clock: cfg.Clock, Holds: holds, Failed: cfg.Failed,
		Deleted: func(seq uint64, ids []string) time.Duration {
			wait := r.Answerer.Deleted(cfg.Clock(), seq, ids...)
			if cfg.Replies != nil {
				wait = max(wait, cfg.Replies.Held(ids))
			}
			return wait
		},
		Wake:    func(job register.Job) { cfg.Wake(Talking + Task(job)) },
		Changed: func() { cfg.Wake(Witnessing); r.changed() },
		Shown:   r.turnedAway.changed, TakesOver: r.Store.RefuseArrivedBy,
	})
	if err == nil {
		r.Publisher.SpareLine(r.thinLine)
	}
	return err
}

func (r *replica) widen(records []*record.Record, staged *summary.Outlines) (done func()) {
	if staged == nil {
		return r.Publisher.Widen(records)
	}
	return r.Publisher.WidenByAll(staged)
}

func (r *replica) changed() {
	r.turnedAway.changed()
	r.cfg.Changed()
}

func (r *replica) runRegister(task Task) time.Duration {
	wait := min(r.Register.Run(register.Job(task-Talking)), Idle)
	if task == Talking {
		return wait
	}
	if deadline, pending := r.gate.Release(r.cfg.Clock().Mono); pending && task == Showing {
		return min(wait, deadline)
	}
	return wait
}

// receiveRegister takes a message from a member's machine. One about another archive goes to others, unless that is nil.
func (r *replica) receiveRegister(from wire.ReturnAddress, body []byte, others func(*register.Message)) error {
	m, err := register.Decode(body)
	switch {
	case errors.Is(err, wire.ErrUnsupported):
	case err != nil:
		return err
	case m.Archive == r.key || m.Kind == register.Report && m.Flags&register.Bare != 0:
		if len(m.Steps) > 0 && r.catchUp != nil {
			_ = r.catchUp(m.Steps...) // a step that it cannot take is for its node to bring, or is sent again
		}
		r.courier.Deliver(r.Register, from.Machine, m)
	case others != nil:
		others(m)
	}
	return nil
}

// holdsEntry reports whether the log has the entry of a register that a token names.
func (r *replica) holdsEntry(name, seq uint64) bool {
	run := r.Store.RunOf(seq)
	return run.Epoch != 0 && witness.RunName(run.Epoch, run.Process) == name && seq <= r.Store.Last()
}

func (r *replica) acceptsLoss() bool {
	acknowledged, _ := witness.ReadAcknowledged(r.cfg.Home) // the Witness has read the same files
	return acknowledged.Accepting()
}

// replicaLog is the store as the register's log.
type replicaLog struct {
	*store.Store
	at *replica
}

func (l replicaLog) Add(keep uint64, entries []entry.Entry, mark entry.Mark) error {
	if l.UndoesRestore(entries, l.at.acceptsLoss) {
		return register.ErrUnfit
	}
	err := l.Store.Add(keep, entries, mark)
	if errors.Is(err, store.ErrNotStaged) {
		return fmt.Errorf("%w: %w", register.ErrUnfit, err)
	}
	return err
}

// Sync holds back the receipts of a follower whose flushes have fallen behind. A leader's writes wait for those themselves.
func (l replicaLog) Sync() error {
	if register := l.at.Register; register != nil && !register.Status().State.Leads() {
		_ = l.MakeRoom() // Compacting meets the error too, and reports it
	}
	return l.Store.Sync()
}

// Show also tells the searches of every delete, whichever machine took it.
func (l replicaLog) Show(seq uint64) error {
	entries, err := l.Entries(l.Seq())
	if err == nil {
		l.at.withdrawReplies(entries, seq)
		err = l.Store.Show(seq)
	}
	shown := l.Seq()
	for _, e := range entries {
		if e.Seq > shown || l.at.Answerer == nil {
			break
		}
		if ids, _ := store.DeletedBy(e); len(ids) > 0 { // the store has read it before
			l.at.Answerer.Deleted(l.at.cfg.Clock(), e.Seq, ids...)
		} else if e.Kind == entry.Setup {
			l.inheritIfClosed()
		}
	}
	l.at.unshown.release(shown)
	return err
}

// inheritIfClosed has deletes wait for the searches that the other machine has answered, of which nothing tells once the register is closed.
func (l replicaLog) inheritIfClosed() {
	if open, _ := register.Inspect(l.Mark()); !open {
		l.at.Answerer.Inherit(l.at.cfg.Clock())
	}
}

// unshown is the writes that this machine has proposed, and that the publisher must cover until they are shown.
type unshown struct {
	mu     sync.Mutex
	writes []proposal
}

type proposal struct {
	seq  uint64
	done func()
}

func (u *unshown) add(seq uint64, done func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.writes = append(u.writes, proposal{seq, done})
}

// release ends the writes up to a sequence that is shown, or that others have taken the place of.
func (u *unshown) release(shown uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.writes = slices.DeleteFunc(u.writes, func(p proposal) bool {
		if p.seq <= shown {
			p.done()
		}
		return p.seq <= shown
	})
}
