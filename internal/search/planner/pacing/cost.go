package pacing

import (
	"cmp"
	"math"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// askBytes is an ask on the wire, less its query, and emptyBytes a reply with no hits.
	askBytes, emptyBytes = 120, 100
	// claimBytes is the size of a claim. A proof has about proofBytes, or placedProofBytes in a search with an area.
	claimBytes, proofBytes, placedProofBytes = 3, 250, 440

	// These stand for the uplink of a machine that has named no limit, unless it is near: 50 Mbit/s, as at an office, or
	// 10 if it cannot be dialled, as it may then be on a poor line whose rate it has yet to find.
	assumedRate, assumedPoorRate = 50e6 / 8, 10e6 / 8
	// downFactor is how many times faster than its uplink this machine's downlink is taken to be.
	downFactor = 4
)

// Prices gives each message of a search one cost, in time: the CPU that it takes at both ends, and a share of the time for
// which its bytes occupy its sender's uplink. Costs only choose between an ask and a proof, and between keepers.
type Prices struct {
	Line       wire.Path // this machine's own uplink
	QueryBytes int
	Placed     bool // the search has an area
}

// spareRate returns the bytes a second that an uplink has left, of its own rate or else of an assumed one.
func spareRate(p wire.Path, assumed float64) float64 {
	return cmp.Or(float64(p.Rate), assumed) * max(1-float64(p.Used)/100, 0.25)
}

func timeAt(rate float64, bytes int) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (p *Prices) proofBytes(claims int) int {
	if p.Placed {
		return claims * placedProofBytes
	}
	return claims * proofBytes
}

// transfer returns the time that a request of out bytes and a reply of back bytes take on the uplinks of a route.
func (p *Prices) transfer(r wire.Path, out, back int) time.Duration {
	assumed := assumedRate
	switch {
	case r.Grade() == wire.Fair:
		assumed = assumedPoorRate
	case r.RTT <= Tuned.CheapTrip && r.Rate == 0 && p.Line.Rate == 0:
		return 0
	case p.Line.Rate != 0: // others' lines may be like this one
		assumed = min(max(float64(p.Line.Rate), wire.PoorRate/2), assumed)
	}
	return timeAt(spareRate(p.Line, assumedRate), out) + timeAt(spareRate(r, assumed), back)
}

// cost returns that of a request and its reply.
func (p *Prices) cost(cpu time.Duration, r wire.Path, out, back int) time.Duration {
	return cpu + time.Duration(Tuned.LinePrice*float64(p.transfer(r, out, back)))
}

// askCost returns the cost of an ask that finds nothing.
func (p *Prices) askCost(r wire.Path) time.Duration {
	cost := p.cost(Tuned.AskCPU, r, askBytes+p.QueryBytes, emptyBytes)
	if r.RTT > Tuned.CheapTrip {
		return cost + Tuned.FarRisk
	}
	return cost
}

// AskWeight returns how many asks of a small archive cost as much as one of an archive of so many records.
func AskWeight(records int64) float64 {
	return min(math.Sqrt(max(float64(records)/Tuned.WarmRecords, 1)), Tuned.ColdFactor)
}

// ProofsPay reports whether a keeper's proofs of some claims cost less than the asks that they spare, which is worth for each.
// The keeper's route stands for the targets'.
func (p *Prices) ProofsPay(keeper wire.Path, claims int, worth float64) bool {
	cost := p.cost(Tuned.ProbeCPU+time.Duration(claims)*Tuned.ProofCPU, keeper, askBytes+claims*claimBytes, emptyBytes+p.proofBytes(claims))
	return float64(cost)+Tuned.DelayPrice*float64(keeper.RTT) < worth*float64(claims)*float64(p.askCost(keeper))
}

// Compresses reports whether compressing the records of a reply saves more than it costs.
func (p *Prices) Compresses(r wire.Path) bool {
	const cpu, saved = 60 * time.Microsecond, 2800 // for a page of 5 KB
	return p.cost(0, r, 0, saved) > cpu
}

// TimeToProve returns the time that some claims and their proofs take on the lines to a keeper.
func (p *Prices) TimeToProve(keeper wire.Path, claims int) time.Duration {
	return p.transfer(keeper, claims*claimBytes, p.proofBytes(claims))
}

// TimeToAsk returns how long n asks take to leave this machine, if it has found its uplink's limit.
func (p *Prices) TimeToAsk(n int) time.Duration {
	if p.Line.Rate == 0 {
		return 0
	}
	return timeAt(spareRate(p.Line, 0), n*(askBytes+p.QueryBytes))
}

// TimeToReceive returns how long the proofs of some claims take on this machine's downlink, if it has found its uplink's limit.
func (p *Prices) TimeToReceive(claims int) time.Duration {
	if p.Line.Rate == 0 {
		return 0
	}
	return timeAt(downFactor*float64(p.Line.Rate), p.proofBytes(claims))
}
