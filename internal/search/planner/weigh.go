package planner

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/wire"
)

const (
	// sampleSize is how many bystanders are asked for their word statistics. With no more than this, nothing is
	// estimated.
	sampleSize = 32
	// sampleWait is how long past its round trip a member of a sample may take to reply. It is short, since the others
	// can stand for any one.
	sampleWait = 100 * time.Millisecond
	// sizeSlack is how many times the records in its manifest a member may report before it has written anything more.
	sizeSlack = 2
)

// weigher is the stage that fixes the weights of the words, for the first page of a search by relevance. The cursor
// carries them to later pages, so that scores from different nodes and pages are comparable.
//
// The weights are those of one index over the archives that are not missing. So they need the statistics of every
// target that may be asked, and of every bystander: a member that has records, and is not eligible. A member that does
// not give them is missing. Only where there are too many bystanders to ask does a sample stand for them.
type weigher struct {
	*job
	words   int
	members []weighed
	outbox  []int // the members that are yet to be asked
	// needed and sampled count the members of each kind that have neither replied nor failed.
	needed, sampled int
	times           schedule
	sampleEnds      time.Duration
}

// weighed is a member whose records count towards the weights.
type weighed struct {
	*target
	bystander bool
	// estimated says that it is one of the bystanders for which a sample stands, whether or not it is in that.
	estimated bool
	faulty    bool       // it gave statistics that no sound member would
	stats     *ask.Stats // nil unless it has given others
}

// newWeigher prepares the requests for statistics. bystanders is called only if there is anything to weigh.
func newWeigher(now time.Duration, j *job, allowed []prospect, bystanders func() []target) *weigher {
	w := &weigher{job: j, words: len(j.Query.ScoredWords()), times: schedule{job: j, began: now, ends: never}}
	if len(allowed) == 0 || w.words == 0 || now >= j.deadline {
		return w
	}
	for _, p := range allowed {
		w.members = append(w.members, weighed{target: p.target})
	}
	others := bystanders()
	for i := range others {
		w.members = append(w.members, weighed{target: &others[i], bystander: true, estimated: len(others) > sampleSize})
	}
	var likely []int // to reply, of those that are estimated
	for i, m := range w.members {
		if !m.estimated {
			w.outbox, w.times.slowest = append(w.outbox, i), max(w.times.slowest, j.net.route(m.id).RTT)
		} else if !m.silent {
			likely = append(likely, i)
		}
	}
	w.rand.Shuffle(len(likely), func(i, j int) { likely[i], likely[j] = likely[j], likely[i] })
	w.needed, w.sampled = len(w.outbox), min(len(likely), sampleSize)
	w.outbox = append(w.outbox, likely[:w.sampled]...)
	return w
}

// ends returns when to stop waiting, so that the members that have replied can still be searched.
func (w *weigher) ends() time.Duration {
	s := &w.times
	s.hasten()
	return max(min(s.began+(s.ends-s.began)*2/3, s.ends-s.round()), s.midway())
}

func (w *weigher) step(now time.Duration) (next time.Duration, done bool) {
	if next = w.ends(); now >= next {
		w.net.giveUp(now)
		return now, true
	}
	for work := 0; len(w.outbox) > 0; w.outbox = w.outbox[1:] {
		if work >= stepBytes {
			return now, false
		}
		work += max(len(w.encoded), stepBytes/stepAsks)
		w.ask(now, w.outbox[0])
	}
	if w.needed > 0 {
		return next, false
	}
	return min(next, w.sampleEnds), w.sampled == 0 || now >= w.sampleEnds
}

func (w *weigher) ask(now time.Duration, member int) {
	m := &w.members[member]
	if r := w.net.route(m.id); m.estimated && r.State == wire.Cold {
		w.sampleEnds = w.times.midway() // the time for a connection is not known
	} else if m.estimated {
		w.sampleEnds = max(w.sampleEnds, now+r.RTT+r.RTT/4+sampleWait+6*w.lag)
	}
	m.asked = true
	w.net.send(now, m.id, member, m.silent && m.manifest != nil, ask.Request{Op: ask.OpStats, After: m.after, Payload: w.encoded})
}

func (w *weigher) onReply(member int, reply *ask.Reply) error {
	m := &w.members[member]
	defer w.Memory.Give(len(reply.Payload))
	stats, err := ask.ParseStats(reply.Payload, w.words)
	sameWrites := m.manifest != nil && stats.Incarnation == m.manifest.Version.Incarnation() && stats.Seq != 0 && stats.Seq <= m.manifest.Seq
	if err == nil && sameWrites && stats.Records > sizeSlack*m.records {
		err = errors.New("its statistics have more records than its manifest of the same writes")
	}
	if err != nil {
		m.faulty = !errors.Is(err, wire.ErrUnsupported)
		return err
	}
	m.stats = &stats
	w.close(m)
	return nil
}

func (w *weigher) onFailure(member int, why coverage.Reason) {
	m := &w.members[member]
	if w.close(m); !m.faulty {
		m.reason = why
	}
}

func (w *weigher) close(m *weighed) {
	w.needed, w.sampled = w.needed-one(!m.estimated), w.sampled-one(m.estimated)
}

// lacks reports whether the weights need statistics that the member has not given. A faulty member only forfeits its
// part in them.
func (m *weighed) lacks() bool { return m.stats == nil && !m.estimated && !m.faulty }

// conclude sets the weights of the page, and takes the targets that have no part in them out of the queue.
func (w *weigher) conclude(q *queue) {
	if w.words > 0 {
		w.Page.Weights = weightsOf(w.members, w.words)
	}
	lacking := map[*target]bool{}
	for i := range w.members {
		if m := &w.members[i]; m.lacks() {
			lacking[m.target] = true
		}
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
	p.targets = append(p.targets, missing...)
	slices.SortFunc(p.targets, func(a, b target) int { return int(a.id) - int(b.id) })
	return asked
}
