package mirror

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/datadir"
)

// shipSize is about the most bytes of commits in one Ship. A mirror that lacks no more than this is nearly level.
const shipSize = 4 << 20

// session is a Leader's part of one connection.
type session struct {
	conn     Conn
	source   source
	greeted  bool
	shipping bool
	paired   bool     // no more commits are shipped
	begun    bool     // a round has been sent
	process  uint64   // the mirror's
	welcome  *welcome // one that waits for the node's lease, or nil

	// What the mirror has been sent.
	sent             uint64
	runs             []Run
	state            *state
	roster, saves    uint64
	current, unasked bool
	hold             int64

	// pollAt is when to ask an idle mirror for its room again, or zero if it reports none or has been asked.
	pollAt time.Duration

	round    *round // the one that is being sent, or nil
	flights  []flight
	inFlight int // bytes
}

// round brings the mirror level with the node as it was at one moment. All the writes that waited by then share it.
type round struct {
	seq     uint64
	bare    bool   // it has no commits, since the machines are paired
	saves   uint64 // the Standing's
	roster  uint64 // the version
	last    ship   // what goes with its last commits
	tickets []*Ticket
}

// flight is a Ship that awaits its Stored.
type flight struct {
	bytes int
	hold  int64
	asked clock.Instant
	ends  *round // if it is a round's last
}

func (s *session) tickets() (all []*Ticket) {
	for _, f := range append(s.flights, flight{ends: s.round}) {
		if f.ends != nil {
			all = append(all, f.ends.tickets...)
		}
	}
	return all
}

// ship sends rounds while there is anything new, and room in the window.
func (l *Leader) ship(now clock.Instant) (err error) {
	s := l.session
	for s.inFlight < window {
		if s.round == nil {
			if s.round, err = l.nextRound(now); s.round == nil || err != nil {
				return err
			}
		}
		// A Ship holds the batches of one run, so the mirror's history is true wherever it stops.
		runs, until := l.history.upTo(s.sent), s.round.seq
		if s.round.bare {
			l.shipBare(now)
			continue
		}
		if len(runs) < len(l.history.Runs) {
			until = min(until, l.history.Runs[len(runs)].Start)
		}
		commits, sent, err := l.cfg.Store.AppendCommits(nil, s.sent, until, shipSize)
		if err != nil {
			return err
		}
		if sent == s.sent && (sent != s.round.seq || len(runs) < len(l.history.Runs)) { // an empty ship fills no window
			return fmt.Errorf("the log has nothing to ship after write %d", sent)
		}
		m, f := ship{}, flight{bytes: len(commits), hold: s.hold, asked: now}
		if sent >= s.round.seq && len(runs) == len(l.history.Runs) {
			m, f.ends, s.round = s.round.last, s.round, nil
		}
		if m.Commits, m.Hold = commits, s.hold; !slices.Equal(runs, s.runs) {
			m.Runs, s.runs = runs, runs
		}
		s.sent, s.flights, s.inFlight = sent, append(s.flights, f), s.inFlight+f.bytes
		send(s.conn, message{Ship: &m})
	}
	return nil
}

// nextRound returns nil if the mirror has been sent everything. It reads the store last,
// so the round covers each of its writes, and every write that did not have to wait.
func (l *Leader) nextRound(now clock.Instant) (*round, error) {
	s, r := l.session, &round{tickets: l.takeWaiting()}
	standing, awaited := l.cfg.Standing(), l.Status().Awaited
	if s.paired && !standing.Paired {
		return r, errConnecting // to find out what the mirror has
	}
	if err := l.note(standing, awaited, len(r.tickets) > 0); err != nil {
		return r, err // its writes are told when the session ends
	}
	r.saves = standing.Saves
	r.last = ship{Current: standing.Checked && awaited, Unasked: standing.Checked && !standing.Named}
	if l.state != s.state && (!standing.Paired || standing.Checked) {
		r.last.State = l.state
	}
	if !s.begun {
		r.last.About = &l.cfg.About
	}
	if known := l.cfg.Roster(); known.Version() != s.roster {
		r.last.Roster, s.roster = known.File(), known.Version()
	}
	r.roster = s.roster
	for _, t := range r.tickets {
		if len(t.deleted) > 0 {
			r.last.Deletes = append(r.last.Deletes, t.deleted)
		}
	}
	r.seq = l.cfg.Store.Seq()
	runs := l.history.Runs
	if s.paired = s.paired || l.cfg.Standing().Paired; s.paired {
		if r.seq, r.bare, runs = s.sent, true, s.runs; standing.Checked {
			runs = l.history.upTo(max(s.sent, l.cfg.Mirrored()))
			r.last.Runs = runs
		}
	}
	same := r.last.State == nil && r.last.Roster == nil && r.last.Current == s.current && r.last.Unasked == s.unasked && r.saves == s.saves
	hold := s.hold
	if !s.paired {
		hold = l.hold.wanted(now.Mono, l.cfg.Store.UnshippedOnDisk())
	}
	same, s.hold = same && hold == s.hold, hold
	polling := s.pollAt != 0 && now.Mono >= s.pollAt
	if s.begun && same && !polling && len(r.tickets) == 0 && r.seq == s.sent && slices.Equal(s.runs, runs) {
		return nil, nil
	}
	s.state, s.saves, s.current, s.unasked, s.pollAt, s.begun = cmp.Or(r.last.State, s.state), r.saves, r.last.Current, r.last.Unasked, 0, true
	return r, nil
}

// note brings the node's own history up to date, which comes before the mirror hears of the change.
func (l *Leader) note(standing Standing, awaited, writing bool) error {
	h, next := l.history, l.state
	if run := h.last(); run.Sessions == 0 && awaited && l.met && (standing.Checked || writing) {
		run.Sessions = 1
		h = h.with(run)
	}
	if next == nil || standing.Saves != l.saves || awaited && next.Mirror == nil {
		file, err := datadir.ReadState(l.cfg.Data, datadir.WitnessFile)
		if unlessAbsent(err) != nil {
			return err
		}
		var key []byte
		if awaited {
			key = l.cfg.Mirror
		}
		if next == nil || !bytes.Equal(file, next.File) || !bytes.Equal(key, next.Mirror) {
			next = &state{File: file, Saves: h.Saves + 1, Mirror: key}
			h = h.withState(next)
		}
	}
	if next != l.state || h.last() != l.history.last() {
		if err := h.save(l.cfg.Data); err != nil {
			return err
		}
	}
	l.history, l.state, l.saves = h, next, standing.Saves
	return nil
}

// confirm ends the rounds that the mirror has stored.
func (l *Leader) confirm(now clock.Instant, reply *stored) error {
	s, waits := l.session, reply.Waits
	if reply.Ships < 1 || reply.Ships > len(s.flights) || reply.Seq > s.sent && !s.paired {
		return errOutOfTurn
	}
	l.noteRoom(now, reply)
	l.confirmed.Store(reply.Seq)
	l.ended.Store(reply.Ended)
	l.takesWrites.Store(reply.TakesWrites)
	var last *round
	for range reply.Ships {
		f := s.flights[0]
		if r := f.ends; r != nil {
			if reply.Seq < r.seq || len(waits) < len(r.last.Deletes) {
				return errOutOfTurn
			}
			for _, t := range r.tickets {
				receipt := Receipt{Asked: f.asked, Process: s.process}
				if len(t.deleted) > 0 {
					if waits[0] > 0 {
						receipt.Held = now.Mono + waits[0]
					}
					waits = waits[1:]
				}
				t.finish(receipt)
			}
			last = r
		}
		s.flights[0] = flight{}
		s.flights, s.inFlight = s.flights[1:], s.inFlight-f.bytes
	}
	if !l.paired.Load() {
		l.cfg.Store.Shipped(reply.Seq, l.Status().Awaited)
	}
	if l.Status().Pairs {
		l.carry(s.conn)
	}
	if last != nil {
		l.advance(last)
	}
	return nil
}

// noteRoom comes before the ships of a reply leave the backlog, since they may have used up some of the hold.
func (l *Leader) noteRoom(now clock.Instant, reply *stored) {
	s := l.session
	asked, least := s.flights[reply.Ships-1].hold, s.hold
	for _, f := range s.flights[reply.Ships:] {
		least = min(least, f.hold)
	}
	if reply.Room != nil {
		room := *reply.Room
		if reply.Held != nil && *reply.Held >= asked {
			room += asked - leastHold
		}
		l.room.Store(room)
		s.pollAt = now.Mono + pingEvery
	}
	l.hold.take(reply.Held, asked, least)
}

// advance updates the status after a round.
func (l *Leader) advance(r *round) {
	_, backlog := l.cfg.Store.Unshipped()
	if l.met, l.logged = true, ""; r.last.Current && !l.Status().Level {
		l.cfg.Log.Info("the mirror is in step", "write", r.seq)
	}
	l.update(func(s *Status) {
		s.Awaited, s.Level, s.Problem = s.Awaited || backlog <= shipSize || r.bare, s.Level || r.last.Current, nil
		s.Saves, s.Roster = r.saves, r.roster
	})
}
