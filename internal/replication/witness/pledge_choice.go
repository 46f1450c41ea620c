package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/view"
)

// chooser decides which members the node's next pledge is to name as its witnesses. It reviews them at each watch, and moves
// to others when they give notice (pledge_notice.go). The owner proposes what it has chosen.
type chooser struct {
	cfg      *Config
	alarm    *alarm
	member   *membership
	pledges  *pledgeChain
	panel    *panel
	question func(wire.NodeID) // asks a member for an echo

	placer      *placement.Placer
	successors  *[]wire.NodeID // the witnesses to name next, if they are to change
	shrinksFrom time.Duration  // until when the set of witnesses keeps its size
	mover       mover

	// asked is the choice whose members were last asked for an echo, and echoed has those that have given one since.
	asked  *[]wire.NodeID
	echoed []wire.NodeID
}

func (ch *chooser) open(now clock.Instant) {
	cfg := ch.cfg
	ch.placer = placement.New(now, placement.Owner{Self: cfg.Self, Net: cfg.Net, Mirrored: cfg.Mirror != nil, Region: pledge.RegionOf(cfg.Region)})
}

// forget drops a choice that a commit has used, or that was made under another roster.
func (ch *chooser) forget() { ch.successors = nil }

// answered reports whether there are successors, and a write quorum of them have echoed since the first call for that choice,
// which asks them. A pending pledge cannot be withdrawn, and a member that seems fresh may be dead, or only its mirror may run.
func (ch *chooser) answered() bool {
	if ch.successors == nil {
		return false
	}
	if ch.asked != ch.successors {
		ch.asked, ch.echoed = ch.successors, nil
		for _, id := range *ch.asked {
			ch.question(id)
		}
	}
	return len(ch.echoed) >= min(rules.WriteQuorum(len(*ch.asked)), len(*ch.asked))
}

func (ch *chooser) hearEcho(from wire.NodeID, m *message) {
	ch.mover.hearEcho(from, m)
	if ch.asked != nil && slices.Contains(*ch.asked, from) && !slices.Contains(ch.echoed, from) {
		ch.echoed = append(ch.echoed, from)
	}
}

func (ch *chooser) findSite() {
	ch.cfg.View.Read(func(v *view.State) { ch.placer.FindSite(v, ch.member.roster, ch.question) })
}

// review chooses afresh. It reports whether a newcomer is about to start, for whom it should soon be called again.
func (ch *chooser) review(now clock.Instant) (again bool) {
	ch.successors = nil
	ch.cfg.View.Read(func(v *view.State) {
		hurries := dwindling(now, v, ch.cfg.Net, ch.pledges.own().Witnesses)
		again = ch.chooseSuccessors(now, v, ch.panel.keeps(now, v, hurries))
	})
	return again
}

// dwindling reports whether a large alliance's members are going one by one, and have left a node no witness to spare. It then
// replaces those out of reach without the usual wait. When many go together, as when a site is cut off, they may be back at once.
func dwindling(now clock.Instant, v *view.State, net wire.Net, witnesses []wire.NodeID) bool {
	down := slices.DeleteFunc(slices.Clone(witnesses), func(id wire.NodeID) bool { return net.Path(id.FirstMachine()).State != wire.Down })
	silent := func(id wire.NodeID) bool { return !v.Entry(id).Fresh(now) }
	if !placement.HasJuries(v.Roster) || len(witnesses) < pledge.MaxWitnesses || len(witnesses)-len(down) != rules.WriteQuorum(len(witnesses)) || !slices.ContainsFunc(down, silent) {
		return false
	}
	const together = 3 * time.Minute
	lately := 0
	for i := range v.Entries {
		e := &v.Entries[i]
		if age := now.Age(e.Vouched); e.Manifest != nil && age < together && (age >= falterAfter || net.Path(wire.NodeID(i).FirstMachine()).State == wire.Down) {
			lately++
		}
	}
	return 5*lately < v.Roster.Voters()
}

// chooseSuccessors sets the successors if the witnesses should change. Where no other member can take a silent one's place, the set
// shrinks, so that the node can bear the loss of one more. It grows again as members return. No witness is given up for a set below the
// least size, which silent voters make up: with none, the node could write where nobody would notice its disk going back.
// It reports what review does.
func (ch *chooser) chooseSuccessors(now clock.Instant, v *view.State, kept []wire.NodeID) bool {
	own := ch.pledges.own()
	next, due := ch.placer.Choose(now, v, ch.member.roster, ch.member.origin(), slices.DeleteFunc(slices.Clone(kept), ch.member.roster.Excused))
	if !due {
		return false
	}
	if len(kept) < rules.WriteQuorum(len(own.Witnesses)) {
		ch.shrinksFrom = now.Mono + replaceAfter // it may be this node that is cut off, and the others are not all heard again at once
	}
	keep := func(size int, excused bool) {
		for _, c := range ch.panel.contacts {
			if len(next) < size && ch.member.roster.Excused(c.id) == excused && slices.Contains(own.Witnesses, c.id) && !slices.Contains(next, c.id) {
				next = append(next, c.id)
			}
		}
	}
	if size := len(own.Witnesses); now.Mono >= ch.shrinksFrom {
		keep(rules.ShrunkSize(size, len(next)), false)
	} else {
		keep(size, false)
		keep(size, true)
	}
	if slices.ContainsFunc(own.Witnesses, func(id wire.NodeID) bool { return !slices.Contains(next, id) }) {
		next = ch.placer.Fill(ch.member.roster, ch.member.origin(), next, rules.LeastWitnesses)
	}
	if slices.Sort(next); !slices.Equal(next, own.Witnesses) {
		ch.successors = &next
	}
	awaited := func(m roster.Member) bool {
		e := v.Entry(m.ID)
		return m.ID != ch.cfg.Self && !ch.member.roster.Excused(m.ID) && !slices.Contains(next, m.ID) && (e.Manifest == nil || e.Fresh(now))
	}
	return len(next) < pledge.MaxWitnesses && slices.ContainsFunc(ch.member.roster.Members, awaited)
}
