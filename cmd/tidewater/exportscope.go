package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/exporter"
	"tidewater/internal/membership/witness"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node/client"
	"tidewater/internal/node/config"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/mirror"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/vfs"
)

// fetch gathers the records of an export, and fails rather than leave out an archive that was meant.
// A page's coverage cannot show that, since it counts only those that are members at the time.
func (o *exportOptions) fetch(ctx context.Context, search client.Search, progress func(int)) (*exporter.Result, error) {
	if o.dir != "" {
		return fetchFolder(ctx, o.dir, progress)
	}
	named := slices.DeleteFunc(slices.Clone(search.Collections), func(name string) bool { return name == "all" })
	// An archive in after is asked whatever its manifest says, and is missing if it is no member.
	for _, archive := range named {
		search.After = append(search.After, planner.Token{Archive: archive}.String())
	}
	if len(named) > 0 && len(named) == len(search.Collections) {
		return exporter.Fetch(ctx, o.node, search, progress)
	}
	before, err := o.node.Network(ctx)
	if err != nil {
		return nil, err
	}
	result, err := exporter.Fetch(ctx, o.node, search, progress)
	if err != nil {
		return nil, err
	}
	after, err := o.node.Network(ctx)
	for _, m := range before.Members {
		if err == nil && !after.Has(m.Archive) && !slices.Contains(search.Exclude, m.Archive) {
			err = fmt.Errorf("%s left the alliance during the export, and nothing was written; run it again", m.Archive)
		}
	}
	if err != nil {
		return nil, errors.Join(err, result.Close())
	}
	return result, nil
}

// fetchFolder reads every record of a stopped node, whether or not it is still a member.
func fetchFolder(ctx context.Context, dir string, progress func(int)) (*exporter.Result, error) {
	settings, err := config.LoadSettings(dir)
	if err == nil {
		err = checkFormats(dir)
	}
	if err != nil {
		return nil, err
	}
	release, err := claimToRepair(dir)
	if err != nil {
		return nil, err
	}
	defer release()
	acknowledged, err := witness.ReadAcknowledged(vfs.OS(dir))
	if err != nil {
		return nil, err
	}
	if err := mirror.FinishCopy(dataOf(dir)); err != nil {
		return nil, err
	}
	host, hangUp := callerFor(dir)
	defer hangUp()
	st, err := store.Open(store.Config{FS: storeOf(dir), Archive: settings.Archive, ShowsPending: true, Shelves: host})
	if err != nil {
		return nil, err
	}
	defer st.Close()
	f := &folder{snap: st.Snapshot(), archive: settings.Archive, baseURL: "http://" + settings.Listen}
	defer f.snap.Release()
	result, err := exporter.Fetch(ctx, f, client.Search{}, progress)
	if err == nil && (!acknowledged.Known() || acknowledged.HeldBy(dataOf(dir), f.snap.Seq()) != nil) {
		result.Partial, result.Missing = true, []coverage.Missing{{Archive: settings.Archive, Reason: coverage.Recovering}}
	}
	return result, err
}

// folder pages once through all the records of a store.
type folder struct {
	snap             *store.Snapshot
	archive, baseURL string
	found            store.Result
	last             *query.Position
}

func (f *folder) Search(ctx context.Context, s client.Search) (*client.Page, error) {
	fetch := store.Fetch{Hits: s.Limit, Bytes: 16 * record.MaxSize}
	if err := f.snap.Search(&f.found, query.All(), query.Page{Limit: s.Limit, After: f.last}, fetch, nil); err != nil {
		return nil, err
	}
	page := &client.Page{Coverage: coverage.Report{Status: coverage.Complete}}
	for _, hit := range f.found.Hits {
		if hit.Body != nil {
			page.Features = append(page.Features, record.AppendItem(nil, hit.Body, f.archive, hit.ID, f.baseURL))
			f.last = &query.Position{Rank: hit.Rank, Archive: f.archive, ID: strings.Clone(hit.ID)}
		}
	}
	if f.found.More || len(page.Features) < len(f.found.Hits) {
		page.Next = f.last.ID
	}
	return page, ctx.Err()
}
