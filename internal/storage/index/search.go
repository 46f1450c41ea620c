package index

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"sync"

	"tidewater/internal/base/work"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Hit is a match on a page.
type Hit struct {
	Rank int64
	Rest int32 // as in a query.Position
	ID   string
	Part int
	Doc  uint32
	Body []byte // the stored JSON, if it was fetched
}

// Fetch says which bodies to read: those of the first Hits, until they and the ids come to Bytes.
type Fetch struct{ Hits, Bytes int }

// Result is a page of matches.
type Result struct {
	Hits   []Hit
	More   bool           // some match comes after the last hit
	Count  int64          // of all matches, if the page asked for it
	Tables []bucket.Table // for each of the page's groupings

	// Share, if not nil, is offered the parts that a costly search has left. It must not block.
	Share func(Helper)

	text []byte // holds the ids and bodies of Hits
}

// searcher is the state of one search, or of one helper's share of it, and belongs to one goroutine. begin sets it up
// for a request. It is then bound to one part after another, while top, count and groups accumulate the result.
// Searchers are pooled, so a search that finds nothing allocates nothing.
type searcher struct {
	request  request
	query    query.Parts // of the request's
	order    query.Order
	counting bool
	count    int64
	poll     poller
	plan     plan
	top      collector
	promised promises
	scouts   scouting
	groups   grouper
	// The query's regions, metered by poll.
	intersects, within geo.Region
	meter              work.Meter
	// bounds is the intersection of the regions' bounding boxes. If those are disjoint, its sides cross.
	bounds geo.Box
	boxed  bool     // every region is its own bounding box
	reach  roughBox // of bounds
	frame  frame    // likewise

	// The source being searched.
	part      int32
	deleted   Bitmap
	binder    binder
	docs      uint32
	segment   *reader
	sets      setBuilder
	batch     batch
	lens      geo.Lens
	memo      *memo // nil if there is none, or it was not yet sought
	sought    bool
	onlyTerms bool // see listTerms
	terms     []*cursor
	kept      [maxBlockDocs]uint32
	lasting   lastingCursors
	inside    *regionDocs // the docs in the search's region, if they are known
	collected []uint64    // if not nil, it gets the matches of each leaf
	// Candidates so far that needed a test of area and had no memo, in this segment and in all.
	near, nearInAll int
	spacing         uint32 // the segment's docs, divided by the most that can have the right terms

	// For tallies: the query's bytes, once they are needed, and their hash.
	encoded []byte
	key     [sha256.Size]byte

	ranking

	parts     []contents
	queue     []candidate // parts, in the order of searching
	left      []candidate // those of them that are still to do, unless the crew has them
	share     func(Helper)
	crew      *crew // nil until the search has proved costly
	scratch   cursor
	term      []byte
	body      []byte
	shape     geo.Shape
	positions [2][]uint32
}

var searchers = sync.Pool{New: func() any { return new(searcher) }}

// Search finds the live docs of parts that match q, and sets r to the page that p asks for.
// It overwrites r's earlier hits, ids and bodies. Archive, the docs' owner, is only compared
// with p.After and tested by q. Stop, if not nil, is polled now and then.
func (r *Result) Search(parts []Part, archive string, q *query.Query, p query.Page, f Fetch, stop func() bool) (err error) {
	*r = Result{Hits: r.Hits[:0], Share: r.Share, text: r.text[:0]}
	s := searchers.Get().(*searcher)
	defer s.release()
	read := beginReading()
	defer read.end()
	defer guard(&err, trapFaults())
	if p.Window != nil {
		if parts, err = changedIn(parts, p.Window, stop); err != nil {
			return err
		}
	}
	s.begin(request{parts, archive, q.In(archive), p, stop}, read)
	if s.share = r.Share; s.share != nil {
		s.poll.costly = s
	}

	// The part with the best chance goes first, so that its hits rule out the others'.
	// It is judged by its usual time, since one mistyped date would spoil its latest.
	s.queue = s.queue[:0]
	for i, part := range parts {
		if part.Source.Len() > part.Deleted.Len() {
			s.queue = append(s.queue, candidate{rank: p.Order.Rank(part.Source.usualSort()), part: int32(i)})
		}
	}
	slices.SortFunc(s.queue, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	s.left = s.queue
	for done := 0; ; done++ {
		if done%warmParts == 0 && s.crew == nil {
			s.warmTerms(s.left[:min(warmParts, len(s.left))])
		}
		part, ok := s.nextPart()
		if !ok {
			break
		}
		if err := s.searchPart(part); err != nil {
			return err
		}
	}
	s.keepPromises()
	if err := s.gatherHelp(); err != nil {
		return err
	}
	s.top.page(r, f, p.Brief)
	if s.counting {
		r.Count = s.count
	}
	for i := range s.groups.counters {
		r.Tables = append(r.Tables, s.groups.counters[i].Table())
	}
	return nil
}

// begin readies the searcher for any of a request's parts.
func (s *searcher) begin(req request, read *reading) {
	if s.meter == nil {
		s.meter = s.poll.spend
	}
	read.until(req.stop).windows.cache.Yields = req.stop != nil
	s.request, s.query = req, req.query.Split()
	s.order, s.counting, s.count, s.nearInAll, s.poll = req.page.Order, req.page.Count, 0, 0, poller{stop: req.stop}
	s.bounds, s.encoded = geo.Box{West: math.Inf(-1), South: math.Inf(-1), East: math.Inf(1), North: math.Inf(1)}, s.encoded[:0]
	s.boxed, s.lens = true, geo.Lens{}
	s.confine(&s.intersects, s.query.Intersects)
	s.confine(&s.within, s.query.Within)
	if s.order == query.Relevance {
		s.start(req.query, req.page)
	}
	for _, part := range req.parts {
		s.parts = append(s.parts, part.Source.open(read))
	}
	s.promised = promises{s.promised.open[:0], s.promised.lows[:0]}
	s.top.reset(s.parts, req.archive, req.page)
	s.groups.counters, s.groups.gathers = countersOf(req.page.Groupings), len(req.page.Groupings) > 0 || s.order.HasBasis()
	s.plan.compile(s.query.Rest)
}

func (s *searcher) searchPart(part int32) error {
	s.part, s.deleted = part, s.request.parts[part].Deleted
	switch {
	case !s.groups.active():
		s.parts[part].search(s)
	case s.order.HasBasis():
		s.rankPart(s.parts[part])
	default:
		s.groupPart(s.parts[part])
	}
	return s.poll.err
}

// confine narrows the search's bounds to a region, if there is one, and sets metered to a copy whose tests count as
// steps.
func (s *searcher) confine(metered, region *geo.Region) {
	if region != nil {
		*metered, s.boxed = region.Metered(s.meter), s.boxed && region.IsBox()
		a, b := s.bounds, region.Bounds()
		s.bounds = geo.Box{West: max(a.West, b.West), South: max(a.South, b.South), East: min(a.East, b.East), North: min(a.North, b.North)}
		s.reach, s.frame = reachOf(s.bounds), frameOf(s.bounds)
	}
}

func (s *searcher) release() {
	s.dismiss()
	s.scouts.recall()
	clear(s.parts)
	s.request, s.query, s.share, s.crew = request{}, query.Parts{}, nil, nil
	s.poll.stop, s.binder, s.segment, s.memo, s.parts = nil, nil, nil, nil, s.parts[:0]
	s.groups.counters, s.collected, s.inside, s.body = nil, nil, nil, nil
	searchers.Put(s)
}

// bind starts on a source, and reports whether its terms and ids allow any match.
func (s *searcher) bind(b binder, docs uint32) bool {
	s.binder, s.docs = b, docs
	s.sets.start(docs)
	return s.plan.root.bind(b, s)
}

// ranks bounds the ranks of docs with those sort times.
func (s *searcher) ranks(sorts record.Span) (low, high int64) {
	if s.order == query.Relevance {
		return math.MinInt64, math.MaxInt64
	}
	a, b := s.order.Rank(sorts.Start), s.order.Rank(sorts.End)
	return min(a, b), max(a, b)
}

// doubts is the set of tests still to be made on some docs. A search starts with allDoubts, and clears one for all the
// docs under an envelope that decides it. Docs with no doubts left need only the plan's conditions, and are counted
// without being ranked.
type doubts uint8

const (
	doubtPage doubts = 1 << iota // whether they make the page
	doubtTime
	doubtIntersects
	doubtWithin

	doubtArea = doubtIntersects | doubtWithin
)

func (s *searcher) allDoubts() doubts {
	d := doubtPage | doubtTime
	if s.order.HasBasis() { // rankPart makes the page afterwards
		d = doubtTime
	}
	if s.query.Intersects != nil {
		d |= doubtIntersects
	}
	if s.query.Within != nil {
		d |= doubtWithin
	}
	return d
}

// screen applies the tests of an envelope that take a few comparisons. It returns
// the doubts that remain, and false if the docs need no further look.
func (s *searcher) screen(sum *envelope, d doubts) (doubts, bool) {
	q := &s.query
	if d&doubtPage != 0 && !s.top.wants(s.ranks(sum.sorts)) {
		if d &^= doubtPage; !s.counting {
			return d, false
		}
	}
	if d&doubtTime != 0 {
		if !q.Span.Overlaps(sum.spans) {
			return d, false
		}
		if sum.traits&hasStray == 0 && q.Span.Contains(sum.sorts) {
			d &^= doubtTime
		}
	}
	return d, d&doubtArea == 0 || sum.traits&hasShape != 0 && s.bounds.Intersects(sum.box)
}

// relate is like screen, for the tests against the outline of a region.
func (s *searcher) relate(sum *envelope, d doubts) (doubts, bool) {
	for doubt, region := range [...]*geo.Region{&s.intersects, &s.within} {
		if doubt := doubtIntersects << doubt; d&doubt != 0 {
			switch relation := region.Relate(sum.box); {
			case relation == geo.Outside:
				return d, false
			case relation == geo.Inside && sum.traits&hasNull == 0:
				d &^= doubt
			}
		}
	}
	return d, true
}

// inArea decides the doubts about one footprint.
func (s *searcher) inArea(shape geo.Shape, d doubts) bool {
	const bytesPerStep = 16 // a vertex; one footprint may have thousands
	return !s.poll.spend(len(shape)/bytesPerStep) &&
		(d&doubtIntersects == 0 || s.intersects.Intersects(shape)) &&
		(d&doubtWithin == 0 || s.within.Covers(shape))
}
