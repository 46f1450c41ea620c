package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

const (
	// presence is how long after its search a client limits the shares of others.
	presence = 10 * history.Second
	// longestVisit is how long after its note a visitor's search may begin.
	longestVisit = 5 * history.Second
	// fullLine is the fewest reads that leave a further one no place to wait: one that runs, and three in line.
	fullLine      = 4
	getDeadlineMS = 750
)

// overShare judges a read that got a 429. Another client must have been there, and the read's own must have had others under way.
func (j *judge) overShare(call *history.Call, deadlineMS int) {
	rival := slices.ContainsFunc(j.Faults, func(f *history.Fault) bool {
		return f.Kind == history.Visit && slices.Contains(f.Archives, j.Machine(call)) && spans{{f.At, f.At + longestVisit + presence}}.touch(call)
	})
	own := 0
	compare := func(other *history.Call) {
		if other == call || machineOf(other) != machineOf(call) || other.Failure == history.Unsent {
			return
		}
		ends := other.Done + grace
		for _, down := range j.faults.stopped(other) { // a node that wakes still runs what its clients have given up
			if other.Failure == history.Pending && down.to != never && (spans{down}).touch(other) {
				ends = max(ends, down.to+presence)
			}
		}
		if other.Anonymous != call.Anonymous {
			rival = rival || spans{{other.Sent, ends + presence}}.touch(call)
		} else if (spans{{other.Sent, ends}}).touch(call) {
			own++
		}
	}
	for _, s := range j.Searches {
		compare(&s.Call)
	}
	for _, g := range j.Gets {
		compare(&g.Call)
	}
	took := int((call.Done - call.Sent) / history.Millisecond)
	j.expect(Errors, call, rival, "a client that was alone got a 429")
	j.expect(Errors, call, own >= fullLine || own > 0 && took >= deadlineMS/2, "a client with %d other reads under way got a 429 after %d ms", own, took)
}
