package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/record"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/answer"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

// ErrNoReply is the outcome of a request to a node that is not running.
var ErrNoReply = errors.New("the node did not reply")

// Put returns the operation that writes a record with a point, or with no geometry if at is nil.
// The serial number makes its time, and so tells it from every other record.
func Put(id, text string, at *[2]float64, serial int) store.Op {
	return putDated(id, text, at, fmt.Sprintf(`"datetime":%q`, timeOf(serial)))
}

func timeOf(serial int) record.Time {
	return record.TimeOf(time.Date(2020, 1, 1, serial, 0, 0, 0, time.UTC))
}

// putDated is Put with the properties that give the record's time, as JSON.
func putDated(id, text string, at *[2]float64, times string) store.Op {
	geometry := "null"
	if at != nil {
		geometry = fmt.Sprintf(`{"type":"Point","coordinates":[%.4f,%.4f]}`, at[0], at[1])
	}
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":%s,"properties":{%s,"title":%q}}`, id, geometry, times, text))
	if err != nil {
		panic(err)
	}
	return store.Op{ID: id, Record: r}
}

// Write sends the node a batch. The result is filled in as the world advances,
// and is never Done if the node dies first.
func (n *Node) Write(ops ...store.Op) *Write { return n.writeHeld(n.world.now, ops...) }

// writeHeld is Write for a request that has lain unread since it arrived.
func (n *Node) writeHeld(arrived time.Duration, ops ...store.Op) *Write {
	return n.send(new(Write), arrived, false, ops)
}

func (n *Node) send(write *Write, arrived time.Duration, mayQueue bool, ops []store.Op) *Write {
	if ops = slices.Clone(ops); len(ops) > 0 {
		ops[0].Age = func() time.Duration { return n.world.now - arrived }
	}
	write.Node, write.acked, write.shownAt = cmp.Or(n.of, n), never, never
	if !n.Running() {
		write.Err, write.Done = ErrNoReply, true
		return write
	}
	for _, op := range ops {
		if op.ID != answer.AnyID {
			write.values = append(write.values, idValue{op.ID, op.Record})
		}
	}
	r := &request{process: n.process, write: write}
	if arrived == n.world.now {
		r.reign = n.process.reign()
	}
	r.Write = n.process.role.NewWrite(ops, 0, func() { r.stepAfter(n.world.upTo(taskDelay)) })
	if mayQueue {
		r.MayQueue()
	}
	r.step()
	return write
}

// request takes a real write through its steps, as a request's goroutine does, and tells the model what each has done.
type request struct {
	*core.Write
	process *process
	write   *Write
	due     time.Duration // of its next step, or zero
	reign   uint64        // of its process when it arrived, or zero if it was held
}

// reign returns the epoch in which the process leads and has settled, or zero.
func (p *process) reign() uint64 {
	if r := p.register(); r != nil && r.Status().State.Leads() && r.Status().State != register.Settling {
		return r.Status().LogEpoch
	}
	return 0
}

// overtaken reports whether the write was refused with reason as one that might undo a later one: its machine has taken the lead since it arrived.
func (r *request) overtaken() bool {
	return errors.Is(r.write.Err, store.ErrOvertaken) && r.Registered() && r.process.register().Status().LogEpoch != r.reign
}

func (r *request) stepAfter(wait time.Duration) { r.process.stepAfter(&r.due, wait, r.step) }

func (r *request) step() {
	p, w := r.process, r.process.node.world
	for !p.dead && !r.write.Done {
		state, seq := r.State(), uint64(0)
		if p.Member != nil {
			seq = p.Store.Seq()
		}
		if state == core.Ended {
			r.reply()
			return
		}
		wait := r.Step()
		switch state {
		case core.Storing:
			r.noteStoring(seq)
		case core.Stored:
			_, err := r.Outcome()
			r.write.marked = r.write.durable && err == nil && !p.dead && p.Leader == nil && p.node.original == nil
		default:
		}
		if wait == 0 && w.Dawdle > 0 && w.chance(0.5) {
			wait = time.Microsecond + w.upTo(w.Dawdle)
		}
		if wait > 0 {
			r.stepAfter(wait)
			return
		}
	}
}

// noteStoring enters a write in the ledger, unless the store has turned it away. Before is the store's sequence until then.
func (r *request) noteStoring(before uint64) {
	p, write := r.process, r.write
	n, w, archive := p.node, p.node.world, p.node
	if n.original != nil && n.original.doubled && n.loyal != nil { // both take the archive's writes
		archive = n.original
	}
	ack, err := r.Outcome()
	w.logf("%s writes %v: %v, error %v", n.Archive, write.values, ack.Token, err)
	if r.Registered() {
		r.noteEntry(cmp.Or(n.of, archive), ack.Token)
		return
	}
	if (err != nil || write.confirms != nil) && p.Store.Seq() > before {
		if n.disk.notedAt == archive.notedAt { // a new note does not bring back one that the data lacks
			n.disk.notedAt = w.now
		}
		archive.notedAt = w.now
	}
	if turnedAway(err) {
		return
	}
	write.Node, write.Token, write.began = archive, ack.Token, w.now
	write.witnessed, write.traces.needed = len(p.witnesses()) > 0, p.setting != pledge.Manifest
	write.traces.madeAt, write.pairing = w.now, n.pairing()
	// "Not found" tells a client that the record is gone, as much as a delete's acknowledgement does.
	if archive.add(write); !errors.Is(err, store.ErrNotFound) && write.confirms == nil {
		write.durable = err == nil && !p.dead
		archive.writes, n.disk.writes = append(archive.writes, write), append(n.disk.writes, write)
	}
}

// turnedAway reports whether an error is one that a sound disk allows.
func turnedAway(err error) bool {
	return slices.ContainsFunc([]error{
		witness.ErrPending, witness.ErrCutOff, witness.ErrUnwitnessed, witness.ErrSealed, witness.ErrRecovering, witness.ErrNotAdmitted, witness.ErrDropping, mirror.ErrAway, shelf.ErrUnavailable,
		register.ErrBehind, register.ErrStranded, register.ErrRetired, register.ErrNotLeading, register.ErrFollowing, register.ErrDeposed, register.ErrCutOff, register.ErrUnpaired,
		store.ErrWait, core.ErrQueued, core.ErrOwed,
	}, func(cause error) bool { return errors.Is(err, cause) })
}

// reply ends the request, and acknowledges the write unless it has failed.
func (r *request) reply() {
	p, w, write := r.process, r.process.node.world, r.write
	_, write.Err = r.Outcome()
	if write.Done = true; write.Err != nil && !errors.Is(write.Err, store.ErrNotFound) {
		if w.logf("%s gives up write %v: %v", p.node.Archive, write.values, write.Err); !turnedAway(write.Err) && !r.overtaken() {
			p.failed(write.Err)
		}
		return
	}
	if r.acknowledge(write); write.confirms != nil && write.confirms.Queued() && p.Keeps(write.confirms.Token.Incarnation, write.confirms.Token.Seq) {
		w.logf("%s confirms write %v", p.node.Archive, write.confirms.Token)
		write.confirms.Err = nil
		r.acknowledge(write.confirms)
	}
}

func (r *request) acknowledge(write *Write) {
	p, w := r.process, r.process.node.world
	if write.acked = w.now; !w.Unjudged {
		p.auditHomeLeases(write)
		p.trace(write)
	}
	// The node is held to its setting, and also to whichever of the witnesses and the mark it says it has used.
	if write.synced = !r.Witnessed(); write.witnessed || !write.synced {
		write.traces.promised = min(rules.WriteQuorum(len(write.traces.witnesses)), len(write.traces.witnesses))
	}
	write.marked = write.Err == nil && p.node.original == nil && p.Member != nil // an original's mark is not its clone's
	write.durable = true
}

func (v idValue) String() string {
	if v.record == nil {
		return "delete " + v.id
	}
	return fmt.Sprintf("%s %q at %v", v.id, v.record.Text, v.record.Shape.Bounds())
}
