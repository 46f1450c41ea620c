package shelf

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

const (
	// eagerBodies is the most bodies that a wave may bring with its hits, or flooredBodies if it has a floor, which few hits
	// reach. Otherwise only the call with its best segment brings any, and the rest of the page's are fetched at the end.
	eagerBodies, flooredBodies = 128, 1024
	// Where matches are rare, each of the other calls brings up to rareBodies, so that there is seldom a round for the rest.
	rareBodies = 3
)

// search adds the shelved matches to a page of the head's own. It is the question of its scatter.
type search struct {
	*scatter
	result *index.Result
	page   query.Page
	floor  int64 // no match below it can make the page
	// wave is which bodies the present wave brings.
	wave     index.Fetch
	eager    bool // from all its calls
	rare     bool // little had been found when it was sent
	counters []bucket.Counter
	shares
	// left is the segments that may match and have not been asked, the best first.
	left []prospect

	query, encodedPage []byte
	reply              index.Result
	bounded            []bounded
	merged             []index.Hit
	chosen             []int   // the segments of the present wave, the best first
	bests              []int64 // by segment, for those
}

// bounded is a segment that its bounds do not rule out, with the sort times that they allow.
type bounded struct {
	segment int
	sorts   record.Span
	sketch  *index.Sketch // or nil
}

// prospect is a segment, with the best and the worst rank that a match in it can have.
type prospect struct {
	segment     int
	best, worst int64
}

var searches = sync.Pool{New: func() any { return new(search) }}

// Search sets r to a page of all the archive's matches. Own must set it to that of the head's records alone, which are in
// parts. A hit from a shelf has a negative Part.
func (c *Client) Search(r *index.Result, t *layout.Table, q *query.Query, p query.Page, f index.Fetch, patience Patience, parts []index.Part, own func(query.Page) error) error {
	s := searches.Get().(*search)
	defer s.release()
	s.result, s.page, s.floor, s.left, s.rare = r, p, math.MinInt64, s.left[:0], false
	if p.Floor != nil {
		s.floor = *p.Floor
	}
	// A page by time first learns what the head's own records leave to ask. For the others, the shelves work meanwhile.
	inWaves := !p.Count && p.Order.ByTime()
	if inWaves {
		if err := own(p); err != nil {
			return err
		}
		s.raiseFloor()
	}
	if !s.screen(t, q, patience.Stop) {
		return index.ErrStopped
	}
	if len(s.left) == 0 {
		if inWaves {
			return nil
		}
		return own(p)
	}
	s.scatter, s.query = c.newScatter(t, patience), q.Append(s.query[:0])
	var err error
	if inWaves {
		err = s.askInWaves(f, q.Split())
	} else {
		err = s.askAll(f, own)
	}
	if err == nil && s.chooseRest(f) {
		err = s.ask(s, cheap, s.chosen)
	}
	if err != nil {
		return err
	}
	return s.fetchBodies(f, parts)
}

// screen fills left with the segments that their bounds and sketches do not rule out. It reports false if it was stopped.
func (s *search) screen(t *layout.Table, q *query.Query, stop func() bool) bool {
	const sketchesPerPoll, warmAhead = 32, 8
	conditions, p := q.Split(), &s.page
	s.bounded = s.bounded[:0]
	defer func() { clear(s.bounded) }()
	for i := range t.Segments {
		sorts, may := t.Segments[i].Bounds.MayMatch(conditions)
		if may && t.Live(i) > 0 && (p.Window == nil || t.Segments[i].MayHaveChanged(p.Window)) {
			if _, _, wanted := s.ranks(sorts); wanted {
				s.bounded = append(s.bounded, bounded{i, sorts, t.Segments[i].Sketch.Load()})
			}
		}
	}
	for n, b := range s.bounded {
		if n%sketchesPerPoll == sketchesPerPoll-1 && stop != nil && stop() {
			return false
		}
		if ahead := n + warmAhead; ahead < len(s.bounded) && s.bounded[ahead].sketch != nil {
			s.bounded[ahead].sketch.Warm(conditions)
		}
		if b.sketch != nil {
			closer, may := b.sketch.MayMatch(conditions)
			if b.sorts.Start, b.sorts.End = max(b.sorts.Start, closer.Start), min(b.sorts.End, closer.End); !may {
				continue
			}
		}
		if best, worst, wanted := s.ranks(b.sorts); wanted {
			s.left = append(s.left, prospect{b.segment, best, worst})
		}
	}
	slices.SortFunc(s.left, func(a, b prospect) int { return cmp.Compare(b.best, a.best) })
	return true
}

// ranks returns the best and the worst rank of a match with one of those sort times, and whether the search could want such a match.
func (s *search) ranks(sorts record.Span) (best, worst int64, wanted bool) {
	p, worst, best := &s.page, int64(math.MinInt64), int64(math.MaxInt64)
	if p.Order.ByTime() {
		first, last := p.Order.Rank(sorts.Start), p.Order.Rank(sorts.End)
		worst, best = min(first, last), max(first, last)
	}
	return best, worst, p.Count || best >= s.floor && (p.After == nil || worst <= p.After.Rank)
}

func (s *search) release() {
	if s.scatter != nil {
		s.close()
	}
	clear(s.merged[:cap(s.merged)])
	s.shares = shares{}
	clear(s.reply.Hits[:cap(s.reply.Hits)])
	s.scatter, s.result, s.page, s.counters, s.reply.Tables = nil, nil, query.Page{}, nil, nil
	searches.Put(s)
}

// raiseFloor takes the last rank of a full page, once some match is known to come after it.
func (s *search) raiseFloor() {
	if r := s.result; r.More {
		if s.floor, s.page.Floor = math.MaxInt64, &s.floor; len(r.Hits) > 0 {
			s.floor = r.Hits[len(r.Hits)-1].Rank
		}
	}
}

func (s *search) askAll(f index.Fetch, own func(query.Page) error) error {
	groupings := s.page.Groupings
	s.page.Groupings = deepened(groupings)
	s.begin(s, costly)
	s.send(s.nextWave(len(s.left), len(s.peers), f)) // no copy has been asked yet
	if err := own(s.page); err != nil {
		return err
	}
	r := s.result
	for i := range groupings {
		s.counters = append(s.counters, bucket.Counter{Grouping: &groupings[i]})
		s.counters[i].AddTable(&r.Tables[i])
	}
	if err := s.await(); err != nil {
		return err
	}
	for i := range s.counters {
		r.Tables[i] = s.counters[i].Table()
	}
	return nil
}

// deepened returns groupings that leave out as few buckets as a count in one process does, for tables that are to be added up.
func deepened(groupings []bucket.Grouping) []bucket.Grouping {
	deep := slices.Clone(groupings)
	for i := range deep {
		deep[i].Depth = bucket.MaxDepth
	}
	return deep
}

func (s *search) request(segments []int) Request {
	req := Request{Op: OpSearch, Data: s.query, Page: s.encodedPage, At: uint64(s.page.Limit), Bid: s.Bid}
	if s.page.Window != nil {
		for _, segment := range segments {
			req.Written = append(req.Written, s.table.Segments[segment].Newest)
		}
	}
	leads := slices.Contains(segments, s.chosen[0])
	if !leads {
		req.At = uint64(s.share)
	}
	if s.eager || leads {
		req.Fetch = s.wave
	} else if s.rare {
		req.Fetch = index.Fetch{Hits: min(s.wave.Hits, rareBodies), Bytes: s.wave.Bytes / len(s.peers)}
	}
	return req
}

func (s *search) take(segments []int, payload []byte) error {
	if err := readResult(&s.reply, payload, len(segments), s.page.Groupings); err != nil {
		return err
	}
	r, theirs := s.result, s.reply.Hits
	for i := range s.counters {
		s.counters[i].AddTable(&s.reply.Tables[i])
	}
	for i := range theirs {
		theirs[i].Part = ^segments[theirs[i].Part]
	}
	if s.reply.More && s.shared && 0 < len(theirs) && len(theirs) < s.page.Limit {
		s.short, s.reply.More = append(s.short, shortReply{segments, theirs[len(theirs)-1]}), false
	}
	leftOut := len(theirs) > 0 && s.merge(theirs)
	r.Count, r.More = r.Count+s.reply.Count, r.More || s.reply.More || leftOut || len(s.short) > 0 && len(r.Hits) == s.page.Limit
	s.raiseFloor()
	return nil
}

// merge adds some hits to the page, in place of any that it has already. It reports whether the page is too small for all.
func (s *search) merge(theirs []index.Hit) bool {
	s.merged = append(s.merged[:0], s.result.Hits...)
	ours, page := s.merged, s.result.Hits[:0]
	for len(page) < s.page.Limit && len(ours)+len(theirs) > 0 {
		if len(theirs) == 0 || len(ours) > 0 && before(&ours[0], &theirs[0]) {
			page, ours = append(page, ours[0]), ours[1:]
			continue
		}
		if len(ours) > 0 && ours[0].Part == theirs[0].Part && ours[0].Doc == theirs[0].Doc {
			ours = ours[1:]
		}
		page, theirs = append(page, theirs[0]), theirs[1:]
	}
	s.result.Hits = page
	return len(ours)+len(theirs) > 0
}

func before(a, b *index.Hit) bool {
	return cmp.Or(cmp.Compare(b.Rank, a.Rank), cmp.Compare(b.Rest, a.Rest), strings.Compare(a.ID, b.ID)) < 0
}

// fetchBodies leaves the page with exactly the bodies that f asks for, which are those of its first hits. The head's own
// search has spent f on another page, so its hits may lack theirs too.
func (s *search) fetchBodies(f index.Fetch, parts []index.Part) (err error) {
	hits, bytes := s.result.Hits, 0
	for _, hit := range hits {
		bytes += len(hit.ID)
	}
	wanted := hits[:min(f.Hits, len(hits))]
	for i := range hits {
		switch hit := &hits[i]; {
		case i >= len(wanted) || bytes >= f.Bytes:
			hit.Body = nil
		case hit.Body != nil:
		case hit.Part >= 0:
			hit.Body, err = parts[hit.Part].Source.AppendBody(nil, hit.Doc)
		default:
			err = s.fetch(wanted[i:], f.Bytes-bytes)
		}
		if err != nil {
			return err
		}
		if s.page.Brief {
			hits[i].Body = record.WithoutThumbnail(hits[i].Body)
		}
		bytes += len(hits[i].Body)
	}
	return nil
}
