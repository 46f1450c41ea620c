package index

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

const (
	// A tally is looked up only if at least tallyDocs of a segment's docs may have the query's terms, and is stored
	// only if counting took at least tallySteps.
	tallyDocs, tallySteps = 4096, 256
	// A segment keeps one tally for every docsPerTally docs.
	docsPerTally = 512
)

// tally is a cached count: how many live docs of a segment matched a query, under one version of its deleted docs.
// Counting a common word in a large region visits much of an archive, and few such queries exist. Only deletions change
// the result, so a repeat need search only the docs deleted since, and subtract those that match.
type tally struct {
	count   int64
	deleted version
}

// tallyKey is all that a count and its buckets depend on.
type tallyKey struct {
	hash  [sha256.Size]byte // of the groupings and the other conditions; with SHA-256 no client can make two collide
	span  record.Span       // all of time if that of the query takes in the whole segment
	hides property.Audience // as in a Bitmap
}

// tallies is one segment's cache of counts.
type tallies struct {
	mu  sync.Mutex
	all map[tallyKey]tally

	deadWords [property.Audiences]atomic.Pointer[lastSum] // by how many audiences are hidden
}

func (ts *tallies) get(key tallyKey) (tally, bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t, ok := ts.all[key]
	return t, ok
}

func (ts *tallies) put(key tallyKey, t tally, most int) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.all == nil {
		ts.all = map[tallyKey]tally{}
	}
	for chance := range ts.all {
		if len(ts.all) >= most {
			delete(ts.all, chance)
		}
		break
	}
	ts.all[key] = t
}

// tallyKey returns the search's key in a segment whose root leaves these doubts.
func (s *searcher) tallyKey(d doubts) tallyKey {
	if len(s.encoded) == 0 {
		s.encoded = append(s.encoded, byte(len(s.request.page.Groupings)))
		for _, g := range s.request.page.Groupings {
			s.encoded = append(s.encoded, byte(g.Kind), g.Zoom)
		}
		s.encoded = query.All(query.Intersecting(s.query.Intersects), query.Inside(s.query.Within), query.All(s.query.Rest...)).Append(s.encoded)
		s.key = sha256.Sum256(s.encoded)
	}
	if d&doubtTime == 0 {
		return tallyKey{s.key, record.AllTime, s.deleted.audiencesHidden()}
	}
	return tallyKey{s.key, s.query.Span, s.deleted.audiencesHidden()}
}

// searchTallied is walkAll for a search that counts, and uses and updates the segment's tally.
func (s *searcher) searchTallied(d doubts) {
	seg, before, steps := s.segment, s.count, s.poll.total
	key := s.tallyKey(d)
	t, known := seg.tallies.get(key)
	gone, related := s.deleted.since(t.deleted)
	known = known && related
	page := d&doubtPage != 0 && (known || s.order == query.Relevance) // find the page in a second walk, which can skip more
	switch {
	case known && len(gone) > 0:
		s.count = before + t.count - s.countAmong(gone, d)
	case known:
		s.count += t.count
	case page:
		s.walkAll(d &^ doubtPage)
	default:
		s.walkAll(d)
	}
	if s.poll.err == nil && (known || s.poll.total-steps >= tallySteps) {
		seg.tallies.put(key, tally{s.count - before, s.deleted.version()}, seg.Len()/docsPerTally)
	}
	if count := s.count; page && s.bind(seg, seg.layout.Docs) { // afresh, since cursors only go forwards
		s.counting = false
		s.walkAll(d)
		s.counting, s.count = true, count
	}
}

// countAmong returns how many of docs match, deleted or not.
func (s *searcher) countAmong(docs []uint32, d doubts) int64 {
	for _, doc := range docs {
		s.sets.add(doc>>leafBits, bitOf(doc))
	}
	deleted := s.deleted
	s.deleted, s.count = Bitmap{}, 0
	s.walkAmong(s.sets.finish(), d&^doubtPage)
	s.deleted = deleted
	return s.count
}

// walkAmong is walkAll, restricted to a set of docs.
func (s *searcher) walkAmong(docs set, d doubts) {
	plan := &s.plan
	root, used := plan.root, plan.used
	among := plan.new(opIDs)
	among.bindSet(docs)
	both := plan.new(opAnd)
	both.add(among)
	both.add(root)
	both.none, both.most, both.byRarity = false, min(root.most, among.mostDocs(s.docs)), append(both.byRarity[:0], among, root)
	plan.root = both
	s.walkAll(d)
	plan.root, plan.used = root, used
}
