package planner

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const (
	// firstBuckets is how many buckets of one grouping the first asks request from all targets together. Each target is
	// allowed at least leastBuckets, however many there are.
	firstBuckets, leastBuckets = 1 << 18, 256
	// bucketBytes is the memory that a bucket of a reply takes once it is parsed, and sumBytes that of its sum.
	bucketBytes, sumBytes = 32, 80
)

// counter is the stage that gets an aggregation, in place of the asker. It first asks every target for its count and
// its largest buckets. A reply that had to leave buckets out is cut. If any is, the counter fixes the keys that may be
// shown (largest.go), and asks each member with a cut reply again for exactly those keys. The keys are fixed at most
// once, and a reply counts only if it is exact for every one of them.
type counter struct {
	fanout
	queue   *queue
	silence silence

	members []countExchange
	proofs  int // prober.resolved, when the members were last looked at
	first   question
	deeper  *question     // nil unless the members with cut replies have been asked for more buckets
	fixed   *question     // nil until the keys are fixed
	fixAt   time.Duration // when to stop waiting for the deeper replies
	// beyond has, for each grouping, the most that a key which is not fixed can have.
	beyond []int64
	// sums has, for each grouping, the total of each bucket over the replies that are held.
	sums     []map[bucket.Key]int64
	oversize bool
}

// question is an ask's groupings, and its payload.
type question struct {
	groupings []bucket.Grouping
	payload   []byte
}

// countExchange is the asks to one target, and its latest reply. The target has answered only if no table is cut.
type countExchange struct {
	*target
	asking
	sent   *question
	count  int64
	seq    uint64 // the write after which the last reply was read
	tables []bucket.Table
	bytes  int // of memory that the reply holds
}

func (e *countExchange) cut() bool { return bucket.AnyCut(e.tables) }

func newCounter(now time.Duration, j *job, q *queue) *counter {
	c := &counter{fanout: newFanout(now, j), queue: q, fixAt: never}
	taken := q.take(noFloor, q.left(), anyProspect)
	groupings := slices.Clone(j.Page.Groupings)
	for i := range groupings {
		groupings[i].Limit = min(max(firstBuckets/max(len(taken), 1), leastBuckets, len(groupings[i].Keys)), groupings[i].Kind.Most())
		c.sums = append(c.sums, map[bucket.Key]int64{})
	}
	c.first, c.members = c.question(groupings), make([]countExchange, len(taken))
	for i, p := range taken {
		c.members[i].target = p.target
		c.silence.asked(now, &c.times, p.target, c.reach(p.target))
		c.post(i, &c.first)
	}
	return c
}

func (c *counter) question(groupings []bucket.Grouping) question {
	search := ask.Search{Page: query.Page{Count: true, Floor: new(int64(math.MaxInt64)), Groupings: groupings}}
	return question{groupings, search.Append(nil)}
}

func (c *counter) post(member int, q *question) {
	e := &c.members[member]
	e.sent = q
	c.fanout.post(e.target, &e.asking, member)
}

// compose numbers a member's asks in their subjects, since a later one may be sent while an earlier is open.
func (c *counter) compose(member int) (int, ask.Request) {
	e := &c.members[member]
	return member + e.asks*len(c.members), ask.Request{Op: ask.OpSearch, Linger: c.Linger && c.TellsOfRecords(), Payload: e.sent.payload}
}

// settle ends the wait for an ask, and returns its member. That is nil if a later ask has taken its place.
func (c *counter) settle(subject int) *countExchange {
	e := &c.members[subject%len(c.members)]
	if subject/len(c.members) != e.asks {
		return nil
	}
	c.fanout.settle(&e.asking)
	return e
}

func (c *counter) step(now time.Duration) (next time.Duration, done bool) {
	if !c.beginStep(now, c.ends(now)) {
		return now, true
	}
	c.dropRuledOut()
	next = c.times.Ends
	if c.fixed == nil && slices.ContainsFunc(c.members, func(e countExchange) bool { return e.cut() }) {
		if c.open == 0 && c.deeper == nil {
			c.deepen(now)
		}
		if next = min(c.times.FetchAt(), c.fixAt); len(c.outbox) == 0 && (c.open == 0 || now >= next) {
			next = c.times.Ends
			c.fix()
		}
	}
	if !c.flush(now, c) {
		return now, false
	}
	c.silence.prove(now, c.prober, c.unheard)
	return min(next, c.silence.checkAt), c.open == 0 && !c.prober.proves(c.unheard)
}

// unheard yields the members that are eligible and have given no reply.
func (c *counter) unheard(yield func(*target) bool) {
	for i := range c.members {
		if e := &c.members[i]; e.sent == &c.first && !e.answered && !e.cut() && !e.ruledOut() && !yield(e.target) {
			return
		}
	}
}

// dropRuledOut stops waiting for the members that new proofs have ruled out, and ignores their replies.
func (c *counter) dropRuledOut() {
	if c.proofs == c.prober.resolved {
		return
	}
	c.proofs = c.prober.resolved
	c.outbox = slices.DeleteFunc(c.outbox, func(l letter) bool { return l.to.ruledOut() })
	for i := range c.members {
		if e := &c.members[i]; e.pending && e.ruledOut() {
			c.discard(e)
			c.fanout.settle(&e.asking)
			e.asks++
		}
	}
}

func (c *counter) wants(subject int) bool { return c.members[subject%len(c.members)].pending }

func (c *counter) askAgainIfCut(member int) {
	if c.fixed != nil && c.members[member].cut() {
		c.stats.Refetches.Add(1)
		c.discard(&c.members[member])
		c.post(member, c.fixed)
	}
}

func (c *counter) onReply(subject int, reply *ask.Reply) error {
	defer c.Memory.Give(len(reply.Payload))
	e := c.settle(subject)
	if e == nil {
		return nil
	}
	count, seq, tables, err := ask.ParseCounts(reply.Payload, e.sent.groupings)
	if err != nil {
		e.rejected = !errors.Is(err, wire.ErrUnsupported)
		return err
	}
	bytes := len(reply.Payload)
	for i, t := range tables {
		bytes += bucketBytes * len(t.Stats)
		for _, b := range t.Buckets {
			_, summed := c.sums[i][b.Key]
			bytes += bucketBytes + sumBytes*one(!summed)
		}
	}
	if !c.Memory.Take(bytes) {
		c.onFailure(subject, coverage.OverBudget)
		return nil
	}
	c.discard(e)
	e.count, e.tables, e.bytes, e.sameRoster = count, tables, bytes, e.sameRoster || c.roster.Includes(reply.Roster)
	e.answered = !e.cut()
	c.sum(e, 1)
	c.allowFor(e, seq)
	e.seq = seq
	c.askAgainIfCut(subject % len(c.members))
	return nil
}

// onFailure keeps the first reply of a member that gives no deeper one.
func (c *counter) onFailure(subject int, why coverage.Reason) {
	if e := c.settle(subject); e != nil && e.sent != c.deeper {
		e.reason, c.oversize = cmp.Or(e.reason, why), c.oversize || why == coverage.OverBudget
		c.silence.failed(e.target)
	}
}

// sum adds a reply's buckets to the sums, or takes them off.
func (c *counter) sum(e *countExchange, sign int64) {
	for i, t := range e.tables {
		for _, b := range t.Buckets {
			if c.sums[i][b.Key] += sign * b.Count; sign < 0 && c.sums[i][b.Key] == 0 {
				delete(c.sums[i], b.Key)
			}
		}
	}
}

func (c *counter) discard(e *countExchange) {
	c.sum(e, -1)
	c.Memory.Give(e.bytes)
	e.count, e.tables, e.bytes, e.answered = 0, nil, 0, false
}

// conclude adds up the replies that are exact.
func (c *counter) conclude(_ time.Duration, o *outcome, tooLate bool) {
	c.queue.assignFates(noFloor)
	o.oversize, o.overloaded, o.fanoutLimited = c.oversize, c.queue.overloaded, c.queue.fanoutLimited
	overflow, restricted := make([]int64, len(c.sums)), false
	for i := range c.members {
		e := &c.members[i]
		if tooLate || !e.answered {
			c.discard(e)
			continue
		}
		o.count, restricted = o.count+e.count, restricted || e.sent == c.fixed
		for g, t := range e.tables {
			overflow[g] += t.Overflow
		}
		if e.count > 0 {
			o.counts.AddArchive(e.archive, e.count, c.Page.Groupings, e.tables)
		}
	}
	for g, sums := range c.sums {
		var t bucket.Table
		if restricted {
			t = bucket.TableFor(sums, c.fixed.groupings[g].Keys, c.Page.Groupings[g].Limit)
			t.Beyond = max(t.Beyond, c.beyond[g])
		} else {
			t = bucket.TableOf(sums, c.Page.Groupings[g].Limit)
		}
		for i := range c.members {
			if e := &c.members[i]; e.answered {
				t.AddStats(&e.tables[g])
			}
		}
		o.counts.Tables = append(o.counts.Tables, bucket.Table{Buckets: t.Buckets, Stats: t.Stats, Overflow: t.Overflow + overflow[g], Beyond: t.Beyond})
	}
}

// Counts is an aggregation's buckets over the archives that answered. Each is exact, and a table's Beyond shows whether they are the largest.
type Counts struct {
	Archives []bucket.Bucket // in no order
	Tables   []bucket.Table  // for each of the page's groupings
	// ArchiveStats has those of each archive's matches, if a grouping is of the kind Whole.
	ArchiveStats map[string]bucket.Stats `cbor:",omitempty"`
}

// AddArchive takes in the total of an archive that has matches.
func (c *Counts) AddArchive(archive string, count int64, groupings []bucket.Grouping, tables []bucket.Table) {
	c.Archives = append(c.Archives, bucket.Bucket{Key: bucket.Key{Text: archive}, Count: count})
	if g := slices.IndexFunc(groupings, func(g bucket.Grouping) bool { return g.Kind == bucket.Whole }); g >= 0 {
		if c.ArchiveStats == nil {
			c.ArchiveStats = map[string]bucket.Stats{}
		}
		c.ArchiveStats[archive] = tables[g].StatsFor(bucket.Key{})
	}
}

// ShortOf returns those buckets of some earlier tables that have fewer matches in these counts, or no longer reach their least or
// greatest number. It is nil if there is none.
func (c *Counts) ShortOf(earlier []bucket.Table) []bucket.Table {
	if len(c.Tables) != len(earlier) {
		return earlier
	}
	short, found := make([]bucket.Table, len(earlier)), false
	for i, t := range c.Tables {
		for _, b := range earlier[i].Buckets {
			at, listed := slices.BinarySearchFunc(t.Buckets, b, bucket.ByKey)
			was, is := earlier[i].StatsFor(b.Key), t.StatsFor(b.Key)
			if !listed || t.Buckets[at].Count < b.Count || was.Count > 0 && (is.Count < was.Count || is.Min > was.Min || is.Max < was.Max) {
				short[i].Buckets, short[i].Stats, found = append(short[i].Buckets, b), append(short[i].Stats, was), true
			}
		}
	}
	if !found {
		return nil
	}
	return short
}
