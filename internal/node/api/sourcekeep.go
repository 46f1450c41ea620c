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

// noteSetting keeps a forwarded source's setting apart from its records, all of which may go. It follows each change of that
// setting, and precedes each forward. The setting is that of the records, or a given one if that is stricter.
func (s *server) noteSetting(r *http.Request, source string, given sources.Access) error {
	ops, err := s.choose(func(snap *store.Snapshot) ([]store.Op, error) {
		noted := snap.LastSetting(source)
		if _, begunAt := snap.LastBatch(source); begunAt == 0 && noted == (sources.Access{}) {
			return nil, nil
		}
		setting := sourceSetting{snap: snap, source: source}
		if is := setting.Remembered().Stricter(given).Parsed(); setting.err == nil && is != noted.Parsed() {
			return []store.Op{store.SettingOp(source, is)}, nil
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
	if f.reply.Covered = map[string]string{}; allPublic(snap, nil) || f.DryRun {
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
	if err := f.coverReturning(snap, added); err != nil || !snap.Restricts() {
		return err
	}
	leaving, err := f.hiddenLeaving(snap)
	if err != nil {
		return err
	}
	during, err := f.hiddenIn(snap, query.Overlapping(span))
	if err != nil || len(leaving)+len(during) == 0 {
		return err
	}
	rows := make([]sources.Facts, len(added))
	for i, row := range added {
		rows[i] = sources.FactsOf(row.ID, row.Record.JSON)
	}
	var crowd sources.Crowd
	if len(leaving) > 0 {
		crowd, err = f.crowd(snap, rows)
	}
	byTime, byKey := map[uint64][]*hiddenRecord{}, map[uint64][]*hiddenRecord{}
	for _, old := range during {
		byTime[old.facts.Time] = append(byTime[old.facts.Time], old)
	}
	for _, old := range leaving {
		for _, key := range crowd.Keys(old.facts) {
			byKey[key] = append(byKey[key], old)
		}
	}
	for i := 0; i < len(added) && err == nil; i++ {
		row, facts, own := added[i], rows[i], sources.Access{}
		cover := func(records []*hiddenRecord, mayBe func(sources.Facts) bool) {
			for _, old := range records {
				if old.own == own {
					continue
				}
				if stricter := own.Stricter(old.own); stricter != own && mayBe(old.facts) {
					own, f.reply.Covered[row.ID] = stricter, old.id
				}
			}
		}
		cover(byTime[facts.Time], facts.MayCorrect)
		for _, key := range facts.Values() {
			cover(byKey[key], func(old sources.Facts) bool { return facts.MaySucceed(old, crowd) })
		}
		if own != (sources.Access{}) {
			err = patchRow(row, sources.Write{Row: row.Record.JSON, Stored: row.Record.JSON}.Hidden(own))
		}
	}
	return err
}

// coverReturning hides each new row as the deleted record of its id was. A sender's or a source's value does not do, since it may be lifted.
func (f *forwarded) coverReturning(snap *store.Snapshot, added []*store.Op) error {
	ids := make([]string, len(added))
	for i, row := range added {
		ids[i] = row.ID
	}
	last, err := f.node.LastAudiences(ids)
	if err != nil {
		return notAcknowledged(err)
	}
	for _, row := range added {
		if was := last[row.ID]; err == nil && was > sources.Own(row.Record.JSON).Parsed().At(snap.Clock()) {
			f.reply.Covered[row.ID] = row.ID
			err = patchRow(row, sources.Write{Row: row.Record.JSON, Stored: row.Record.JSON}.Hidden(sources.Access{Visibility: was.String()}))
		}
	}
	return err
}

// crowd has some new rows, and the newest of the source's records that have no value of their own here, and so are no hidden one.
func (f *forwarded) crowd(snap *store.Snapshot, rows []sources.Facts) (sources.Crowd, error) {
	var found store.Result
	if err := snap.SearchHead(&found, ofSource(f.Source), query.Page{Limit: query.MaxLimit}, store.Fetch{Hits: query.MaxLimit, Bytes: 4 * record.MaxSize}); err != nil {
		return sources.Crowd{}, notAcknowledged(err)
	}
	var others []sources.Facts
	for _, hit := range found.Hits {
		if len(hit.Body) > 0 && sources.Own(hit.Body).Hiding(snap.Clock()) == (sources.Access{}) {
			others = append(others, sources.FactsOf(hit.ID, hit.Body))
		}
	}
	return sources.NewCrowd(others, rows), nil
}

// hiddenLeaving returns those that the sender may have deleted.
func (f *forwarded) hiddenLeaving(snap *store.Snapshot) ([]*hiddenRecord, error) {
	if len(f.Leaving) >= sources.MostLeaving {
		return f.hiddenIn(snap)
	}
	return f.hiddenAmong(snap, f.Leaving)
}

func (f *forwarded) hiddenAmong(snap *store.Snapshot, ids []string) (hidden []*hiddenRecord, _ error) {
	if len(ids) == 0 || !snap.Restricts() {
		return nil, nil
	}
	named := naming(ids)
	err := snap.GetAll(named, func(i int, stored []byte) {
		if own := sources.Own(stored).Hiding(snap.Clock()); own != (sources.Access{}) && sources.Of(stored) == f.Source {
			hidden = append(hidden, &hiddenRecord{named[i].ID, own, sources.FactsOf(named[i].ID, stored)})
		}
	})
	return hidden, err
}

// hiddenIn returns all that meet some conditions.
func (f *forwarded) hiddenIn(snap *store.Snapshot, conditions ...*query.Query) (all []*hiddenRecord, _ error) {
	filter, err := cql2.Text(sources.MayHideItself)
	if err != nil {
		return nil, err
	}
	q := query.All(append(conditions, ofSource(f.Source), filter)...)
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
		if all = append(all, hidden...); err != nil || !found.More {
			return all, err
		}
	}
}
