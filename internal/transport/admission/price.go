// Package admission decides which work a node takes on when there is more than it can do. Its goals, in order:
//
//   - Below capacity, refuse nothing, short bursts included.
//   - Past it, spend the CPU on searches that will finish, cheap ones first, and starve no kind.
//   - Let loads yield first, then dear searches, and small writes last.
//   - Let no one member's reports refuse a search.
//
// The method is congestion pricing (Kelly 1998), with a proportional-integral controller on queue delay as in PIE
// (RFC 8033), and one priority for all the asks of a search as in DAGOR (Zhou et al. 2018). The terms:
//
//	lag    how long a process waits for the CPU, as the time that messages lie in its sockets, or for a disk that is behind
//	wait   an ask's lag and its time in the Queue together, or the time before a search begins
//	price  how scarce time is: zero below capacity, and each unit divides the load by about e
//	bid    the highest price at which a search or a write runs, from its cost and one random draw
//
// There are three prices. The alliance's follows the median lag of the members, and refuses work before it starts.
// A node's own follows its waits, and refuses only what would run there. So a few saturated machines cost only the
// searches that they are asked for. A wait that only one member has raises only that member's price. Writes also
// pay for members that are behind, who may be their witnesses. The price of entry refuses a busy planner's new
// searches, before its archive's asks have any price.
//
// The package does no I/O, and takes times on the monotonic clock. journal/admission.md has the measurements.
package admission

import (
	"math"
	"time"
)

// The settings.
const (
	// Target is the most lag that is let stand. A search waits about six times in a row, at
	// the owners and at its planner, and each time for the slowest of several.
	Target = 40 * time.Millisecond
	// smallAlliance is the most members for which the median lag may reach the Target. Among more, the slowest that a
	// search waits for is further above the median, so the target falls with the root of their number: 4 ms at a thousand.
	smallAlliance = 10
	// leastTarget is what the price aims at while two members lag by more than starving, and twice the median. The kernel
	// may leave half of the processes with little lag while the rest starve, whatever their number.
	leastTarget, starving = 2500 * time.Microsecond, 25 * time.Millisecond
	// leastAlone takes its place at a node that hears nobody, once its searches wait for ownTarget to begin.
	// A lower aim left cores idle.
	leastAlone = Target
	// tightenIn and loosenIn are how long the aim takes to get there from e times as high, and to go back. From
	// further it gets there sooner, since more lag has gathered by then.
	tightenIn, loosenIn = 150 * time.Millisecond, 4 * time.Second
	// proportional is what the alliance's price rises by at once for a lag of e times its target, and integral is
	// what it gains on top in each second. The lag shows a change of price late, so higher gains make it swing.
	proportional, integral = 3.0, 1.2
	// ownTarget is the wait from which a node has a price of its own, and ownGain is that price at e times the wait.
	// Its queue shows a change at once, so this price can be steep, and needs no integral.
	ownTarget, ownGain = 2 * Target, 5
	// grace is how much of the alliance's price only makes writes wait. They have no deadline, and a burst often passes meanwhile.
	grace Price = 2
	// lucky is the share of work that runs at any price, so that no kind starves.
	lucky = 1.0 / 50
	// Overdraft is how many times its budget a search may go on to spend. Its cost is only
	// estimated at its start, and stopping it later wastes what it has spent.
	Overdraft = 4
)

// Price says how scarce time is.
type Price float64

// maxPrice leaves the cheapest search of a thousand members a chance of one in ten.
const maxPrice Price = 7

// stepsInUnit is how finely prices and bids are told to other members, in one byte.
const stepsInUnit = 24

func clamp(p Price) Price { return min(max(p, 0), maxPrice) }

// clampWhole is clamp for the alliance's price, which includes the grace.
func clampWhole(p Price) Price { return min(max(p, 0), maxPrice+grace) }

func beyondGrace(p Price) Price { return max(p-grace, 0) }

// excess is the logarithm of a delay over its target. That is near to linear in the load, whereas the delay leaps at the capacity.
func excess(delay, target time.Duration) Price {
	return Price(math.Log(float64(delay) / float64(target)))
}

func ownPrice(wait time.Duration) Price {
	if wait <= ownTarget {
		return 0
	}
	return clamp(ownGain * excess(wait, ownTarget))
}

// Ticket is the chance of one search or write. Work that costs n times a sure budget fits with a chance of one in n.
type Ticket struct {
	// funds is the budget at a price of ln 2, or infinite for lucky work.
	funds float64
}

// NewTicket returns the ticket of a search among some members. Draw is uniform in [0, 1).
//
// The sure funds are about the cost of the searches that take most of the time, which grows as their first waves do.
// So the first unit of price sheds as much as any other, and the price has no idle stretch to cross in a surge.
func NewTicket(members int, draw float64) Ticket {
	return ticketOf(3*math.Sqrt(float64(members)), draw)
}

// Lucky returns a ticket that fits any price.
func Lucky() Ticket { return Ticket{math.Inf(1)} }

func ticketOf(sure, draw float64) Ticket {
	if draw >= 1-lucky {
		return Lucky()
	}
	return Ticket{sure / (1 - draw)}
}

// Budget returns how many requests a search may set out to make at a price.
func (t Ticket) Budget(p Price) int {
	return int(min(t.funds/math.Expm1(float64(p)), math.MaxInt32/Overdraft))
}

// Bid returns the bid of work of some cost.
func (t Ticket) Bid(cost float64) Bid {
	if steps := math.Ceil(math.Log1p(t.funds/cost) * stepsInUnit); steps <= math.MaxUint8 {
		return Bid(steps)
	}
	return 0
}

// Bid is the highest price at which some work fits its budget, in steps. Zero fits any price.
type Bid uint8

// Meets reports whether work with this bid may run at a price.
func (b Bid) Meets(p Price) bool { return b == 0 || Price(b)/stepsInUnit >= p }
