package planner

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const (
	// sizeSlack is how many times the records in its manifest a member may report before it has written anything more.
	sizeSlack = 2
	// fewWeighed is the most archives whose own statistics are worth their requests. The weights are then exact.
	fewWeighed = 32
)

// weigher fixes the weights of the words, for the first page of a search by relevance. The cursor carries them to later
// pages, so that scores from different nodes and pages are comparable. It runs the screener meanwhile.
//
// The weights are about those of one index over the searched archives, eligible or not. Keepers count the words of most
// (tally.go), and the others are asked for their statistics. Weights only order a page, so an archive that is counted in
// neither way is left out of them, and is not missing for that.
type weigher struct {
	fanout
	screener *screener
	screened bool
	plan     *plan
	tallier  tallier
	members  []weighed // that are asked
	sum      wordCounts
	sent     int // requests for statistics
}

// weighed is a member that is asked for its statistics.
type weighed struct {
	target // a copy, since this request is no ask
	asking
	faulty  bool // it gave statistics that no sound member would, and so has no part in the weights
	tallied bool // keepers have been turned to, since it failed or is late
}

// wordCounts adds up what is known of the archives. Each word has a sum of its own, since each has other keepers.
type wordCounts struct {
	holders, among  []float64 // by word: the records that have it, of those that were counted
	words, measured float64   // the length of so many records
}

func (c *wordCounts) add(word int, holders, records int64) {
	c.holders[word], c.among[word] = c.holders[word]+float64(min(holders, records)), c.among[word]+float64(records)
}

func (c *wordCounts) addLength(words float64, records int64) {
	c.words, c.measured = c.words+words, c.measured+float64(records)
}

// newWeigher prepares the requests about some members, and sets the plan's bystanders.
func newWeigher(now time.Duration, s *screener, p *plan, members []target) *weigher {
	scored := s.Query.ScoredWords()
	w := &weigher{fanout: newFanout(now, s.job), screener: s, plan: p, tallier: newTallier(s.job, scored)}
	w.sum = wordCounts{holders: make([]float64, len(scored)), among: make([]float64, len(scored))}
	tallied, asked := w.divide(members)
	for i := range asked {
		if _, eligible := findTarget(p.targets, asked[i].id); !eligible {
			p.bystanders = append(p.bystanders, asked[i])
		}
		w.members = append(w.members, weighed{target: asked[i]})
	}
	for i := range w.members {
		w.reach(&w.members[i].target)
		w.post(&w.members[i].target, &w.members[i].asking, i)
	}
	w.tallier.count(tallied)
	return w
}

// divide chooses whose words keepers are to count, and who is asked. A silent member is asked like any other, since it or its
// mirror may answer. If admission limits those, it asks the largest.
func (w *weigher) divide(members []target) (tallied []*target, asked []target) {
	var all, measured float64
	for i := range members {
		if m := members[i].manifest; m != nil {
			all, measured = all+float64(m.Records), measured+float64(m.Records)*min(m.MeanWords(), 1)
		}
	}
	for i := range members {
		switch t, m := &members[i], members[i].manifest; {
		case len(members) <= fewWeighed, !w.tallier.canCount(m), w.seesMore(t), m.MeanWords() == 0 && measured < all/2:
			asked = append(asked, *t)
		default:
			tallied = append(tallied, t)
		}
	}
	if most := max(w.affords(), fewWeighed); len(asked) > most {
		slices.SortStableFunc(asked, func(a, b target) int { return cmp.Compare(b.records, a.records) })
		for _, t := range asked[most:] {
			if w.tallier.canCount(t.manifest) {
				tallied = append(tallied, &t)
			}
		}
		asked = asked[:most]
		slices.SortFunc(asked, func(a, b target) int { return cmp.Compare(a.id, b.id) })
	}
	return tallied, asked
}

// seesMore reports whether the reader may see records of a member that its manifest does not count.
func (w *weigher) seesMore(t *target) bool {
	return w.HasToken && (t.id == w.self || t.manifest.ForMembers() != nil)
}

// ends returns when to stop waiting, so that the targets can still be searched. One whose matches are needed anyway is
// worth a longer wait than a bystander or a keeper.
func (w *weigher) ends(now time.Duration) time.Duration {
	s := &w.times
	w.hasten(now, s)
	latest := max(min(s.Began+(s.Ends-s.Began)*2/3, s.Ends-s.Round()), s.Midway())
	for i := range w.members {
		if at, eligible := findTarget(w.plan.targets, w.members[i].id); w.members[i].pending && eligible && !w.plan.targets[at].ruledOut() {
			return latest
		}
	}
	return min(latest, max(w.screeningEnds(), s.Began+max(s.Round(), w.tallier.slowest+hedgeAfter)))
}

func (w *weigher) step(now time.Duration) (next time.Duration, done bool) {
	if next = never; !w.screened {
		if next, w.screened = w.screener.step(now); w.screened {
			next = never
		}
	}
	if w.screened && !slices.ContainsFunc(w.plan.targets, func(t target) bool { return !t.ruledOut() }) {
		return now, true // there is nothing to rank
	}
	ends := w.ends(now)
	lateAt := w.times.Began + (ends-w.times.Began)*2/3
	if w.fallBack(now >= lateAt); now >= lateAt {
		lateAt = never
	}
	hedgeAt, tallied := w.tallier.step(now)
	if w.work = 0; now < ends && !w.flush(now, w) {
		return now, false
	}
	if now >= ends || tallied && w.open == 0 {
		return next, w.screened
	}
	return min(next, ends, lateAt, hedgeAt), false
}

// fallBack has keepers count the words of the members that have failed, and if it is late of all that have not answered.
func (w *weigher) fallBack(late bool) {
	var members []*target
	for i := range w.members {
		if m := &w.members[i]; !m.answered && !m.faulty && !m.tallied && (late || !m.pending) && w.tallier.canCount(m.manifest) {
			members, m.tallied = append(members, &m.target), true
		}
	}
	if len(members) > 0 {
		w.tallier.count(members)
	}
}

func (w *weigher) compose(member int) (int, ask.Request) {
	w.sent++
	return member, ask.Request{Op: ask.OpStats}
}

func (w *weigher) wants(int) bool { return true }

// onReply holds no report back for being unlike the others. An archive with most of the records does decide the weights of
// one index, and nothing tells it from a member that only claims them.
func (w *weigher) onReply(member int, reply *ask.Reply) error {
	m := &w.members[member]
	defer w.Memory.Give(len(reply.Payload))
	stats, err := ask.ParseStats(reply.Payload, len(w.sum.holders))
	sameWrites := m.manifest != nil && stats.Incarnation == m.manifest.Version.Incarnation() && stats.Seq != 0 && stats.Seq <= m.manifest.Seq
	if err == nil && sameWrites && !w.seesMore(&m.target) && stats.Records > sizeSlack*m.records {
		err = errors.New("its statistics have more records than its manifest of the same writes")
	}
	if err != nil {
		m.faulty = !errors.Is(err, wire.ErrUnsupported)
		return err
	}
	for word, holders := range stats.Holding {
		w.sum.add(word, holders, stats.Records)
	}
	w.sum.addLength(float64(stats.Words), stats.Records)
	m.answered = true
	w.settle(&m.asking)
	return nil
}

func (w *weigher) onFailure(member int, _ coverage.Reason) { w.settle(&w.members[member].asking) }

// conclude sets the weights of the page. Where a word was not counted, it is taken to be as common as where it was.
func (w *weigher) conclude() {
	whole := func(n float64) int64 { return int64(min(math.Round(n), 1<<62)) }
	c := &w.sum
	w.tallier.addTo(c)
	records, holders := max(slices.Max(c.among), c.measured), make([]int64, len(c.holders))
	for word, n := range c.holders {
		holders[word] = whole(n * (records / max(c.among[word], 1)))
	}
	w.Page.Weights = w.Query.Weigh(whole(records), whole(c.words*(records/max(c.measured, 1))), holders)
}

// requests returns how many were sent, to members and to keepers.
func (w *weigher) requests() int { return w.sent + w.tallier.sent }
