package importer

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/idtable"
	"tidewater/internal/model/sources"
)

// possibleEdit refuses an import that may store a row twice: the file has a new row, and lacks a record that may be that row before an edit.
// That is so if either has no id of its own, if the two ids may be spellings of one, or if all else in the two is equal. It returns nil if there is no such pair.
func (p *plan) possibleEdit(ctx context.Context) (why, err error) {
	if len(p.lacking) == 0 || p.shared >= p.rows.Summary.Records {
		return nil, nil
	}
	var derived string          // the id of such a record that the file lacks
	var spellings idtable.Table // to a place in p.lacking, from 1
	defer spellings.Close()
	for i, id := range p.lacking {
		if p.mayBeDerived(id) {
			derived = id
			break
		}
		for _, spelling := range datafile.OldSpellings(strings.TrimPrefix(id, p.IDPrefix)) {
			if _, err := spellings.Add(spelling, uint64(i+1), 0); err != nil {
				return nil, err
			}
		}
	}
	var alike map[xxh3.Uint128]string
	if derived == "" {
		if alike, err = p.lackingByContent(ctx); err != nil {
			return nil, err
		}
	}
	refuse := func(r *datafile.Row, how, id string) {
		why = fmt.Errorf("the row on line %d is new, and may be the record %.60q %s. The file lacks %d of the source's %d records. "+
			"Add --sync to delete those, or --append to keep them beside the new rows", r.Line, id, how, len(p.lacking), p.held)
	}
	c, err := p.read(ctx, func(r *datafile.Row, f *datafile.Feature) {
		switch {
		case why != nil || f.Err != nil || p.stored.Has(f.ID) || p.renamed[f.ID] != "":
		case derived != "" || f.Derived:
			refuse(r, "after an edit, since no id tells them apart", cmp.Or(derived, p.lacking[0]))
		default:
			rec := f.Parsed()
			if id := alike[p.MeaningBesideIDs(rec)]; id != "" {
				refuse(r, fmt.Sprintf("with its id changed to %.60q, since all else is equal", f.ID), id)
			}
			for name, value := range rec.Get("properties").ForEach { // another column may have given the ids before
				if name.Str == p.IDColumn || !datafile.NamesIDs(name.Str) {
					continue
				}
				if at := spellings.Get(datafile.PlainSpellings(value.String())[0]); at > 0 {
					refuse(r, fmt.Sprintf("with its id from %s", cmp.Or(p.IDColumn, "id")), p.lacking[at-1])
				}
			}
			for _, spelling := range datafile.NewSpellings(strings.TrimPrefix(f.ID, p.IDPrefix)) {
				if at := spellings.Get(spelling); at > 0 {
					refuse(r, fmt.Sprintf("with its id respelled as %.60q", f.ID), p.lacking[at-1])
				}
			}
		}
	})
	return why, cmp.Or(err, c.Close())
}

// lackingByContent returns the ids of the records that the file lacks. Content that several have tells no row apart, and gives "".
func (p *plan) lackingByContent(ctx context.Context) (map[xxh3.Uint128]string, error) {
	ids := map[xxh3.Uint128]string{}
	return ids, p.to.fetch(ctx, client.Selection{Whole: true}, p.lacking, func(part []sources.Listed) {
		for _, held := range part {
			content := p.MeaningBesideIDs(gjson.ParseBytes(held.Record))
			if _, taken := ids[content]; taken {
				held.ID = ""
			}
			ids[content] = held.ID
		}
	})
}
