// Package admission decides which work a node takes on when there is more than it can do. Its goals, in order:
//
//   - Below capacity, refuse nothing, short bursts included.
//   - Past it, spend the CPU on searches that will finish, cheap ones first, and starve no kind.
//   - Let no one member's reports refuse a search.
//
// The method is congestion pricing (Kelly 1998). Each node sets a price by how long its work waits, with
// a proportional-integral controller as in PIE (RFC 8033), and tells it with every reply. A planner turns
// the price of the members that a search may need into a budget of requests, and refuses the search before
// it starts if that is too small, as in DAGOR (Zhou et al. 2018). A Queue orders the asks that do arrive.
//
// The package does no I/O, and takes times on the monotonic clock. journal/admission.md has the measurements.
package admission

import (
	"math"
	"time"
)

// The settings.
const (
	// Target is the mean wait above which a node raises its price. A search waits about six times in
	// a row, at the owners and at its planner, and each time for the slowest of several.
	Target = 40 * time.Millisecond
	// waitsInSearch is that number.
	waitsInSearch = 6
	// tighten is how much of the Target is taken away as the price nears maxPrice. A brief wait is
	// harmless, but where most nodes stand at the Target, those that every search needs stand far above it.
	tighten = 0.7
	// interval is how often the price is set. It is short beside a deadline, and holds many waits at a busy node.
	interval = 100 * time.Millisecond
	// rise and fall are how fast the lasting part of a price can move, in a second. A faster
	// rise refuses work in bursts that would have passed, and a slower one lets replies be late.
	rise, fall = 6, 3
	// maxPrice leaves a thousand members a budget of well under one request, and is gone after 4 s.
	maxPrice Price = 12
	// headroom is how many times the dearest work a budget starts at, so that a brief wait of twice the Target refuses nothing.
	headroom = 3
	// lucky is the share of searches that run at any price, so that no kind starves. A refusal costs
	// more than this share of a search, so refusals fill a node before the lucky searches do.
	lucky = 1.0 / 50
	// Overdraft is how many times its budget a search may go on to spend. Its cost is only
	// estimated at its start, and stopping it later wastes what it has spent.
	Overdraft = 4
)

// Price says how scarce a node's time is. It is zero below capacity, and each unit divides budgets by e.
type Price float64

// share returns the part of the dearest work that fits the budget, for a draw in [0, 1).
// Work that costs n times a sure budget fits with a chance of one in n.
func (p Price) share(draw float64) float64 { return headroom * math.Exp(-float64(p)) / (1 - draw) }

// Budget returns how many of an alliance's members a search may set out to ask. Draw is uniform in [0, 1), and drawn once for each search.
func (p Price) Budget(members int, draw float64) int {
	if p <= 0 || draw >= 1-lucky {
		return math.MaxInt32 / Overdraft
	}
	return int(min(p.share(draw), headroom) * float64(members))
}

// stepsInUnit is how finely a price is told to other members.
const stepsInUnit = 16

// Steps returns a price as it travels.
func (p Price) Steps() uint8 { return uint8(math.Ceil(float64(p) * stepsInUnit)) }

// FromSteps is the inverse of Steps.
func FromSteps(steps uint8) Price { return min(Price(steps)/stepsInUnit, maxPrice) }
