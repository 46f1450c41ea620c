package gossip

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

const (
	// A check is taken to be of the version held if it gives a beat from maxBehind before the one held to maxAhead after.
	maxBehind = 3
	maxAhead  = int(manifest.Lease/manifest.BeatEvery) + 1
	// hashCost is what a peer is charged for each step to a link that does not fit.
	hashCost = 64
	// overdueBeat is the age of a beat from which a neighbour's different one is most likely the newer.
	overdueBeat = manifest.Lease / 3
)

// stepsTo returns by how many beats a check is ahead of the one held, if it is of the same version.
func (o *origin) stepsTo(c check) int { return int(int8(c - checkOf(o.tag, o.beat.Index))) }

// misfit follows a beat, or its notice, that seems to be of another version than the one held. The sender is owed a whole
// notice, which shows who is behind. That takes two slow rounds, so a node whose own beat is overdue pulls meanwhile.
func (g *Gossip) misfit(l *link, id wire.NodeID) {
	l.owedNotice.add(id)
	if o := &g.origins[id]; o.manifest != nil && !o.position().addendum() && g.now.Mono-o.vouched > overdueBeat {
		g.claim(l, id, position{o.chain.Version, o.beat.Index + 1}, g.onRound(g.now.Mono, fastRound))
	}
}

// receiveBeatNotice takes a notice that may be of the version held. A wrong guess costs a pull, or a wait for the next notice.
func (g *Gossip) receiveBeatNotice(l *link, it *item) {
	o := &g.origins[it.origin]
	steps := o.stepsTo(it.check)
	index := int(o.beat.Index) + steps
	// The last beats of the version before are often still on their way.
	former := o.beat.Index == 0 && it.check-o.formerCheck+1 <= 3
	stale := steps <= 0 && g.now.Mono-o.vouched > overdueBeat // a notice is of a recent beat
	if o.manifest == nil || steps < -maxBehind || steps > maxAhead || index < 1 || index > manifest.MaxBeat || former || stale {
		g.misfit(l, it.origin)
		return
	}
	g.noticed(l, it, position{o.chain.Version, uint32(index)})
}

// receiveShortBeat takes a beat that may be of the version held. One that does not fit is no fault.
func (g *Gossip) receiveShortBeat(l *link, h *header, it *item) error {
	o := &g.origins[it.origin]
	steps := o.stepsTo(it.check)
	it.beat.Index = uint32(int(o.beat.Index) + steps)
	switch {
	case o.manifest == nil:
	case steps > 0 && o.chain.Leads(o.beat, it.beat):
		g.take(l, h, it, o.manifest)
		return nil
	case steps >= -maxBehind && o.chain.Leads(it.beat, o.beat):
		g.replayed(l, it.origin)
		return nil
	}
	g.misfit(l, it.origin)
	return g.chargeMiss(l, max(steps, maxBehind)*hashCost)
}

// receiveBeat takes a beat of the version that is held.
func (g *Gossip) receiveBeat(l *link, h *header, it *item) error {
	o := &g.origins[it.origin]
	if it.beat.Index <= o.beat.Index {
		// The age that comes with a repeated beat is ignored, so that a replay cannot extend the lease.
		g.replayed(l, it.origin)
		return nil
	}
	if err := o.chain.Check(o.beat, it.beat); err != nil {
		return err
	}
	g.take(l, h, it, o.manifest)
	return nil
}
