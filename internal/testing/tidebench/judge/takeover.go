package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// What is promised from the moment at which an archive loses one of its two machines.
const (
	searchesResume = 2 * history.Second
	writesResume   = 5 * history.Second
	deletesResume  = 15 * history.Second
)

// Resumption is how an archive went on without one machine. A time is zero if that never happened.
type Resumption struct {
	Machine, Fault string
	// Writes and Deletes are how long after the fault the first that was sent after it was acknowledged.
	Writes, Deletes history.Time
	// Gap is the longest that no write was acknowledged after that, up to writesResume twice after the machine came back.
	Gap history.Time
	// Searches needed the archive, and had the default budget and time at least. It was missing in Early of those that
	// were sent within searchesResume of the fault, and in Late of the others.
	Searches, Early, Late int
}

func (j *judge) takeOvers() {
	for _, o := range j.faults.outages {
		r := Resumption{Machine: o.machine, Fault: o.how}
		var acknowledged []history.Time
		for _, w := range j.Writes {
			switch {
			case w.Node != o.archive || !w.OK() || w.Sent < o.from:
			case w.Kind != history.Delete:
				acknowledged = append(acknowledged, w.Done)
			case r.Deletes == 0 || w.Done-o.from < r.Deletes:
				r.Deletes = w.Done - o.from
			}
		}
		slices.Sort(acknowledged)
		for i, at := range acknowledged {
			if i == 0 {
				r.Writes = at - o.from
			} else if acknowledged[i-1]-2*writesResume < o.to {
				r.Gap = max(r.Gap, at-acknowledged[i-1])
			}
		}
		j.countSearches(o, &r)
		j.report.Resumptions = append(j.report.Resumptions, r)
		call := &history.Call{Node: o.archive, Sent: o.from}
		j.expect(TakeOver, call, 0 < r.Writes && max(r.Writes, r.Gap) <= writesResume, "writes did not go on in time after %s was %s", o.machine, o.how)
		j.expect(TakeOver, call, 0 < r.Deletes && r.Deletes <= deletesResume, "deletes did not go on in time after %s was %s", o.machine, o.how)
		j.expect(TakeOver, call, r.Late == 0, "%d searches lacked the archive after %s was %s", r.Late, o.machine, o.how)
	}
}

func (j *judge) countSearches(o outage, r *Resumption) {
	const defaultDeadlineMS = 750
	for _, s := range j.Searches {
		plannerAway := slices.ContainsFunc(j.faults.outages, func(other outage) bool {
			return other.machine == j.Machine(&s.Call) && other.from <= s.Done && s.Sent-lease <= other.to
		})
		if s.Coverage == nil || s.Sent < o.from || s.Done > o.to || plannerAway || s.Options.MaxFanout != 0 || s.Options.DeadlineMS < defaultDeadlineMS {
			continue
		}
		parts, err := readCoverage(s, j.Archives)
		if err != nil || parts[o.archive] == ruledOut || s.Query.Archives != nil && !slices.Contains(s.Query.Archives, o.archive) {
			continue
		}
		switch r.Searches++; {
		case parts[o.archive] != missing:
		case s.Sent < o.from+searchesResume:
			r.Early++
		default:
			r.Late++
		}
	}
}
