package witness

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/summary/view"
)

// A listing counts only while its witness runs. So a witness closes a ward that stays away: it promises, on disk, to confirm no
// write and no pledge of that ward until half of the ward's jury have assented. The jurors then carry the listing on (ward_jury.go).
// When the ward returns, each witness that has closed it lifts the closing, by asking for those assents.
// experiments/juries is the model.

const (
	// closeAfter is the age of a ward's last beat at which it is closed, unless one of its witnesses falters before.
	closeAfter = time.Minute
	// falterAfter is the age of a beat that even a busy member would have followed with another.
	falterAfter = 24 * time.Second
	// someRoster stands for the roster of a closing that this witness may have forgotten.
	someRoster = math.MaxUint64
)

// closing is the part of a ward that concerns this. custody has what is saved.
type closing struct {
	// due says that the ward is to be closed once it is listed, as of the last look.
	due bool
	// lifted says that this process has lifted a closing, and so all that its disk may have forgotten.
	lifted bool
	lift   *lift // nil unless one is under way
}

// lift is a witness's progress in gathering assents.
type lift struct {
	roster  *roster.Roster
	jury    []wire.NodeID
	unaware []wire.NodeID // the members of 0.5.0
	began   time.Duration
	assents map[wire.NodeID]time.Duration // when each was asked for
	askedAt time.Duration
	wait    time.Duration // from askedAt to the next requests
}

func (d *ward) closed() bool { return d.closedIn != 0 }

// wantsClosing reports whether a silent ward's listing is worth a closing. None is made that its jury could not carry,
// since the ward's writes would then wait for those members in vain. A member of 0.5.0 carries none.
func (w *Wards) wantsClosing(now clock.Instant, v *view.State, d *ward) bool {
	m, h := d.manifest, d.Stamps[header]
	if d.closed() || w.notice.general || m == nil || !vouching.Closable(m) || !committed(h, m) || h.paired() || d.joint || len(v.Keepers.Unaware) > 0 {
		return false
	}
	inReach := func(id wire.NodeID) bool {
		e := v.Entry(id)
		return id == w.cfg.Self || e.Fresh(now) && now.Age(e.Vouched) < falterAfter && w.cfg.Net.Path(id.FirstMachine()).State != wire.Down
	}
	urges := func(id wire.NodeID) bool {
		fellow := v.Entry(id).Manifest
		return !inReach(id) || id != w.cfg.Self && fellow.Standing.Absences.Closes(d.Owner, v.Roster.Version())
	}
	if !w.notice.given() && now.Age(v.Entry(d.Owner).Vouched) < closeAfter && !slices.ContainsFunc(h.Witnesses, urges) {
		return false
	}
	jury := placement.Jury(v, d.Owner)
	return len(slices.DeleteFunc(slices.Clone(jury), func(id wire.NodeID) bool { return !inReach(id) })) >= rules.CarryingQuorum(len(jury))
}

// closeWard makes the promise, under a roster's version. It is published once the log has it.
func (w *Wards) closeWard(d *ward, in uint64) {
	if !d.closed() {
		d.closedIn, w.unlogged = in, true
	}
}

// suspectClosing closes a ward which this process may have closed on a disk that has since gone back.
func (w *Wards) suspectClosing(d *ward) {
	if !d.lifted && !d.inherited {
		w.closeWard(d, someRoster)
	}
}

// beginLift withdraws the listing of a closed ward that has returned, and has the next stepLifts ask its jury.
func (w *Wards) beginLift(d *ward) {
	if d.closed() && d.lift == nil {
		d.lift = new(lift)
		w.unlist(d)
	}
}

// stepLifts asks for assents, and opens each ward that has enough. It returns when it is due again.
func (w *Wards) stepLifts(now clock.Instant) time.Duration {
	due, r := time.Duration(math.MaxInt64), w.node.members()
	for _, d := range w.state.Wards {
		l := d.lift
		if _, stays := r.ByID(d.Owner); l == nil || !stays {
			continue
		}
		w.cfg.View.Read(func(v *view.State) {
			if v.Roster == r && l.roster != r {
				*l = lift{roster: r, jury: placement.Jury(v, d.Owner), began: now.Mono, assents: map[wire.NodeID]time.Duration{}}
			}
			l.unaware = v.Keepers.Unaware
		})
		// Planners with an earlier roster go by another jury.
		if l.roster != r || !w.askJury(now, d.Owner, l) || d.closedIn != r.Version() && !w.node.outgrewJuries(now) {
			due = min(due, now.Mono+retryFirst)
			continue
		}
		d.closedIn, d.lift, d.lifted, w.unlogged = 0, nil, true, true
		w.counts.lifts.Add(1)
		w.call(d.Owner)
	}
	return due
}

// askJury reports whether enough jurors have lately assented, and otherwise asks the rest now and then.
func (w *Wards) askJury(now clock.Instant, owner wire.NodeID, l *lift) bool {
	if slices.Contains(l.jury, w.cfg.Self) && w.assent(now, owner) {
		l.assents[w.cfg.Self] = now.Mono
	}
	lacking := slices.DeleteFunc(slices.Clone(l.jury), func(id wire.NodeID) bool {
		asked, ok := l.assents[id]
		return ok && now.Mono-asked < rules.AssentTime
	})
	if len(l.jury)-len(lacking) >= rules.AssentQuorum(len(l.jury)) {
		return true
	}
	if now.Mono >= l.askedAt+l.wait {
		for _, id := range lacking {
			if id != w.cfg.Self {
				w.replies = append(w.replies, reply{wire.ReturnAddress{Machine: id.FirstMachine()}, message{kind: plea, about: owner, asker: w.nonce, sent: now.Mono}})
			}
			if slices.Contains(l.unaware, id) {
				w.cfg.Net.Send(id.FirstMachine(), wire.ForWitness, (&message{kind: tell, asker: w.nonce, sent: now.Mono}).encode())
			}
		}
		l.askedAt, l.wait = now.Mono, min(max(2*l.wait, 2*retryFirst), lookEvery)
	}
	return false
}

// hearPlea queues an assent, which leaves only once the node's manifest has stopped carrying the closing.
func (w *Wards) hearPlea(now clock.Instant, sender wire.ReturnAddress, m *message) {
	if _, member := w.node.members().ByID(m.about); member && w.assent(now, m.about) {
		w.replies = append(w.replies, reply{sender, message{kind: assent, about: m.about, asker: m.asker, sent: m.sent}})
	}
}

// assent drops a member's closing, unless another process with this node's key may still be carrying that.
func (w *Wards) assent(now clock.Instant, owner wire.NodeID) bool {
	if w.node.voice() != register.Votes || now.Mono <= w.node.originalVotedUntil(now) {
		return false
	}
	w.change = w.juror.bar(now, owner) || w.change
	return true
}

func (w *Wards) hearAssent(now clock.Instant, from wire.NodeID, m *message) {
	if i := w.findWard(m.about); i >= 0 && m.asker == w.nonce {
		w.state.Wards[i].lift.note(now, from, m.sent)
	}
}

// hearUnaware takes an echo of release 0.5.0, which knows no plea, for an assent to every lift. It promises as much: its sender
// is the only process with that key and carries nothing, and a process that follows it starts with a bar.
func (w *Wards) hearUnaware(now clock.Instant, from wire.NodeID, m *message) {
	if !m.knowsHomeLeases && !m.unsure && !m.beside && m.asker == w.nonce {
		for _, d := range w.state.Wards {
			d.lift.note(now, from, m.sent)
		}
	}
}

// note counts an assent, unless it was asked for before the lift began. l may be nil.
func (l *lift) note(now clock.Instant, from wire.NodeID, asked time.Duration) {
	if l != nil && l.roster != nil && l.began <= asked && asked <= now.Mono {
		l.assents[from] = max(l.assents[from], asked)
	}
}

// absences returns what this node's manifest says of closings.
func (w *Wards) absences() *pledge.Absences {
	a := pledge.Absences{Roster: w.node.members().Version(), Carried: w.juror.shown(w.node.members())}
	for _, d := range w.state.Wards {
		if d.listed && d.closed() && d.closedIn == d.loggedClosedIn {
			a.Closed = append(a.Closed, d.Owner)
		}
	}
	if slices.Sort(a.Closed); len(a.Closed)+len(a.Carried) == 0 {
		return nil
	}
	return &a
}
