package planner

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// sizeSlack is how many times the records in its manifest a member may report before it has written anything more.
const sizeSlack = 2

// weigher is the stage that fixes the weights of the words, for the first page of a search by relevance. The cursor
// carries them to later pages, so that scores from different nodes and pages are comparable.
//
// The weights are those of one index over the archives that are searched and are not missing. So they need the statistics
// of every target that may be asked, and of every bystander: a searched member that has records, and is not eligible. A
// member that does not give them is missing.
type weigher struct {
	fanout
	words      int
	members    []weighed
	overloaded bool // admission does not allow the bystanders to be asked
}

// weighed is a member whose records count towards the weights.
type weighed struct {
	*target
	asking
	bystander bool
	faulty    bool       // it gave statistics that no sound member would
	stats     *ask.Stats // nil unless it has given others
}

// newWeigher prepares the requests for statistics. bystanders is called only if there is anything to weigh.
func newWeigher(now time.Duration, j *job, allowed []prospect, bystanders func() []target) *weigher {
	w := &weigher{fanout: newFanout(now, j), words: len(j.Query.ScoredWords())}
	if len(allowed) == 0 || w.words == 0 || now >= j.deadline {
		return w
	}
	for _, p := range allowed {
		w.members = append(w.members, weighed{target: p.target})
	}
	others := bystanders()
	w.overloaded = len(allowed)+len(others) > j.affords()
	for i := range others {
		if w.members = append(w.members, weighed{target: &others[i], bystander: true}); w.overloaded {
			others[i].reason = coverage.OverBudget
		}
	}
	for i := range w.members {
		if m := &w.members[i]; !m.bystander || !w.overloaded {
			w.reach(m.target)
			w.post(m.target, &m.asking, i)
		}
	}
	return w
}

// ends returns when to stop waiting, so that the members that have replied can still be searched.
func (w *weigher) ends(now time.Duration) time.Duration {
	s := &w.times
	w.hasten(now, s)
	return max(min(s.Began+(s.Ends-s.Began)*2/3, s.Ends-s.Round()), s.Midway())
}

func (w *weigher) step(now time.Duration) (next time.Duration, done bool) {
	if next = w.ends(now); !w.beginStep(now, next) {
		return now, true
	}
	if !w.flush(now, w) {
		return now, false
	}
	return next, w.open == 0
}

func (w *weigher) compose(member int) (int, ask.Request) { return member, ask.Request{Op: ask.OpStats} }

func (w *weigher) wants(int) bool { return true }

func (w *weigher) onReply(member int, reply *ask.Reply) error {
	m := &w.members[member]
	defer w.Memory.Give(len(reply.Payload))
	stats, err := ask.ParseStats(reply.Payload, w.words)
	sameWrites := m.manifest != nil && stats.Incarnation == m.manifest.Version.Incarnation() && stats.Seq != 0 && stats.Seq <= m.manifest.Seq
	seesMore := w.HasToken && sameWrites && (m.id == w.self || m.manifest.ForMembers() != nil) // than the head counts
	if err == nil && sameWrites && !seesMore && stats.Records > sizeSlack*m.records {
		err = errors.New("its statistics have more records than its manifest of the same writes")
	}
	if err != nil {
		m.faulty = !errors.Is(err, wire.ErrUnsupported)
		return err
	}
	m.stats = &stats
	w.settle(&m.asking)
	return nil
}

func (w *weigher) onFailure(member int, why coverage.Reason) {
	m := &w.members[member]
	if w.settle(&m.asking); !m.faulty {
		m.reason = why
	}
}

// lacks reports whether the weights need statistics that the member has not given. A faulty member only forfeits its
// part in them.
func (m *weighed) lacks() bool { return m.stats == nil && !m.faulty }

// conclude sets the weights of the page, and takes the targets that have no part in them out of the queue.
func (w *weigher) conclude(q *queue) {
	// No report is held back for being unlike the others. An archive with most of the records does decide the weights of
	// one index, and nothing tells it from a member that only claims them.
	sum, lacking := ask.Stats{Holding: make([]int64, w.words)}, map[*target]bool{}
	for i := range w.members {
		if m := &w.members[i]; m.lacks() {
			lacking[m.target] = true
		} else if m.stats != nil {
			sum.Add(m.stats)
		}
	}
	if w.words > 0 {
		w.Page.Weights = w.Query.Weigh(sum.Records, sum.Words, sum.Holding)
	}
	q.forfeit(lacking)
}

// report adds to a plan, as missing, the bystanders for want of whose statistics the page may be in another order, and
// returns how many bystanders were asked.
func (w *weigher) report(p *plan, o *outcome) (asked int) {
	var missing []target
	for i := range w.members {
		m := &w.members[i]
		if asked += one(m.bystander && m.asked); m.bystander && m.lacks() && (len(o.hits) > 1 || o.more) {
			p.ruledOut.revoke(m.id)
			missing = append(missing, target{id: m.id, archive: m.archive, weighs: true, fate: fate{reason: m.reason}})
		}
	}
	p.targets, o.overloaded = append(p.targets, missing...), o.overloaded || w.overloaded && len(missing) > 0
	slices.SortFunc(p.targets, func(a, b target) int { return int(a.id) - int(b.id) })
	return asked
}
