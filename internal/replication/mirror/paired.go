package mirror

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/store"
)

// While the two machines are paired, their register decides which entries each has. A session then only carries its messages,
// ships the roster and the node's state, and copies files to a side that the register finds to be Behind.

// Register is what a session carries messages for.
type Register interface {
	HearOther(body []byte) error
	LinkChanged()
}

// carrier is a register.Link, but for Refill. It is safe for concurrent use.
type carrier struct {
	conn     atomic.Pointer[Conn] // of a session in which both sides have their stores open
	register atomic.Pointer[Register]
}

// Serve has a register's messages carried, in place of any other's.
func (c *carrier) Serve(r Register) { c.register.Store(&r) }

// Up is as for a register.Link.
func (c *carrier) Up() bool { return c.conn.Load() != nil }

// Straight is Up for a connection that passes through no relay.
func (c *carrier) Straight() bool {
	conn := c.conn.Load()
	if conn == nil {
		return false
	}
	out, onSocket := (*conn).(*outbox)
	return !onSocket || !isRelayed(out.socket)
}

// Send is as for a register.Link.
func (c *carrier) Send(body []byte) {
	if conn := c.conn.Load(); conn != nil {
		send(*conn, message{Register: body})
	}
}

func (c *carrier) carry(conn Conn) {
	if c.conn.CompareAndSwap(nil, &conn) {
		c.changed()
	}
}

func (c *carrier) stopCarrying(conn Conn) {
	if carried := c.conn.Load(); carried != nil && *carried == conn && c.conn.CompareAndSwap(carried, nil) {
		c.changed()
	}
}

func (c *carrier) changed() {
	if r := c.register.Load(); r != nil {
		(*r).LinkChanged()
	}
}

func (c *carrier) deliver(conn Conn, body []byte) {
	if carried, r := c.conn.Load(), c.register.Load(); carried != nil && *carried == conn && r != nil && (*r).HearOther(body) != nil {
		conn.Close()
	}
}

// Refill is as for a register.Link. It is safe for concurrent use.
func (f *Follower) Refill() {
	f.wantsRefill.Store(true)
	f.cfg.Wake()
}

// followPairing has the store keep its commits for shipping only while there is no register.
func (l *Leader) followPairing() {
	switch paired := l.cfg.Standing().Paired; {
	case l.paired.Swap(paired) == paired:
	case paired:
		l.cfg.Store.Shipped(math.MaxUint64, false)
	default:
		l.cfg.Store.Shipped(l.cfg.Store.Seq(), l.Status().Awaited)
	}
}

// Unconfirmed reports whether a mirror that is level has yet to confirm some of the store's commits.
func (l *Leader) Unconfirmed() bool {
	return l.Status().Level && l.confirmed.Load() < l.cfg.Store.Seq()
}

func lastEntry(s *store.Store, seq uint64) register.Point {
	return register.Point{Epoch: s.RunOf(seq).Epoch, Seq: seq}
}

// EndedBy reports whether the mirror has said that it takes no more writes of its own, and has no later entry than the node's at seq.
func (l *Leader) EndedBy(seq uint64) bool {
	ended := l.ended.Load()
	return ended != nil && !ended.After(lastEntry(l.cfg.Store, seq))
}

// shipBare sends a round that has no commits.
func (l *Leader) shipBare(now clock.Instant) {
	s := l.session
	m := s.round.last
	if len(m.Runs) == 0 || slices.Equal(m.Runs, s.runs) {
		m.Runs = nil
	}
	if s.round.last.Runs != nil {
		s.runs = s.round.last.Runs
	}
	s.flights, s.round = append(s.flights, flight{asked: now, ends: s.round}), nil
	send(s.conn, message{Ship: &m})
}

// logSurvey is what a store's mark says of its register.
type logSurvey struct {
	Open                          bool
	ClosedAt, Epoch, Floor, Shown uint64
}

func surveyLog(mark entry.Mark) logSurvey {
	s := logSurvey{Epoch: mark.Epoch, Floor: mark.Floor, Shown: mark.Shown}
	s.Open, s.ClosedAt = register.Inspect(mark)
	return s
}

// endsInRegister reports whether the last entry is one of a register's, of which the History may not know.
func (s *survey) endsInRegister() bool { return s.Log.Open || s.Seq > 0 && s.Seq == s.Log.ClosedAt }

// related reports whether two folders can have come from one. They cannot once either has accepted a loss.
func (s *survey) related(other *survey) bool {
	return s.Seq == 0 || other.Seq == 0 || len(other.History.Runs) == 0 ||
		slices.ContainsFunc(other.History.Runs, func(r Run) bool { return s.History.index(r.ID) >= 0 })
}

// needsFilesOf reports whether a node lacks entries of its mirror's that no register can bring.
func (s *survey) needsFilesOf(mirror *survey) bool {
	if s.Log.Open {
		return s.Seq < mirror.Log.Floor
	}
	return s.Seq < mirror.Log.Shown || s.blank() && !mirror.blank()
}

// wentOnFrom reports whether another folder ends with the closing of a register, and s has that and more. The History cannot
// tell, since the other may have fetched those entries in a run of its own.
func (s *survey) wentOnFrom(other *survey) bool {
	return other.endsInRegister() && s.related(other) && s.Log.ClosedAt >= other.Seq && s.Seq > other.Seq && s.outruns(other)
}

// outruns reports whether the log of one folder's register is higher than another's.
func (s *survey) outruns(other *survey) bool {
	return cmp.Or(cmp.Compare(s.Log.Epoch, other.Log.Epoch), cmp.Compare(s.Seq, other.Seq)) > 0
}

// reaches reports whether a folder is sound, and its register has come as far as an entry. None has for the zero Point.
func (s *survey) reaches(p register.Point) bool {
	return p.Epoch != 0 && s.Damage == "" && s.Log.Open && s.Log.Epoch >= p.Epoch && s.Seq >= p.Seq
}

// mayRefill reports whether a folder may replace another that the register has found to be Behind.
func (s *survey) mayRefill(behind *survey) bool {
	return s.Damage == "" && !s.blank() && s.Seq >= behind.Log.Shown
}
