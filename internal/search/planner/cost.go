package planner

import (
	"cmp"
	"time"

	"tidewater/internal/base/wire"
)

// A message has one cost, in time: the CPU that it takes at both ends, and a share of the time for which its bytes
// occupy its sender's uplink. Costs only choose between an ask and a proof, and between keepers.
// The measurements are in journal/one-planner.md.
const (
	askCPU, probeCPU, proofCPU = 200 * time.Microsecond, 200 * time.Microsecond, 12 * time.Microsecond
	// farRisk is added for an ask over the Internet. It stands for the chance that it is lost or late, and spoils the search.
	farRisk = 600 * time.Microsecond
	// linePrice is what a line's time costs, as a share of a CPU's.
	linePrice = 0.3
	// delayPrice is the same for the time that a search waits for a keeper.
	delayPrice = 0.02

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

// spareRate returns the bytes a second that an uplink has left, of its own rate or else of an assumed one.
func spareRate(p wire.Path, assumed float64) float64 {
	return cmp.Or(float64(p.Rate), assumed) * max(1-float64(p.Used)/100, 0.25)
}

func timeAt(rate float64, bytes int) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// transfer returns the time that a request of out bytes and a reply of back bytes take on the uplinks of a route.
func (j *job) transfer(r wire.Path, out, back int) time.Duration {
	assumed := assumedRate
	switch {
	case r.Grade() == wire.Fair:
		assumed = assumedPoorRate
	case r.RTT <= cheapTrip && r.Rate == 0 && j.line.Rate == 0:
		return 0
	case j.line.Rate != 0: // others' lines may be like this one
		assumed = min(max(float64(j.line.Rate), wire.PoorRate/2), assumed)
	}
	return timeAt(spareRate(j.line, assumedRate), out) + timeAt(spareRate(r, assumed), back)
}

// cost returns that of a request and its reply.
func (j *job) cost(cpu time.Duration, r wire.Path, out, back int) time.Duration {
	return cpu + time.Duration(linePrice*float64(j.transfer(r, out, back)))
}

// askCost returns the cost of an ask that finds nothing.
func (j *job) askCost(r wire.Path) time.Duration {
	return time.Duration(one(r.RTT > cheapTrip))*farRisk + j.cost(askCPU, r, askBytes+len(j.encoded), emptyBytes)
}

// compresses reports whether compressing the records of a reply saves more than it costs.
func (j *job) compresses(r wire.Path) bool {
	const cpu, saved = 60 * time.Microsecond, 2800 // for a page of 5 KB
	return j.cost(0, r, 0, saved) > cpu
}

// timeToSend returns how long n asks take to leave this machine, if it has found its uplink's limit.
func (j *job) timeToSend(n int) time.Duration {
	if j.line.Rate == 0 {
		return 0
	}
	return timeAt(spareRate(j.line, 0), n*(askBytes+len(j.encoded)))
}

// timeToReceive returns how long some bytes take on this machine's downlink, if it has found its uplink's limit.
func (j *job) timeToReceive(bytes int) time.Duration {
	if j.line.Rate == 0 {
		return 0
	}
	return timeAt(downFactor*float64(j.line.Rate), bytes)
}
