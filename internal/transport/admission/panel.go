package admission

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// Report is what a node tells of the load, with every ask and every reply. A planner among a thousand starts only a
// few searches a second, so by replies alone it would learn of a surge a second too late.
type Report struct {
	Lag time.Duration
	// Lasting is the integral part of the alliance's price as the sender holds it, in steps.
	Lasting uint8
}

// seats is how many members' reports are kept. More would be older, and fewer would differ more between nodes.
const seats = 14

// panel holds the reports of the members last heard from. Each has one seat, however much it sends.
type panel struct {
	members [seats]wire.NodeID
	reports [seats]Report
	heard   [seats]time.Duration // zero for an empty seat
}

func (p *panel) hear(now time.Duration, from wire.NodeID, r Report) {
	seat := slices.Index(p.members[:], from)
	if seat < 0 {
		seat = slices.Index(p.heard[:], slices.Min(p.heard[:]))
	}
	p.members[seat], p.reports[seat], p.heard[seat] = from, r, now
}

// median returns the median lag and the median price of the fresh reports and this node's own.
// It also returns the second highest lag, since the highest may be a lie, and whether any report is fresh.
//
// No older lag counts for more than the highest of the newest. A high price leaves few messages to replace the reports
// that raised it, so it would otherwise stay up while the cores are idle, and then fall too far.
func (p *panel) median(now time.Duration, own Report) (typical Report, high time.Duration, heard bool) {
	lags, prices := append(make([]time.Duration, 0, seats+1), own.Lag), append(make([]uint8, 0, seats+1), own.Lasting)
	most := max(own.Lag, p.highestLag(now))
	for seat, r := range p.reports {
		if at := p.heard[seat]; at > 0 && now-at <= stillness {
			lags, prices = append(lags, min(r.Lag, most)), append(prices, r.Lasting)
		}
	}
	typical = Report{lowerMedian(lags), lowerMedian(prices)}
	if len(lags) == 1 {
		return typical, 0, false
	}
	return typical, lags[len(lags)-2], true
}

// highestLag is of the reports that have come within waitMemory.
func (p *panel) highestLag(now time.Duration) (lag time.Duration) {
	for seat, r := range p.reports {
		if now-p.heard[seat] <= waitMemory {
			lag = max(lag, r.Lag)
		}
	}
	return lag
}

// lowerMedian sorts its values. It takes the lower of two middle values, so one member cannot raise it even among two.
func lowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
