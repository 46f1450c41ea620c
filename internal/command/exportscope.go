package command

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/files/exporter"
	"tidewater/internal/model/about"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// fetch gathers the records of an export, and fails rather than leave out an archive that was meant.
// A page's coverage cannot show that, since it counts only those that are members at the time.
func (o *exportOptions) fetch(ctx context.Context, job exporter.Job) (_ *exporter.Result, receipt exporter.Receipt, _ error) {
	if o.dir != "" {
		return fetchFolder(ctx, o.dir, job.Progress)
	}
	named := slices.DeleteFunc(slices.Clone(job.Search.Collections), func(name string) bool { return name == "all" })
	// An archive in after is asked whatever its manifest says, and is missing if it is no member.
	for _, archive := range named {
		job.Search.After = append(job.Search.After, planner.Token{Archive: archive}.String())
	}
	network, err := o.members(ctx, job.FirstPatience, false)
	if err != nil {
		return nil, receipt, err
	}
	if o.node.HasToken() {
		if err := o.node.CheckAllOf(ctx, network.Archive); err != nil {
			return nil, receipt, err
		}
		job.Reader = network.Archive
	}
	described := map[string]about.About{}
	for _, m := range network.Members {
		if described[m.Archive] = m.About; m.Records > 0 {
			job.Filled = append(job.Filled, m.Archive)
		}
	}
	job.Members, job.Count = slices.Sorted(maps.Keys(described)), o.countMatches
	result, err := exporter.Fetch(ctx, job)
	if err != nil {
		return nil, receipt, err
	}
	if len(named) == 0 || len(named) < len(job.Search.Collections) {
		if err := o.checkNoneLeft(ctx, result.FirstMembers(), job.Search.Exclude); err != nil {
			return nil, receipt, errors.Join(err, result.Close())
		}
	}
	receipt = result.Receipt(described)
	receipt.Node = o.node.Address()
	return result, receipt, nil
}

// countMatches returns the matches of each archive that can count them within the default deadline.
func (o *exportOptions) countMatches(ctx context.Context, search client.Search) map[string]int64 {
	search.MinCoverage, search.DeadlineMS = 0, 0
	matches := map[string]int64{}
	counts, _, _ := o.node.Aggregate(ctx, client.Aggregate{Search: search, Names: []string{"collection_frequency"}})
	for _, byArchive := range counts {
		for _, bucket := range byArchive.Buckets {
			matches[bucket.Key] = bucket.Frequency
		}
	}
	return matches
}

// members returns what the node knows of each member. It waits for a node that is busy, and once begun for one that is away.
func (o *exportOptions) members(ctx context.Context, patience time.Duration, begun bool) (schema.Network, error) {
	network, err := o.node.Network(ctx)
	for end := time.Now().Add(patience); err != nil && client.MayPass(err, begun) && time.Now().Before(end) && clock.Sleep(ctx, time.Second/2); {
		network, err = o.node.Network(ctx)
	}
	return network, err
}

func (o *exportOptions) checkNoneLeft(ctx context.Context, before, excluded []string) error {
	now, err := o.members(ctx, o.retryFor, true)
	for _, archive := range before {
		stays := slices.ContainsFunc(now.Members, func(m schema.Member) bool { return m.Archive == archive })
		if err == nil && !stays && !slices.Contains(excluded, archive) {
			return fmt.Errorf("%s left the alliance during the export, and nothing was written; start it over", archive)
		}
	}
	return err
}

// fetchFolder reads every record of a stopped node or mirror, whether or not it is still a member.
func fetchFolder(ctx context.Context, dir string, progress func(int)) (_ *exporter.Result, none exporter.Receipt, _ error) {
	f, err := openFolder(dir, toHold)
	if err != nil {
		return nil, none, err
	}
	defer f.close()
	host, hangUp := callerFor(dir)
	defer hangUp()
	st, err := f.openStore(store.Config{ShowsPending: true, Shelves: host})
	if err != nil {
		return nil, none, err
	}
	defer st.Close()
	pages := &storePages{snap: st.Snapshot(), archive: f.archive, baseURL: "http://" + f.listen}
	defer pages.snap.Release()
	result, err := exporter.Fetch(ctx, exporter.Job{Node: pages, Progress: progress})
	if err != nil {
		return nil, none, err
	}
	if s := f.standing(ctx); s.currency != isCurrent {
		result.Partial, result.Missing = true, []coverage.Missing{{Archive: f.archive, Reason: coverage.Recovering}}
		fmt.Fprintf(os.Stderr, "%s: %v.\n", dir, s.why)
		if f.hasPartner {
			fmt.Fprintf(os.Stderr, "It ends in epoch %d, at write %d. Of the archive's two folders, the later has the higher epoch, or else the higher write.\n", st.Mark().Epoch, pages.snap.Seq())
		}
	}
	return result, result.Receipt(map[string]about.About{f.archive: f.about}), nil
}

// storePages pages once through all the records of a store.
type storePages struct {
	snap             *store.Snapshot
	archive, baseURL string
	found            store.Result
	last             *query.Position
	given            int64
}

func (f *storePages) Search(ctx context.Context, s client.Search) (*client.Page, error) {
	fetch := store.Fetch{Hits: s.Limit, Bytes: 16 * record.MaxSize}
	if err := f.snap.Search(&f.found, query.All(), query.Page{Limit: s.Limit, After: f.last}, fetch, nil); err != nil {
		return nil, err
	}
	page := &client.Page{Coverage: coverage.Report{Status: coverage.Complete}}
	for _, hit := range f.found.Hits {
		if hit.Body == nil {
			break
		}
		page.Features = append(page.Features, record.AppendItem(nil, hit.Body, f.archive, hit.ID, f.baseURL))
		f.last = &query.Position{Rank: hit.Rank, Archive: f.archive, ID: strings.Clone(hit.ID)}
	}
	if f.given += int64(len(page.Features)); f.found.More || len(page.Features) < len(f.found.Hits) {
		page.Next = f.last.ID
	} else if f.given != f.snap.Records() {
		return nil, fmt.Errorf("the folder has %d records, but %d were read", f.snap.Records(), f.given)
	}
	return page, ctx.Err()
}
