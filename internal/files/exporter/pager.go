package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const (
	// attempts is how often a page that is not complete is asked for with the longest deadline, in case a node was only slow.
	attempts   = 3
	retryPause = 300 * time.Millisecond
	// slack is the factor by which a page's deadline exceeds what the page before needed.
	slack = 4
)

// pager fetches each page as whole as it can be had. It keeps deadlines as brief as will do, because
// the delete of a record on a page waits for that page's whole deadline, and so does a page that lacks a paused archive.
type pager struct {
	node              Searcher
	search            client.Search
	deadline, longest time.Duration
	// givenUp has the archives that are not waited for any longer. They are still asked, and count again once they answer.
	givenUp []coverage.Missing
	// partial says that a page was taken although it was partial.
	partial bool
	// patience is how long a page is tried for after it has failed. Once begun is set, so is one that newly lacks an archive.
	patience time.Duration
	begun    bool
	waiting  func(error)
}

func newPager(node Searcher, search client.Search, waiting func(error)) pager {
	search.Limit = query.MaxLimit
	longest := cmp.Or(time.Duration(search.DeadlineMS)*time.Millisecond, ask.DefaultDeadline)
	return pager{waiting: waiting, node: node, search: search, deadline: min(ask.DefaultDeadline, longest), longest: longest}
}

// goOn prepares for the pages after the first, given what those so far have lacked.
func (p *pager) goOn(patience time.Duration, partial bool, missing []coverage.Missing) {
	p.patience, p.begun, p.partial, p.givenUp = patience, true, partial, slices.Clone(missing)
}

// fetch returns the page at the search's cursor. It waits for a node or an archive that is away, as one that restarts is.
func (p *pager) fetch(ctx context.Context) (*client.Page, error) {
	before, began := *p, time.Now()
	for told := false; ; told = true {
		page, err := p.bestPage(ctx)
		lack := err
		if err == nil {
			lack = before.lackOf(page)
		}
		switch waits := lack != nil && ctx.Err() == nil && time.Since(began) < p.patience; {
		case err != nil && (!waits || !client.MayPass(err, p.begun)):
			return nil, err
		case !waits:
			return p.take(page)
		case !told:
			p.waiting(lack)
		}
		if *p = before; !clock.Sleep(ctx, retryPause) {
			return nil, ctx.Err()
		}
	}
}

// lackOf says why a page is worth trying for again, if it is.
func (p *pager) lackOf(page *client.Page) error {
	newly := without(page.Coverage.Missing, p.givenUp)
	if status := page.Coverage.Status; status == coverage.Refused || p.begun && status == coverage.Partial && (len(newly) > 0 || !p.partial) {
		return errors.New(cmp.Or(page.Refusal, "a page is partial") + ListMissing(newly))
	}
	return nil
}

// ask sends one search, as often as the node says that it is not yet this client's turn.
func (p *pager) ask(ctx context.Context, s client.Search) (*client.Page, error) {
	for began := time.Now(); ; {
		page, err := p.node.Search(ctx, s)
		if err != nil || !page.OverShare || time.Since(began) > p.longest || !clock.Sleep(ctx, retryPause) {
			return page, err
		}
	}
}

// bestPage returns the page as whole as it can be had now. If an archive that is not silent is missing, it allows more time,
// and then asks for fewer records, since a page of large ones may be too much for a node.
func (p *pager) bestPage(ctx context.Context) (*client.Page, error) {
	for attempt := 1; ; {
		began := time.Now()
		p.search.DeadlineMS = p.deadline.Milliseconds()
		page, err := p.ask(ctx, p.search)
		if err != nil {
			return nil, err
		}
		missing := page.Coverage.Missing
		if page.Coverage.Status == coverage.Complete {
			p.deadline = min(max(ask.DefaultDeadline, slack*time.Since(began)), p.longest)
			return page, nil
		}
		if err := p.giveUpSilent(ctx, without(missing, p.givenUp)); err != nil {
			return nil, err
		}
		knownCause := len(missing) > 0 || p.partial && page.Coverage.Status == coverage.Partial // or the roster is still in doubt
		switch {
		case knownCause && len(without(missing, p.givenUp)) == 0:
			return page, nil
		case p.deadline < p.longest && len(p.givenUp) > 0:
			p.deadline = min(slack*p.deadline, p.longest)
		case p.deadline < p.longest:
			p.deadline = p.longest
		case attempt == attempts:
			return page, nil
		case !clock.Sleep(ctx, retryPause):
			return nil, ctx.Err()
		default:
			p.search.Limit, attempt = max(1, p.search.Limit/16), attempt+1
		}
	}
}

// take settles for a page.
func (p *pager) take(page *client.Page) (*client.Page, error) {
	if page.Coverage.Status == coverage.Refused {
		return nil, fmt.Errorf("refused, and nothing was written: %s%s", page.Refusal, ListMissing(page.Coverage.Missing))
	}
	p.search.Limit = min(2*p.search.Limit, query.MaxLimit)
	p.partial, p.givenUp = p.partial || page.Coverage.Status == coverage.Partial, slices.Concat(p.givenUp, without(page.Coverage.Missing, p.givenUp))
	return page, nil
}

// giveUpSilent asks some archives alone for one record, for the longest deadline, and gives up those that do not answer even so.
func (p *pager) giveUpSilent(ctx context.Context, suspects []coverage.Missing) error {
	probe, began := p.search, time.Now()
	probe.Limit, probe.MinCoverage, probe.DeadlineMS = 1, 0, p.longest.Milliseconds()
	for attempt := 1; len(suspects) > 0; attempt++ {
		probe.Collections = nil
		for _, m := range suspects {
			probe.Collections = append(probe.Collections, m.Archive)
		}
		page, err := p.ask(ctx, probe)
		if err != nil || page.Coverage.Status == coverage.Refused { // which says nothing of the archives
			return err
		}
		if suspects = page.Coverage.Missing; len(suspects) == 0 || attempt == attempts || time.Since(began) > p.longest/2 {
			break
		}
		if !clock.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
	p.givenUp = slices.Concat(p.givenUp, suspects) // copies of the pager share the old list
	return nil
}

// without returns those of some missing archives that are not among others.
func without(missing, others []coverage.Missing) []coverage.Missing {
	return slices.DeleteFunc(slices.Clone(missing), func(m coverage.Missing) bool {
		return slices.ContainsFunc(others, func(other coverage.Missing) bool { return other.Archive == m.Archive })
	})
}
