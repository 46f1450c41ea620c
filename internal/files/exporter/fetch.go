package exporter

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/pretty"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
)

// streams is how many pages are asked for at once. Any node lets a client have so many.
const streams = 4

// Searcher gives the pages of a search, as client.Client does. If its cursors are a node's, it is called from several goroutines.
type Searcher interface {
	Search(context.Context, client.Search) (*client.Page, error)
}

// Job is one export. Only Node is required.
type Job struct {
	Node   Searcher
	Search client.Search
	// Changes is as in client.Client. Without it, the records must not change between pages.
	Changes func(_ context.Context, _ client.Search, cursor string) (*client.Changes, error)
	// Reader is the node's archive if it is given a token, and so shows hidden records.
	Reader string
	// Count returns how many matches each archive has, as far as it can soon tell. That only makes the export faster.
	Count func(context.Context, client.Search) map[string]int64
	// Members are the alliance's archives as the job begins, and Filled those of them that are known to have records.
	Members, Filled []string
	// Spool is the file that gathers the pages, and that Fetch or its Result closes. If it holds some already, the export goes on from those.
	Spool *os.File
	// FirstPatience is how long the first page is tried for while the node or an archive that it needs is away, and Patience any other.
	FirstPatience, Patience time.Duration
	// Progress is told the number of records so far, and Waiting why a page is tried again. No two calls overlap.
	Progress func(records int)
	Waiting  func(error)
}

// A plan is what an export settles with its first page.
type plan struct {
	Search  string // as conditions gives it
	Members []string
	Filled  []string
	Reader  string
	// Since is a cursor of the changes from before the first page. It is empty if there is one page, or the node gives none.
	Since string
	// Weights is the first page's next cursor if the records are to be ranked by relevance here, and otherwise empty.
	Weights string
	// Apart lists the archives that have a lane each, and Order is that of all lanes.
	Apart []string
	Order query.Order
}

// ErrOtherSearch refuses to resume from the pages of another search.
var ErrOtherSearch = errors.New("the unfinished export was of another search or alliance, or differed in having a token, or had one at another member")

// conditions returns, as JSON, what decides a search's records and their order.
func conditions(s client.Search) string {
	s.DeadlineMS, s.Limit, s.After = 0, 0, nil
	text, _ := json.Marshal(s) // sending the search reports any error
	return string(text)
}

// fetcher is a Job in progress.
type fetcher struct {
	Job
	group   *errgroup.Group
	running atomic.Int32 // stretches that are being fetched, or wait for one of the
	streams chan struct{}
	pages   atomic.Int32
	resumed bool
	lookout lookout

	mu sync.Mutex // guards the Result, and the calls of Progress and Waiting
	*Result
}

// Fetch pages through a search.
func Fetch(ctx context.Context, job Job) (_ *Result, err error) {
	if job.Spool == nil {
		if job.Spool, err = vfs.NamelessFile(""); err != nil {
			return nil, err
		}
	}
	f := &fetcher{Job: job, streams: make(chan struct{}, streams), Result: newResult(job.Spool)}
	if err := f.fetch(ctx); err != nil {
		if _, spoilt := errors.AsType[startOver](err); spoilt {
			err = errors.Join(err, f.empty())
		}
		return nil, errors.Join(err, f.Close())
	}
	return f.Result, nil
}

func (f *fetcher) fetch(ctx context.Context) error {
	pages := newPager(f.Node, f.Search, f.tellWaiting)
	err := f.replay()
	switch {
	case err != nil:
	case f.plan != nil && f.plan.Search != conditions(f.Search):
		err = ErrOtherSearch
	case f.plan == nil || f.Changes != nil && f.plan.Since == "": // nothing could tell what has become of those records
		if err = f.empty(); err == nil {
			err = f.begin(ctx, &pages)
		}
	case f.plan.Reader != f.Reader:
		err = ErrOtherSearch
	case f.plan.Since != "":
		err = f.resume(ctx, &pages)
	}
	if err != nil {
		return err
	}
	ranks := rankingFor(f.Search, f.plan.Weights)
	if ranks != nil {
		pages.search.SortBy = "newest"
	}
	pages.goOn(f.Patience, f.Partial, f.Missing)
	if f.plan.Since != "" {
		if f.lookout.amendment, err = newAmendment(rankingBy(f.plan.Order, f.Search)); err != nil {
			return err
		}
		defer f.lookout.file.Close()
		f.lookout.cursor = f.plan.Since
	}
	if err := f.look(ctx, pages); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	f.group = group
	f.running.Store(int32(len(f.left)))
	for _, s := range slices.Collect(maps.Values(f.left)) {
		group.Go(func() error { return f.follow(running, pages, s) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.SortStableFunc(f.frames, func(a, b place) int { return cmp.Or(cmp.Compare(a.Archive, b.Archive), cmp.Compare(b.Top, a.Top)) })
	if f.plan.Since != "" {
		err = f.catchUp(ctx, pages)
	} else if f.Changes != nil && len(f.frames) > 1 {
		f.Unchecked = slices.Sorted(maps.Keys(f.counts))
	}
	if err != nil || ranks == nil {
		return err
	}
	return ranks.sort(f.Result)
}

// empty gives up all that has been fetched.
func (f *fetcher) empty() error {
	f.Result = newResult(f.Spool)
	return f.Spool.Truncate(0)
}

// begin fetches the first page, and settles the plan.
func (f *fetcher) begin(ctx context.Context, pages *pager) error {
	pages.patience = f.FirstPatience
	page, err := pages.fetch(ctx)
	var since string
	if err == nil && page.Next != "" && f.Changes != nil { // one page is a snapshot, and needs no cursor
		if since, err = f.present(ctx); err == nil {
			page, err = pages.fetch(ctx)
		}
	}
	if err != nil {
		return err
	}
	n, rest := noteOf(everything, page), everything
	n.Plan = &plan{Search: conditions(f.Search), Reader: f.Reader, Since: since, Members: f.Members, Filled: f.Filled}
	if rankingFor(f.Search, page.Next) == nil {
		rest.Cursor = page.Next
	} else {
		n.Plan.Weights, page.Features = page.Next, nil
	}
	from, _ := query.ParseCursor(rest.Cursor)
	n.Plan.Order = from.Order
	// A share of all archives that must answer cannot be asked of each lane.
	if page.Next != "" && f.Count != nil && f.Search.MinCoverage == 1 && !f.namesOneArchive() && from.Order.ByTime() {
		n.Plan.Apart = largest(f.Count(ctx, f.Search))
	}
	if page.Next == "" {
		n.Plan.Since = ""
	} else {
		for _, rest.Archive = range append([]string{""}, n.Plan.Apart...) {
			n.Rest = append(n.Rest, rest)
		}
	}
	return f.keep(new(buffers), n, page.Features)
}

func (f *fetcher) namesOneArchive() bool {
	return len(f.Search.Collections) == 1 && f.Search.Collections[0] != "all"
}

// follow fetches a stretch. While there is room for another stream, it hands the far part on to one.
func (f *fetcher) follow(ctx context.Context, pages pager, s stretch) error {
	defer f.running.Add(-1)
	f.streams <- struct{}{}
	defer func() { <-f.streams }()
	if s.Archive == "" {
		pages.search.Exclude = slices.Concat(f.Search.Exclude, f.plan.Apart)
	} else {
		pages.search.Collections = []string{s.Archive}
	}
	for room := new(buffers); ; {
		if err := f.look(ctx, pages); err != nil {
			return err
		}
		pages.search.Cursor = s.Cursor
		page, err := pages.fetch(ctx)
		if err != nil {
			return err
		}
		features, more, err := s.within(page)
		if err != nil {
			return err
		}
		n, soFar := noteOf(s, page), int(f.pages.Add(1))
		if !more {
			return f.keep(room, n, features)
		}
		n.Rest = []stretch{{s.name, s.Floor, page.Next}}
		if running := f.running.Load(); running < streams {
			if parts := n.Rest[0].cut(s.Cursor, soFar); len(parts) > 1 && f.running.CompareAndSwap(running, running+1) {
				n.Rest = parts
			}
		}
		if err := f.keep(room, n, features); err != nil {
			return err
		}
		if s = n.Rest[0]; len(n.Rest) > 1 {
			other := pages
			f.group.Go(func() error { return f.follow(ctx, other, n.Rest[1]) })
		}
	}
}

func noteOf(s stretch, page *client.Page) *note {
	c := &page.Coverage
	return &note{Of: s.name, Counts: map[string]int{}, Partial: c.Status != coverage.Complete, Missing: c.Missing, AsOf: c.AsOf}
}

// buffers are one stream's.
type buffers struct{ lines, frame []byte }

func onOneLine(feature []byte) []byte {
	if bytes.IndexByte(feature, '\n') >= 0 || bytes.IndexByte(feature, '\r') >= 0 {
		return pretty.Ugly(feature)
	}
	return feature
}

// keep adds a page's records to the result.
func (f *fetcher) keep(room *buffers, n *note, features []json.RawMessage) error {
	room.lines = room.lines[:0]
	for _, feature := range features {
		feature = onOneLine(feature)
		room.lines = append(append(room.lines, feature...), '\n')
		n.Counts[archiveOf(wire.Lent(feature))]++
	}
	room.frame = appendFrame(room.frame, n, room.lines)
	f.mu.Lock()
	defer f.mu.Unlock()
	at, err := f.spool.add(room.frame)
	if err != nil {
		return err
	}
	if f.count(n, at); f.Progress != nil {
		f.Progress(f.Records)
	}
	return nil
}

func (f *fetcher) tellWaiting(why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Waiting != nil {
		f.Waiting(why)
	}
}
