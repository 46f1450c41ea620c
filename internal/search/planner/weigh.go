package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

const (
	// sampleSize is how many eligible members, and how many bystanders, are asked for their word statistics. In an
	// alliance of no more than this, nothing is estimated.
	sampleSize = 32
	// statsWait is how long past its round trip a member may take to reply. It is short, since the search can do
	// without any one.
	statsWait = 100 * time.Millisecond
)

// weigher is the stage that estimates the weights of the words, for the first page of a search by relevance. The cursor
// carries them to later pages, so that scores from different nodes and pages are comparable.
//
// It samples two sets of members separately: the eligible ones, which include all that hold a rare word of the search,
// and the bystanders, which are the other members with records. It is done when all have replied or failed, or at ends,
// which is at most half of the time left.
type weigher struct {
	*job
	words   int
	members []weighed
	open    int // requests that have had neither a reply nor a failure
	ends    time.Duration
}

// newWeigher asks a sample of the members for their statistics. Of the targets, only those allowed may be asked.
func newWeigher(now time.Duration, j *job, table *view.Table, targets []target, allowed []prospect) *weigher {
	w := &weigher{job: j, words: len(j.Query.ScoredWords()), ends: now}
	if len(allowed) == 0 || w.words == 0 || now >= j.deadline {
		return w
	}
	for i := range targets {
		w.members = append(w.members, weighed{id: targets[i].id, eligible: true, size: targets[i].records})
	}
	chosen := make([]int, len(allowed))
	for i, p := range allowed {
		chosen[i], _ = findTarget(targets, p.id)
	}
	w.sample(now, chosen)
	// A limit on fan-out is a limit on the nodes that hear of the search.
	if j.MaxFanout < 0 {
		w.sample(now, w.addBystanders(table, targets))
	}
	w.ends = min(w.ends, now+(j.deadline-now)/2)
	return w
}

func findTarget(targets []target, id wire.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(targets, id, func(t target, id wire.NodeID) int { return cmp.Compare(t.id, id) })
}

// addBystanders adds the other members that hold records, and returns those that are likely to reply.
func (w *weigher) addBystanders(table *view.Table, targets []target) (fresh []int) {
	table.Read(func(state *view.State) {
		for _, m := range w.roster.Members {
			if _, eligible := findTarget(targets, m.ID); eligible || int(m.ID) >= len(state.Entries) || slices.Contains(w.Archives.Except, m.Archive) {
				continue
			}
			if e := &state.Entries[m.ID]; e.Records > 0 {
				if w.members = append(w.members, weighed{id: m.ID, size: e.Records}); e.Fresh(w.start) {
					fresh = append(fresh, len(w.members)-1)
				}
			}
		}
	})
	return fresh
}

func (w *weigher) sample(now time.Duration, members []int) {
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, i := range members[:min(len(members), sampleSize)] {
		id := w.members[i].id
		r := w.net.route(id)
		if r.State == wire.Cold {
			w.ends = never // the time for a connection is not known
		}
		w.ends = max(w.ends, now+r.RTT+r.RTT/4+statsWait+6*w.lag)
		w.open++
		w.net.send(now, id, i, false, ask.Request{Op: ask.OpStats, Payload: w.encoded})
	}
}

func (w *weigher) step(now time.Duration) (next time.Duration, done bool) {
	return w.ends, w.open == 0 || now >= w.ends
}

func (w *weigher) onReply(member int, reply *ask.Reply) error {
	stats, err := ask.ParseStats(reply.Payload, w.words)
	if err == nil {
		w.members[member].stats = &stats
		w.open--
	}
	return err
}

func (w *weigher) onFailure(int, coverage.Reason) { w.open-- }

func (w *weigher) weights() query.Weights {
	if w.words == 0 {
		return query.Weights{}
	}
	return estimateWeights(w.members, w.words)
}
