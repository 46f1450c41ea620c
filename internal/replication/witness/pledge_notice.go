package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/view"
)

// When witnesses give notice (ward_notice.go), and fewer would be left than a closing needs, their ward replaces them while they
// still consent. So does a node that is stopping itself. Others may be stopping too, and a pending pledge cannot be withdrawn,
// so it names only members that have just said that they stay.

const (
	// A node asks up to mostAsked members whether they stay. All are taken to be stopping if those that say so within surveyWait
	// stand for under a third of the voters, or if under leastRunning percent of the voters run. Members that all stop in turn would
	// otherwise move to ever fewer, and nobody could start without the last of them.
	mostAsked, surveyWait, leastRunning = 24, 1500 * time.Millisecond, 60
	// moveWait is the longest that it asks its witnesses to stay, within their patience of 10 s.
	moveWait = 8 * time.Second
)

// mover is a chooser's state of that. It is zero unless a move is under way, or has been given up.
type mover struct {
	endsAt time.Duration
	found  bool // enough members stay
	// asked has the members of the last survey, and stays what each has answered.
	asked   []wire.NodeID
	askedAt time.Duration
	stays   map[wire.NodeID]bool
	running int // voters, as it began
}

// moving reports whether witnesses that have given notice are still needed.
func (mv *mover) moving(now clock.Instant) bool { return now.Mono < mv.endsAt }

func (mv *mover) hearEcho(from wire.NodeID, m *message) {
	if slices.Contains(mv.asked, from) {
		mv.stays[from] = !m.leaving && !m.unsure
	}
}

// general reports whether a move has begun, and has not found enough members that stay.
func (mv *mover) general() bool { return mv.endsAt != 0 && !mv.found }

// stepMove sets the successors once it has found enough that stay. Stopping says that this node has given notice itself.
func (ch *chooser) stepMove(now clock.Instant, phase phase, stopping bool) {
	mv := &ch.mover
	noticed := func(c *contact) bool { return c.last.leaving && now.Mono < c.heardAt+2*answerWait }
	own := ch.pledges.own().Witnesses
	if phase != checked || len(own) < pledge.MaxWitnesses || !placement.HasJuries(ch.member.roster) ||
		!stopping && !slices.ContainsFunc(ch.panel.contacts, noticed) {
		*mv = mover{}
		return
	}
	var kept []wire.NodeID
	ch.cfg.View.Read(func(v *view.State) {
		kept = slices.DeleteFunc(slices.Clone(own), func(id wire.NodeID) bool {
			c := ch.panel.contact(id)
			return c == nil || c.last.leaving || !v.Entry(id).Fresh(now) || ch.cfg.Net.Path(id.FirstMachine()).State == wire.Down
		})
	})
	if ch.pledges.pending() == nil && len(kept) >= rules.ClosingQuorum {
		*mv = mover{}
		return
	}
	if mv.endsAt == 0 {
		mv.endsAt, ch.successors = now.Mono+moveWait, nil
	}
	if !mv.moving(now) || ch.pledges.pending() != nil || ch.successors != nil {
		mv.asked = nil
		return
	}
	ch.survey(now, kept)
}

func (ch *chooser) survey(now clock.Instant, kept []wire.NodeID) {
	mv := &ch.mover
	if mv.asked == nil {
		ch.cfg.View.Read(func(v *view.State) {
			if mv.running = runningVoters(now, v, ch.cfg.Net); 100*mv.running >= leastRunning*v.Roster.Voters() {
				mv.asked = ch.placer.Candidates(now, v, ch.member.roster, ch.member.origin(), ch.pledges.own().Witnesses)
			}
		})
		mv.asked, mv.askedAt, mv.stays = mv.asked[:min(len(mv.asked), mostAsked)], now.Mono, map[wire.NodeID]bool{}
		for _, id := range mv.asked {
			ch.question(id)
		}
	}
	staying := slices.DeleteFunc(slices.Clone(mv.asked), func(id wire.NodeID) bool { return !mv.stays[id] })
	need := max(len(mv.asked)*ch.member.roster.Voters()/(3*max(mv.running, 1)), pledge.MaxWitnesses-len(kept))
	unheard := 0
	for _, id := range mv.asked {
		if _, heard := mv.stays[id]; !heard && ch.cfg.Net.Path(id.FirstMachine()).State != wire.Down {
			unheard++
		}
	}
	switch {
	case len(staying) >= need:
		mv.found = true
		ch.cfg.View.Read(func(v *view.State) {
			ch.successors = new(ch.placer.Among(now, v, ch.member.roster, slices.Concat(kept, staying)))
		})
	case len(staying)+unheard < need || now.Mono >= mv.askedAt+surveyWait:
		mv.endsAt = now.Mono
	default:
		ch.alarm.dueBy(mv.askedAt + surveyWait)
	}
}

// runningVoters counts those that are fresh and within reach.
func runningVoters(now clock.Instant, v *view.State, net wire.Net) (count int) {
	for i := range v.Entries {
		if id := wire.NodeID(i); v.Entries[i].Fresh(now) && !v.Roster.Excused(id) && net.Path(id.FirstMachine()).State != wire.Down {
			count++
		}
	}
	return count
}
