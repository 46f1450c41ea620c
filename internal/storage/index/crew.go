package index

import (
	"cmp"
	"sync"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
)

// costlySteps is the work, about a millisecond's, after which a search offers its remaining parts to helpers.
var costlySteps = 32 << 10

// Helper searches one of the remaining parts of a costly search, and reports whether there are more. Any goroutine may
// call it at any time. None has to: the search itself does the parts that no helper has taken.
type Helper func() (more bool)

// request is all that defines a search.
type request struct {
	parts   []Part
	archive string
	query   *query.Query
	page    query.Page
	stop    func() bool
}

// crew divides the parts of one search between the searcher that began it and its helpers. Each takes one part at a
// time from left. A helper adds its results here, and the searcher collects them in gatherHelp.
type crew struct {
	request
	busy sync.WaitGroup // helpers that have a part

	mu    sync.Mutex
	left  []candidate // the parts that nobody has taken
	floor int64       // no match below it can make the page
	// What the helpers have found.
	found    []candidate
	more     bool // than a page
	count    int64
	counters []bucket.Counter
	err      error
}

// shareOut moves the parts not yet begun to a new crew, and offers its Helper to Result.Share. The poller calls it at
// most once, in the middle of a part.
func (s *searcher) shareOut() {
	if len(s.left) > 0 {
		s.crew = &crew{request: s.request, left: s.left, floor: s.top.floor, counters: countersOf(s.request.page.Groupings)}
		s.left = nil
		s.share(s.crew.help)
	}
}

// nextPart returns a part that nobody has searched, if there is one.
func (s *searcher) nextPart() (part int32, ok bool) {
	left := &s.left
	if c := s.crew; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		left, c.floor = &c.left, max(c.floor, s.top.floor)
	}
	if len(*left) == 0 {
		return 0, false
	}
	part, *left = (*left)[0].part, (*left)[1:]
	return part, true
}

func (c *crew) help() (more bool) {
	c.mu.Lock()
	if len(c.left) == 0 {
		c.mu.Unlock()
		return false
	}
	part, floor := c.left[0].part, c.floor
	c.left = c.left[1:]
	c.busy.Add(1)
	defer c.busy.Done()
	c.mu.Unlock()

	s := searchers.Get().(*searcher)
	defer s.release()
	err := s.searchOne(c.request, part, floor)

	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.err, c.left = cmp.Or(c.err, err), nil
		return false
	}
	for _, m := range s.top.best {
		c.found = append(c.found, m.candidate)
	}
	mergeCounters(c.counters, s.groups.counters)
	c.count, c.floor, c.more = c.count+s.count, max(c.floor, s.top.floor), c.more || s.top.more
	return len(c.left) > 0
}

func (s *searcher) searchOne(req request, part int32, floor int64) (err error) {
	read := beginReading()
	defer read.end()
	defer guard(&err, trapFaults())
	s.begin(req, read)
	s.top.floor = floor
	if err = s.searchPart(part); err == nil {
		s.keepPromises()
	}
	return err
}

// dismiss lets no more helpers begin, and waits for the running ones. They read the caller's parts, so Search must not
// return before this.
func (s *searcher) dismiss() {
	if c := s.crew; c != nil {
		c.mu.Lock()
		c.left = nil
		c.mu.Unlock()
		c.busy.Wait()
	}
}

// gatherHelp adds what the helpers have found to the page and the count.
func (s *searcher) gatherHelp() error {
	c := s.crew
	if c == nil {
		return nil
	}
	if s.dismiss(); c.more {
		s.top.overflow()
	}
	for _, m := range c.found {
		s.top.offer(m)
	}
	s.count += c.count
	mergeCounters(s.groups.counters, c.counters)
	return c.err
}
