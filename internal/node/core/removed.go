package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

// Removed reports whether the member has learnt of its own removal. SearchRemoved then takes the place of its Planner.
func (m *Member) Removed() bool { return m.cfg.Chain.Current().Removed(m.Self.Key) }

// SearchRemoved answers at a member that is Removed, so that its owner can still export.
// The members no longer talk to it, so it cannot know whether its archive has another node by now. It therefore
// answers only an export of its own archive, which asks for whatever this node has written, and refuses any other search.
// It gives up once abandoned reports true.
func (m *Member) SearchRemoved(req planner.Request, abandoned func() bool) planner.Result {
	known, self := m.cfg.Chain.Current(), m.Self.Archive
	// The archive that answers is counted, although the roster no longer has it.
	report := coverage.Report{Members: len(known.Members) + 1, Eligible: 1, Missing: []coverage.Missing{}, AsOf: time.UnixMicro(m.cfg.Clock().Wall).UTC()}
	if req.Explain {
		report.EligibleArchives = []string{self}
	}
	var result planner.Result
	var err error
	if _, taken := known.ByArchive(self); taken {
		err = errors.New("its archive now has another node. To read this one's records, stop it and run 'tidewater export --dir'")
	} else if !slices.Equal(req.Archives.Only, []string{self}) || !req.Archives.Has(self) || !slices.Contains(req.After, planner.Token{Archive: self}) {
		err = fmt.Errorf("it answers no search. To read its records, run 'tidewater export --archive %s'", self)
	} else {
		result, err = m.searchDisk(req, abandoned)
	}
	if err != nil {
		return planner.Result{Coverage: noneReached(known, self, &req), Refusal: "a steward has removed this node from the alliance, and " + err.Error()}
	}
	report.Status, report.Ratio, report.Asked, report.Answered = coverage.Complete, 1, 1, 1
	result.Coverage = report
	return result
}

// noneReached is the coverage of a removed node's refusal. It has ruled nobody out, so every archive that is searched is missing, its own too.
func noneReached(known *roster.Roster, self string, req *planner.Request) coverage.Report {
	others := slices.DeleteFunc(known.Archives(), func(archive string) bool { return archive == self })
	c := coverage.NoneAsked(append([]string{self}, others...), req.Archives, coverage.Unreachable, req.Explain)
	c.RosterInDoubt = true
	return c
}

// mayLackMirrorsWrites reports whether a removed member's mirror may have acknowledged an entry after seq. No witness says so any more.
func (m *Member) mayLackMirrorsWrites(seq uint64) bool {
	return (m.paired() || m.Register.Status().Open) && (m.Leader == nil || !m.Leader.EndedBy(seq))
}

// searchDisk has no witnesses to confirm the disk, and goes by the node's own note of its last write.
func (m *Member) searchDisk(req planner.Request, abandoned func() bool) (planner.Result, error) {
	deadline := m.cfg.Clock().Mono + req.Deadline
	stop := func() bool { return m.cfg.Clock().Mono >= deadline || abandoned() }
	snap := m.Store.Snapshot()
	defer snap.Release()
	err := m.HoldsAcknowledged(snap.Seq())
	if err == nil && m.mayLackMirrorsWrites(snap.Seq()) {
		err = errors.New("its mirror may have taken writes that it lacks. Start the mirror, or stop both and run 'tidewater export --dir' on each folder, which says where that ends")
	}
	page, seen, patience := req.Page, snap.For(req.Reader()), shelf.Patience{Stop: stop}
	if err == nil && page.Order == query.Relevance && page.After == nil {
		page.Weights, err = weightsOf(seen, req.Query, patience)
	}
	if err != nil {
		return planner.Result{}, err
	}
	if req.Since != nil {
		return m.changesOnDisk(snap, req, patience)
	}
	var found store.Result
	if err := seen.SearchWithin(&found, req.Query, page, store.Fetch{Hits: page.Limit, Bytes: wire.MaxBody}, patience); err != nil {
		return planner.Result{}, err
	}
	if bucket.AnyCut(found.Tables) {
		cut := slices.Clone(found.Tables)
		page.Groupings = bucket.Fix(page.Groupings, cut)
		if err := seen.SearchWithin(&found, req.Query, page, store.Fetch{}, patience); err != nil {
			return planner.Result{}, err
		}
		for i := range cut {
			found.Tables[i].Beyond = cut[i].Beyond
		}
	}
	result := planner.Result{More: found.More, Count: found.Count, Weights: page.Weights}
	if result.Counts.Tables = found.Tables; req.Aggregate && found.Count > 0 {
		result.Counts.AddArchive(m.Self.Archive, found.Count, page.Groupings, found.Tables)
	}
	result.Hits, err = m.ownHits(&req, found.Hits)
	return result, err
}

// changesOnDisk is searchDisk for a page of changes.
func (m *Member) changesOnDisk(snap *store.Snapshot, req planner.Request, patience shelf.Patience) (result planner.Result, err error) {
	r := m.cfg.Chain.Current()
	id, _ := r.RemovedID(m.Self.Key)
	c := &planner.Changes{Cursor: req.Since.Under(r).Cursor}
	var page store.Changes
	if !req.Since.Now {
		page, err = m.Store.Changes(snap, new(store.Result), store.ChangeRequest{
			From: c.Cursor.Of(id).Onward(), Reader: req.Reader(), Query: req.Query, Limit: req.Page.Limit,
			Fetch: store.Fetch{Hits: req.Page.Limit, Bytes: wire.MaxBody}, Patience: patience,
		})
	}
	if errors.Is(err, store.ErrForgotten) {
		c.Forgotten = []string{m.Self.Archive}
	}
	if req.Since.Now || c.Forgotten != nil {
		page.Next.Point, err = snap.Point(req.Reader())
	}
	c.Cursor.Places[id], result.Changes, result.More = page.Next, c, page.Next.Open != nil
	for _, gone := range page.Deleted {
		c.Deleted = append(c.Deleted, planner.Deleted{Archive: m.Self.Archive, ID: gone})
	}
	if err == nil {
		result.Hits, err = m.ownHits(&req, page.Matches)
	}
	return result, err
}

func (m *Member) ownHits(req *planner.Request, found []store.Hit) (hits []planner.Hit, _ error) {
	for _, hit := range found {
		if hit.Body == nil || !req.Memory.Take(len(hit.Body)) {
			return nil, errors.New("the records of this page are too large to send together; lower limit")
		}
		hits = append(hits, planner.Hit{Position: query.Position{Rank: hit.Rank, Rest: hit.Rest, Archive: m.Self.Archive, ID: hit.ID}, Body: hit.Body})
	}
	return hits, nil
}

func weightsOf(seen store.View, q *query.Query, patience shelf.Patience) (query.Weights, error) {
	records, words, holders, err := seen.WordStatsWithin(q.ScoredWords(), patience)
	if err != nil {
		return query.Weights{}, err
	}
	return q.Weigh(records, words, holders), nil
}
