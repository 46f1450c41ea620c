package admission

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/transport/wire"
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
func (p *panel) median(now time.Duration, own Report) (typical Report, high time.Duration, heard bool) {
	lags, prices := append(make([]time.Duration, 0, seats+1), own.Lag), append(make([]uint8, 0, seats+1), own.Lasting)
	for seat, r := range p.reports {
		if at := p.heard[seat]; at > 0 && now-at <= stillness {
			lags, prices = append(lags, r.Lag), append(prices, r.Lasting)
		}
	}
	typical = Report{lowerMedian(lags), lowerMedian(prices)}
	if len(lags) == 1 {
		return typical, 0, false
	}
	return typical, lags[len(lags)-2], true
}

// lowerMedian sorts its values. It takes the lower of two middle values, so one member cannot raise it even among two.
func lowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
