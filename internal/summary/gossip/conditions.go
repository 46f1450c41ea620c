package gossip

import (
	"time"

	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	// congestedRound is how many versions this node may accept in a slow round before the network counts as congested.
	// A thrifty alliance aims at a fifth as many.
	congestedRound, thriftyCongestedRound = 50, 10
	// A machine is short of CPU once its messages wait for shortLag on average, and for shortFor afterwards. Fewer versions
	// end the waiting, so without that memory the pace would swing.
	shortLag, shortFor = 200 * time.Microsecond, 5 * time.Minute
	// meanRounds is over how many slow rounds a moving mean is taken.
	meanRounds = 8
)

// gauge finds the conditions by which the publisher paces its versions, and gossip sends them. It is read once in a slow round.
type gauge struct {
	conditions     manifest.Conditions
	spread         spread
	versionsBefore uint64        // Stats.Versions as it was when this slow round began
	usualVersions  float64       // a moving mean of those in a slow round
	usualLag       time.Duration // a moving mean
	shortUntil     time.Duration
}

func (g *Gossip) thrifty() bool { return g.conditions.Thrifty(len(g.roster.Members)) }

// quietAfter returns how long an origin must have changed nothing but pledges for its next change to be pressing. It is over two paces.
func (g *Gossip) quietAfter() time.Duration {
	if g.thrifty() {
		return manifest.MaxPace * 9 / 4
	}
	return manifest.MaxPace
}

// readGauge ends a slow round's measurements.
func (g *Gossip) readGauge() {
	c := manifest.Conditions{Spread: g.spread.estimate(), Congested: g.congested(), ShortOfCPU: g.shortOfCPU(), Thin: g.thin}
	g.cfg.View.Read(func(s *view.State) {
		for _, id := range s.Keepers.Unaware {
			c.Mixed = c.Mixed || s.Entries[id].Fresh(g.now)
		}
	})
	g.conditions = c
}

// congested goes by a mean too. That keeps a lull, while busy nodes wait for their pace, from letting them all sign at once.
func (g *Gossip) congested() bool {
	versions, most := float64(g.stats.Versions-g.versionsBefore), float64(congestedRound)
	if g.thrifty() {
		most = thriftyCongestedRound
	}
	g.versionsBefore, g.usualVersions = g.stats.Versions, g.usualVersions+(versions-g.usualVersions)/meanRounds
	return max(versions, g.usualVersions) > most
}

// shortOfCPU caps each reading, so that it takes several rounds of waiting, and no single stall.
func (g *Gossip) shortOfCPU() bool {
	if g.cfg.Lag != nil {
		g.usualLag += (min(g.cfg.Lag(), 4*shortLag) - g.usualLag) / meanRounds
	}
	if g.usualLag > shortLag {
		g.shortUntil = g.now.Mono + shortFor
	}
	return g.now.Mono < g.shortUntil
}
