package sim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/search/planner"
)

const never = time.Duration(math.MaxInt64)

// ledger is the model of one archive: every value that each id was ever given.
type ledger struct {
	ids    []string
	values map[string][]value
	writes []*Write // all that reached a store
	lapses []lapse
	closed []lapse // the entries that closed its registers, which no client sent either

	restored   bool          // its data folder was replaced at some time
	rolledBack bool          // so was its whole machine
	lostBoth   bool          // its disk and its mirror's were replaced together at some time
	doubled    bool          // its machine was cloned at some time
	roamed     bool          // it has run with the setting anything
	orphaned   bool          // see process.orphans
	acceptedAt time.Duration // when its operator last accepted a loss
	forgaveAt  time.Duration // when it last answered without an entry that it may have shown, and broke no promise
	// notedAt is when its data last had to take something that changes no record: such a loss, or the empty
	// batch by which a refused delete outnumbers a write that may have failed.
	notedAt time.Duration
	// incarnation is the last under which it answered, and start and startMarked say where that is known.
	incarnation uint64
	start       traces
	startMarked bool
	repeated    bool // it has answered under an incarnation that was not its highest
}

// value is what a write made of an id. It holds from the write's start at the
// earliest, and replaces the values before it from its acknowledgement at the latest.
type value struct {
	record *record.Record // nil for a delete
	write  *Write
}

// Write is one batch that a client sent.
type Write struct {
	Node  *Node
	Token planner.Token
	// Err is why it was not acknowledged, once Done.
	Err  error
	Done bool

	confirms     *Write // a queued one whose fate it asks for
	values       []idValue
	began, acked time.Duration
	shownAt      time.Duration // when the first search that showed it ended
	pairing      pairing
	registered   bool   // it is an entry of a register, which either machine may take from the other or drop
	reset        uint64 // of an entry: the roster that had last reset its witnesses when it was made
	durable      bool   // the store has said so
	marked       bool   // the mark surely holds it, or shows that it is a copy
	synced       bool   // so it does after a loss of power, since no witness had to store the write
	witnessed    bool   // the node's setting has a write quorum store it
	traces       traces
	forgiven     bool // it is lost, and that broke no promise
	forgivenAt   time.Duration
}

type idValue struct {
	id     string
	record *record.Record
}

func (l *ledger) add(write *Write) {
	if l.values == nil {
		l.values = map[string][]value{}
	}
	for _, v := range write.values {
		if l.values[v.id] == nil {
			l.ids = append(l.ids, v.id)
		}
		l.values[v.id] = append(l.values[v.id], value{v.record, write})
	}
}

// addUnsettled adds again what an original may yet show or acknowledge: the values of its unacknowledged writes,
// but for those that it has since replaced by an acknowledged one.
func (l *ledger) addUnsettled(writes []*Write) {
	for i, write := range writes {
		for _, v := range write.values {
			replaces := func(later *Write) bool {
				return later.acked != never && slices.ContainsFunc(later.values, func(other idValue) bool { return other.id == v.id })
			}
			if write.acked == never && !slices.ContainsFunc(writes[i+1:], replaces) {
				l.values[v.id] = append(l.values[v.id], value{v.record, write})
			}
		}
	}
}

// possible returns the records that an id may have had since a time, with nil for none.
// The write seen counts as acknowledged by then.
func (l *ledger) possible(id string, since time.Duration, seen *Write) []*record.Record {
	return l.backTo(id, func(write *Write) bool { return write.acked < since || write == seen })
}

// known is possible for a planner that may have only the word of the node's witnesses.
func (l *ledger) known(planner *Node, id string, since time.Duration, seen *Write) []*record.Record {
	return l.backTo(id, func(write *Write) bool { return write.acked < since && !write.buried(planner, since) || write == seen })
}

func (l *ledger) backTo(id string, binds func(*Write) bool) (records []*record.Record) {
	for _, v := range slices.Backward(l.values[id]) {
		if records = append(records, v.record); binds(v.write) {
			return records
		}
	}
	return append(records, nil)
}

// deleted reports whether a delete of the record has been acknowledged, and not undone by a loss.
func (l *ledger) deleted(r *record.Record) bool {
	return l.replacedBy(r, func(later *record.Record) bool { return later == nil })
}

// replacedBy is deleted for a write of any later value that passes a test.
func (l *ledger) replacedBy(r *record.Record, passes func(*record.Record) bool) bool {
	for _, v := range slices.Backward(l.values[r.ID]) {
		if v.record == r {
			return false
		}
		if passes(v.record) && v.write.acked != never && v.write.durable {
			return true
		}
	}
	return false
}

func sameRecord(body []byte) func(*record.Record) bool {
	return func(r *record.Record) bool { return r == nil && body == nil || r != nil && bytes.Equal(r.JSON, body) }
}
