package sim

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/witness"
	"tidewater/internal/model/record"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/mirror"
	"tidewater/internal/storage/store"
)

// A write waits for its witnesses for witnessWait, and looks every linkPoll whether they are in reach, as in a real node.
const witnessWait, linkPoll = 3 * time.Second, 100 * time.Millisecond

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
func (n *Node) Write(ops ...store.Op) *Write {
	write := &Write{Node: n, acked: never, shownAt: never}
	if !n.Running() {
		write.Err, write.Done = ErrNoReply, true
		return write
	}
	for _, op := range ops {
		write.values = append(write.values, idValue{op.ID, op.Record})
	}
	p := n.process
	p.attempt(write, ops)
	if write.began == 0 && !write.Done {
		n.world.after(witnessWait, p, func() { write.Done = write.Done || write.began == 0 })
	}
	return write
}

func (p *process) attempt(write *Write, ops []store.Op) {
	if write.Done {
		return
	}
	n, w := p.node, p.node.world
	archive := n
	if n.original != nil && n.original.doubled && n.loyal != nil { // both take the archive's writes
		archive = n.original
	}
	write.Node, write.witnessed = archive, p.setting == pledge.Manifest && len(p.witnesses()) > 0
	write.traces.madeAt, write.pairing = w.now, n.pairing()
	before := p.Store.Seq()
	ack, err := p.Write(ops)
	if err != nil && p.Store.Seq() > before {
		if n.disk.notedAt == archive.notedAt { // a new note does not bring back one that the data lacks
			n.disk.notedAt = w.now
		}
		archive.notedAt = w.now
	}
	write.Token, write.Err = ack.Token, err
	w.logf("%s writes %v: %v, wait %v, error %v", n.Archive, write.values, ack.Token, ack.Wait, err)
	switch {
	case errors.Is(err, witness.ErrPending):
		p.blocked = append(p.blocked, func() { p.attempt(write, ops) })
		return
	case errors.Is(err, witness.ErrCutOff):
		w.after(linkPoll, p, func() { p.attempt(write, ops) })
		return
	case errors.Is(err, witness.ErrSealed), errors.Is(err, witness.ErrRecovering), errors.Is(err, witness.ErrNotAdmitted),
		errors.Is(err, witness.ErrDropping), errors.Is(err, mirror.ErrAway):
		write.Done = true
		return
	case errors.Is(err, store.ErrNotFound):
		// To a client this says that the record is gone, as much as a delete's acknowledgement does.
		write.began = w.now
		archive.add(write)
		p.reply(write, ack, func() { write.durable = true })
		return
	}
	write.began, write.durable = w.now, err == nil && !p.dead
	archive.add(write)
	archive.writes, n.disk.writes = append(archive.writes, write), append(n.disk.writes, write)
	if err != nil {
		p.failed(err)
		write.Done = true
		return
	}
	write.marked = write.durable && p.Leader == nil && n.original == nil
	p.reply(write, ack, func() { write.marked = write.durable && p.node.original == nil }) // an original's mark is not its clone's
}

// reply acknowledges a write once its witnesses and its wait allow, and then calls also.
func (p *process) reply(write *Write, ack core.Ack, also func()) {
	w := p.node.world
	acknowledge := func() {
		if write.Done, write.acked = true, w.now; !w.Unjudged {
			p.trace(write)
		}
		// The node is held to its setting, and also to whichever of the witnesses and the mark it says it has used.
		if write.synced = ack.Ticket == nil || !ack.Ticket.Witnessed; write.witnessed || !write.synced {
			write.traces.promised = min(pledge.WriteQuorum(len(write.traces.witnesses)), len(write.traces.witnesses))
		}
		also()
	}
	stepping, due := true, never
	var step func()
	step = func() {
		if !stepping {
			return
		}
		var wait time.Duration
		var err error
		if stepping = false; ack.Ticket != nil {
			var done bool
			wait, done, err = ack.Ticket.Step(p.clock(), func() { w.after(w.upTo(taskDelay), p, step) })
			if stepping = !done && w.now < write.began+witnessWait+write.patience; !done && !stepping {
				err = ack.Ticket.Abandon()
			}
			ack.Wait = max(ack.Wait, p.started+ack.Ticket.Held()-write.began)
		}
		switch left := write.began + ack.Wait - w.now; {
		case stepping:
			if at := w.now + wait; at < due || due <= w.now {
				due = at
				w.after(wait, p, step)
			}
		case err != nil:
			w.logf("%s gives up write %v: %v", p.node.Archive, ack.Token, err)
			write.Err, write.Done = err, true
		case left <= 0 && !p.dead:
			acknowledge()
		default:
			w.after(max(left, 0), p, acknowledge)
		}
	}
	step()
}

func (v idValue) String() string {
	if v.record == nil {
		return "delete " + v.id
	}
	return fmt.Sprintf("%s %q at %v", v.id, v.record.Text, v.record.Shape.Bounds())
}
