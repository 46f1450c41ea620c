package core

import (
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/answer"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// WriteState is what a Write does in its next step. Their order is what makes an acknowledgement safe.
type WriteState uint8

// The states of a Write. It passes through them in order, skips those that it does not need, and may end in any.
const (
	// TurnedAway waits out a refusal that normally ends in a moment. Only Admitting and Storing lead back to it.
	TurnedAway WriteState = iota
	// Admitting has the pledge admit the records, so a silent node is never ruled out wrongly, and widens
	// the summary, so no beat vouches for a manifest that lacks them.
	Admitting
	// Storing syncs them to the store.
	Storing
	// Stored tells the searches of any deletes, and hands the write on.
	Stored
	// AwaitingMirror lasts until the mirror has synced the write too, and its searches see it.
	AwaitingMirror
	// AwaitingWitnesses begins once the mark has the sequence, so a rolled-back data folder is noticed. It lasts until a write
	// quorum have synced the summary and the sequence. They can then describe a silent node, show up a rolled-back machine, and
	// stop an outdated copy. If that took long, it leads back to AwaitingMirror, once.
	AwaitingWitnesses
	// AwaitingLeases lasts until it is known when any other process of the mirror, such as a copy of its folder, stops answering.
	AwaitingLeases
	// Staging lasts until the other machine has the segment of a large write, or is away. It leads back to Storing.
	Staging
	// AwaitingRegister takes the place of all from Stored on, if the archive's machines are paired. Storing has then only proposed the
	// entry. It lasts until that is shown.
	AwaitingRegister
	// Holding waits out those leases and, for a delete, the searches that hold its records on either machine. The outcome is final.
	Holding
	// Ended allows the reply.
	Ended
)

// Works reports whether the state's step uses the CPU or the disk, and leads to another state without waiting.
func (s WriteState) Works() bool { return Admitting <= s && s <= Stored }

// Write is one batch on its way to a reply. One goroutine at a time may use it.
type Write struct {
	at     *replica
	member *Member // nil at a second machine
	state  WriteState
	wake   func()
	err    error
	token  planner.Token
	patience

	ops     []store.Op
	records []*record.Record
	deleted []string // or hidden; from Stored on, only if the outcome says that they are
	bytes   int64    // of the records in the log, at most
	// queued says that the batch has had its place in the store's queue. It is then never tried again, since later writes of its records have been let go.
	queued bool
	// mayQueue is set by MayQueue, which is about another queue. So is mayOwe, even beside a mirror: a write that owes has had its rounds.
	mayQueue, mayOwe bool

	admitted
	prepared
	shipped *mirror.Ticket   // nil unless the mirror has yet to reply
	receipt mirror.Receipt   // its last reply, with the longest Held
	ticket  *register.Ticket // nil unless writes are witnessed
	quorum  bool             // a write quorum of witnesses have stored the write
	holds
}

// EarlierDeletes returns an op that is written alone and changes nothing. It waits as a second attempt
// at every earlier delete would, for a client that no longer knows their ids.
func EarlierDeletes() store.Op {
	return store.Op{Kind: store.Delete, ID: answer.AnyID, MayBeAbsent: true}
}

// HiddenAlready returns an op that changes nothing, and waits as hiding a record does. Such ops come after all others of their write.
func HiddenAlready(id string) store.Op { return store.Op{Kind: store.Entry, ID: id} }

// Changes returns the ops of a write but for those of HiddenAlready.
func Changes(ops []store.Op) []store.Op {
	for len(ops) > 0 && ops[len(ops)-1].Kind == store.Entry && ops[len(ops)-1].ID != "" {
		ops = ops[:len(ops)-1]
	}
	return ops
}

// opOverhead is more than the log adds to a record and its id.
const opOverhead = 32

// NewWrite returns a Write whose first step is due. Lined is how long the batch has stood in line behind others.
// Wake says that a step is due early, and must not block.
func (m *Member) NewWrite(ops []store.Op, lined time.Duration, wake func()) *Write {
	w := m.newWrite(ops, lined, wake)
	w.member = m
	return w
}

func (r *replica) newWrite(ops []store.Op, lined time.Duration, wake func()) *Write {
	w := &Write{at: r, state: Admitting, wake: wake, ops: Changes(ops), records: make([]*record.Record, 0, len(ops))}
	for _, op := range ops[len(w.ops):] {
		w.deleted = append(w.deleted, op.ID)
	}
	for _, op := range ops {
		if op.Restricts() {
			w.noteRestricted(op.Record)
		}
		if op.Kind == store.Delete {
			w.deleted = append(w.deleted, op.ID)
		} else if op.Kind != store.Entry {
			w.records, w.bytes = append(w.records, op.Record), w.bytes+int64(len(op.Record.JSON)+len(op.Record.ID)+opOverhead)
		}
	}
	w.beginWaiting(lined, len(ops) >= LongWrite || w.bytes >= longBytes)
	if len(ops) > 0 && ops[0].Queued != nil {
		letGo := ops[0].Queued
		ops[0].Queued = func() {
			w.queued = true
			letGo()
		}
	}
	if len(ops) == 1 && ops[0].MayBeAbsent && ops[0].ID == answer.AnyID {
		w.ops = nil
	}
	return w
}

// noteRestricted has the write of a hidden record wait as its delete would, whatever it replaces. An earlier attempt may have
// hidden it already, while searches still hold the record that was there before.
func (w *Write) noteRestricted(r *record.Record) {
	earliest := record.Time(w.at.cfg.Clock().Wall) // that the archive's clock can be at this write
	if w.at.Store != nil {
		earliest = min(earliest, w.at.Store.Clock())
	}
	if r != nil && property.AccessOf(r).At(earliest) != property.Public {
		w.deleted = append(w.deleted, r.ID)
	}
}

// State returns what the next step does.
func (w *Write) State() WriteState { return w.state }

// Step does the work of the present state, and returns how long until the next step is due. That is zero if the state has changed.
func (w *Write) Step() (wait time.Duration) {
	switch w.state {
	case TurnedAway:
		w.waited, w.state = w.now()-w.began, Admitting
		w.at.turnedAway.remove(w)
	case Admitting:
		return w.admit()
	case Storing:
		return w.store()
	case Stored:
		w.handOn()
	case AwaitingMirror:
		return w.awaitMirror()
	case AwaitingWitnesses:
		return w.awaitWitnesses()
	case AwaitingLeases:
		return w.awaitLeases()
	case Staging:
		return w.awaitStaging()
	case AwaitingRegister:
		return w.awaitRegister()
	case Holding:
		return w.hold()
	case Ended:
	}
	return 0
}

// Abandon ends a write that is waiting, and is not yet Holding, with the error of that wait.
func (w *Write) Abandon() {
	switch w.state {
	case TurnedAway:
		w.at.turnedAway.remove(w)
		w.end(w.err)
	case AwaitingMirror:
		w.end(w.member.mirrorLate())
	case Staging:
		w.discardBatch()
		w.end(mirror.ErrAway)
	default:
		if w.ticket != nil {
			w.ticket.Abandon()
		}
		w.endUnacknowledged(witness.ErrUnwitnessed)
	}
}

// end ends the write with no token.
func (w *Write) end(err error) {
	w.stopWaiting()
	w.state, w.err, w.token = Ended, err, planner.Token{}
}

// Ack is the outcome of a write that reached the store.
type Ack struct {
	Token planner.Token
	// Wait is the longest that the reply must still be held back.
	Wait  time.Duration
	write *Write
}

// Outcome returns what the reply says, from Holding on. A refusal by the store comes with an Ack too. It tells
// of earlier writes, which may still be waiting: the first attempt of a delete, say.
func (w *Write) Outcome() (Ack, error) {
	if w.state != Holding {
		return Ack{Token: w.token}, w.err
	}
	return Ack{w.token, max(w.heldUntil()-w.now(), 0), w}, w.err
}

// Hold takes a step of a write that is Holding. The reply may be sent once it returns zero, and otherwise it is due again after that long.
func (a Ack) Hold() time.Duration {
	if a.write == nil {
		return 0
	}
	return a.write.Step()
}

// Registered reports whether the write was last admitted to the archive's register.
func (w *Write) Registered() bool { return w.registered }

// Witnessed reports whether a write quorum of witnesses have stored the write.
func (w *Write) Witnessed() bool { return w.quorum }

func (w *Write) now() time.Duration { return w.at.cfg.Clock().Mono }
