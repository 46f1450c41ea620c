package register

import (
	"cmp"
	"time"

	"tidewater/internal/replication/rules"
)

// Footing is what a Ward needs to know of the member that keeps it, at one moment.
type Footing struct {
	// Votes says that this is the member's only process, and that its own folder is not known to be old (rule 14).
	Votes bool
	// Since is when another process of the member may last have voted, by the monotonic clock. It is no earlier than the start.
	Since time.Duration
	// Leased is when this process last gave the archive's mirror a lease outside the register, or zero.
	Leased time.Duration
	// Forgetful says that the folder is known to lack something that it once held of this archive.
	Forgetful bool
	// Mirror is the archive's in the roster, and LeastNumber the lowest of a setup since the roster last reset its witnesses.
	Mirror      Key
	LeastNumber uint64
}

// Ward is what a witness holds of one archive's register. It is not safe for concurrent use.
// Whatever it returns may be sent only once its updates are synced (record.go).
type Ward struct {
	archive Archive
	self    Key
	nonce   uint64

	claim Claim
	held  window
	// coming is the entries so far of a higher tail. The ward holds that only once it is whole, so its tail never falls.
	coming window
	saved  record
	// granted is how many of the held bytes were taken within the room of their time.
	granted int

	// caughtUp says that the ward has all that any earlier process of this witness has stored (rule 13).
	// led says that it has taken an Append since.
	caughtUp, led bool
	merge         merge
	leases        listed
	leaderHeard   time.Duration
	leaderShaky   bool
}

// NewWard returns one that holds nothing. Nonce names the process of the witness, whose key is self.
func NewWard(archive Archive, self Key, nonce uint64) *Ward {
	none := window{tail: &noTail}
	return &Ward{archive: archive, self: self, nonce: nonce, held: none, coming: none, saved: record{tail: &noTail}, leases: listed{anyone: longAgo}}
}

// Archive returns the key of the archive's node.
func (w *Ward) Archive() Key { return w.archive.First }

// Position returns how far the ward's log goes.
func (w *Ward) Position() Position { return w.held.tail.Position }

// Bytes returns how many its entries take.
func (w *Ward) Bytes() int { return w.held.bytes }

// Room returns how many bytes of entries the ward may hold, if the witness can now spare it so many. Room that it has filled, in
// this process or an earlier one, is never taken back. So the Overrun stays free for deletes, and for the entry that ends a backlog.
func (w *Ward) Room(spared int) int {
	room := max(spared, min(cmp.Or(w.granted, w.held.bytes), w.held.bytes))
	w.granted = min(room, w.held.bytes)
	return room
}

// Growth returns by how much, at most, Bytes would rise with the entries of a message and those that came before them.
func (w *Ward) Growth(m *Message) int {
	if m.Tail == nil || len(m.Entries) == 0 {
		return 0
	}
	return max(w.held.sharedWith(m.Tail).bytes, w.coming.sharedWith(m.Tail).bytes) + sizeOf(m.Entries) - w.held.bytes
}

// Shed lets go of the entries of a register that does not name this witness, once its leader has long stopped sending them.
func (w *Ward) Shed(now time.Duration) {
	if t := w.held.tail; now >= w.leaderHeard+substituteAfter && !t.names(w.self) && w.held.bytes > 0 {
		w.held, w.saved.spent = window{tail: t}, true
	}
}

// Led reports whether the ward has caught up, and a leader under a setup of at least this number has since sent its manifest.
func (w *Ward) Led(number uint64) bool {
	newest := w.held.tail.newest()
	return w.led && !newest.Final && newest.Number >= number
}

// abstains reports whether the archive's register is open and names this witness, which has yet to catch up.
func (w *Ward) abstains() bool {
	return !w.caughtUp && !w.held.tail.newest().Final && w.held.tail.names(w.self)
}

func (w *Ward) promised() uint64 { return max(w.claim.Epoch, w.held.tail.Epoch) }

func (f *Footing) ripe(now time.Duration) bool { return f.Votes && now >= f.Since+rules.AbstainTime }

// refuses reports whether a request is from a second machine that a reset of the witnesses has put out of office.
func (w *Ward) refuses(f *Footing, from Key) bool {
	return from == f.Mirror && w.held.tail != &noTail && w.held.tail.newest().Number < f.LeastNumber
}

// Takes reports whether an Append is from a leader that the ward still follows.
func (w *Ward) Takes(f *Footing, from Key, m *Message) bool {
	return m.Tail.Epoch >= w.promised() && !w.refuses(f, from)
}

// Hear handles a request, and returns the Report. Only the archive's own machines can change anything.
func (w *Ward) Hear(now time.Duration, f *Footing, from Key, m *Message) *Message {
	reply := &Message{Kind: Report, Archive: w.archive.First, Process: w.nonce, Nonce: m.Process, Sent: m.Sent}
	if w.refuses(f, from) {
		return reply
	}
	if from == w.archive.First || from == f.Mirror {
		w.obey(now, f, from, m, reply)
	}
	switch {
	case w.caughtUp && f.Votes && w.held.whole():
		reply.Standing = Voting
	case f.Forgetful && !w.caughtUp:
		reply.Standing = Forgetful
	default:
		reply.Standing = Abstaining
	}
	if reply.set(ripe, !w.caughtUp && f.ripe(now)); !w.caughtUp {
		reply.Wait = max(f.Since+rules.AbstainTime-now, 0)
	}
	reply.set(Led, w.led)
	reply.set(shaky, w.leaderShaky)
	reply.Position, reply.Promised, reply.Quiet = w.Position(), w.promised(), max(now-w.leaderHeard, 0)
	if w.claim.Epoch > w.held.tail.Epoch {
		if reply.PromisedTo = w.claim.Process; w.claim.Epoch > m.Promised {
			reply.Claim = w.claim
		}
	}
	fetches := m.Kind == Ask && m.From > 0 && (from == w.archive.First || from == f.Mirror || w.held.tail.names(from))
	if w.held.tail != &noTail && (fetches || m.older(reply.Position)) {
		reply.Tail = w.held.tail
	}
	if fetches {
		reply.From = max(m.From, reply.Floor+1)
		reply.Entries = w.held.batch(reply.From)
	}
	return reply
}

// obey does what one of the archive's machines asks.
func (w *Ward) obey(now time.Duration, f *Footing, from Key, m, reply *Message) {
	switch {
	case m.Kind == Promise && m.Claim.Epoch > w.promised(): // rule 2
		w.claim = m.Claim
	case m.Kind == Append && w.Takes(f, from, m):
		if !w.store(now, m, false) {
			reply.Lacks = w.coming.next()
		} else if !m.Tail.before(w.Position()) {
			w.caughtUp = w.caughtUp || m.Nonce == w.nonce
			w.led = w.caughtUp
		}
	}
	if m.has(wantsLease) {
		w.leases.give(now, m, from != w.archive.First)
	}
	if m.has(sound) && m.Epoch >= w.promised() {
		w.leaderHeard, w.leaderShaky = now, m.has(shaky)
	}
	if len(m.Fellows) > 0 {
		w.merge.fellows = m.Fellows
	}
	reply.Leases = w.leases.list(now, max(f.Since, f.Leased), m.Process)
}

// store takes a message's tail and entries (rule 4), and reports whether the ward now holds that tail or a later one.
// Entries from another witness must be checked. A machine's can spoil only its own archive.
func (w *Ward) store(now time.Duration, m *Message, check bool) bool {
	t, was := m.Tail, w.held.tail
	if t.older(was.Position) || t.Position == was.Position && w.held.whole() {
		return true
	}
	next := w.held.sharedWith(t)
	if more := w.coming.sharedWith(t); len(more.entries) > len(next.entries) {
		next = more
	} else {
		w.merge.unchecked = false
	}
	next.extend(m.From, m.Entries)
	if w.coming, w.merge.unchecked = next, w.merge.unchecked || check; !next.whole() {
		return false
	}
	if w.merge.unchecked && !next.genuine() {
		w.coming = w.held.sharedWith(t)
		return false
	}
	w.hold(now, next)
	return true
}

func (w *Ward) hold(now time.Duration, next window) {
	// The witnesses before a change may have given leases under which a search is still on its way (rule 18).
	if t, was := next.tail, w.held.tail; t.Changed > t.origin().Seq+1 && (len(was.Setups) != 1 || was.Changed != t.Changed) {
		w.leases.anyone = max(w.leases.anyone, now-rules.LeaseTime)
	}
	w.held, w.coming = next, window{tail: &noTail}
}
