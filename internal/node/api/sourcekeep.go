package api

import (
	"net/http"
	"strings"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// What an archive hides of a forwarded source stays hidden, whatever its sender deletes.

// noteSetting keeps a source's setting apart from its records, before a request that may delete the last of them.
func (s *server) noteSetting(r *http.Request, f *forwarded) error {
	if len(f.Deleted) == 0 {
		return nil
	}
	ops, err := s.choose(func(snap *store.Snapshot) ([]store.Op, error) {
		setting := sourceSetting{snap: snap, source: f.Source}
		if is := setting.Remembered().Parsed(); setting.err == nil && is != snap.LastSetting(f.Source).Parsed() {
			return []store.Op{store.SettingOp(f.Source, is)}, nil
		}
		return nil, setting.err
	})
	if err == nil && len(ops) > 0 {
		_, err = s.node.Write(r.Context(), ops)
	}
	if err != nil {
		return s.refusal(r, err)
	}
	return nil
}

// hiddenRecord is a forwarded one that has a value of its own here, of which its sender knows nothing.
type hiddenRecord struct {
	id    string
	own   sources.Access
	facts sources.Facts
}

// coverSuccessors gives each new row the own values of the hidden records that it may be under another id.
func (f *forwarded) coverSuccessors(snap *store.Snapshot) error {
	if f.reply.Covered = map[string]string{}; !snap.Restricts() || f.DryRun {
		return nil
	}
	isStored := make([]bool, len(f.rows))
	if err := snap.GetAll(f.rows, func(i int, _ []byte) { isStored[i] = true }); err != nil {
		return err
	}
	var added []*store.Op
	span := record.Span{Start: record.MaxTime, End: record.MinTime}
	for i := range f.rows {
		if !isStored[i] {
			added, span = append(added, &f.rows[i]), span.Union(f.rows[i].Record.Span)
		}
	}
	if len(added) == 0 {
		return nil
	}
	leaving, err := f.hiddenAmong(snap, f.Leaving)
	if err != nil {
		return err
	}
	byTime, err := f.hiddenDuring(snap, span)
	for i := 0; i < len(added) && err == nil; i++ {
		row, own := added[i], sources.Access{}
		facts := sources.FactsOf(row.ID, row.Record.JSON)
		cover := func(records []hiddenRecord, mayBe func(sources.Facts) bool) {
			for _, old := range records {
				if stricter := own.Stricter(old.own); stricter != own && mayBe(old.facts) {
					own, f.reply.Covered[row.ID] = stricter, old.id
				}
			}
		}
		cover(byTime[facts.Time], facts.MayCorrect)
		if cover(leaving, facts.MaySucceed); own != (sources.Access{}) {
			err = patchRow(row, sources.Write{Row: row.Record.JSON, Stored: row.Record.JSON}.Hidden(own))
		}
	}
	return err
}

func (f *forwarded) hiddenAmong(snap *store.Snapshot, ids []string) (hidden []hiddenRecord, _ error) {
	if len(ids) == 0 || !snap.Restricts() {
		return nil, nil
	}
	named := naming(ids)
	err := snap.GetAll(named, func(i int, stored []byte) {
		if own := sources.Own(stored).Hiding(snap.Clock()); own != (sources.Access{}) && sources.Of(stored) == f.Source {
			hidden = append(hidden, hiddenRecord{named[i].ID, own, sources.FactsOf(named[i].ID, stored)})
		}
	})
	return hidden, err
}

// hiddenDuring returns those of a span, by the Time of their facts.
func (f *forwarded) hiddenDuring(snap *store.Snapshot, span record.Span) (map[uint64][]hiddenRecord, error) {
	filter, err := cql2.Text(sources.MayHideItself)
	if err != nil {
		return nil, err
	}
	byTime, q := map[uint64][]hiddenRecord{}, query.All(ofSource(f.Source), query.Overlapping(span), filter)
	for page := (query.Page{Limit: query.MaxLimit}); ; {
		var found store.Result
		if err := snap.SearchHead(&found, q, page, store.Fetch{}); err != nil {
			return nil, notAcknowledged(err)
		}
		ids := make([]string, len(found.Hits))
		for i, hit := range found.Hits {
			ids[i] = strings.Clone(hit.ID)
			page.After = &query.Position{Rank: hit.Rank, Archive: f.archive, ID: ids[i]}
		}
		hidden, err := f.hiddenAmong(snap, ids)
		for _, h := range hidden {
			byTime[h.facts.Time] = append(byTime[h.facts.Time], h)
		}
		if err != nil || !found.More {
			return byTime, err
		}
	}
}
