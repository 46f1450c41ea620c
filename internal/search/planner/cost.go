package planner

import (
	"cmp"
	"time"

	"tidewater/internal/transport/wire"
)

// A message has one cost, in time: the CPU that it takes at both ends, and a share of the time for which its bytes
// occupy the sender's uplink and the receiver's downlink. Costs only choose between an ask and a proof, and between keepers.
// The measurements are in journal/one-planner.md.
const (
	askCPU, probeCPU, proofCPU = 200 * time.Microsecond, 200 * time.Microsecond, 12 * time.Microsecond
	// farRisk is added for an ask over the Internet. It stands for the chance that it is lost or late, and spoils the search.
	farRisk = 600 * time.Microsecond
	// linePrice is what a line's time costs, as a share of a CPU's.
	linePrice = 0.3

	// askBytes is an ask on the wire, less its query, and emptyBytes a reply with no hits.
	askBytes, emptyBytes = 120, 100

	// assumedRate stands for the uplink of a machine that has found no limit, unless it is near: 50 Mbit/s, as at an office.
	assumedRate = 50e6 / 8
	// downFactor is how many times faster than its uplink a machine's downlink is taken to be.
	downFactor = 4
)

// spareRate returns the bytes a second that a machine's uplink has left.
func spareRate(p wire.Path) float64 {
	return cmp.Or(float64(p.Rate), assumedRate) * max(1-float64(p.Used)/100, 0.1)
}

// transfer returns the time that a request of out bytes and a reply of back bytes take on the lines of a route.
func (j *job) transfer(r wire.Path, out, back int) time.Duration {
	if r.RTT <= cheapTrip && r.Rate == 0 && j.line.Rate == 0 {
		return 0
	}
	ours, theirs := 1/spareRate(j.line), 1/spareRate(r)
	return time.Duration((float64(out)*(ours+theirs/downFactor) + float64(back)*(theirs+ours/downFactor)) * float64(time.Second))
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
	return time.Duration(float64(n*(askBytes+len(j.encoded))) / spareRate(j.line) * float64(time.Second))
}
