package importer

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

var derivedForm = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[0-9a-f]{24}(?:-\d+)?$`) })

// isDerived holds for an id that has the form of a row's hash.
func isDerived(id, prefix string) bool {
	id, ok := strings.CutPrefix(id, prefix)
	return ok && derivedForm().MatchString(id)
}

// twin is a stored record whose id an import chose: a hash, or the value of a column that the record also keeps.
type twin struct {
	id      string
	derived bool
	// named has the ids that its columns could have given it.
	named []string
}

func twinOf(rec gjson.Result, prefix string) (t twin, chosen bool) {
	t.id = strings.Clone(rec.Get("id").String())
	for name, value := range rec.Get("properties").ForEach {
		if datafile.NamesIDs(name.Str) {
			t.named = append(t.named, strings.Clone(prefix+value.String()))
		}
	}
	t.derived = isDerived(t.id, prefix)
	return t, t.derived || slices.Contains(t.named, t.id)
}

// fits reports whether a row that says the same may take t's id. Ids in columns are text: 1.10 is not 1.1, nor 7 007.
func (t twin) fits(f *datafile.Feature) bool {
	return t.derived || f.Derived || slices.Contains(t.named, f.ID)
}

// findTwins gives each row whose id was chosen for it, and is not stored, the id of its twin if it has one.
//
// A twin is a stored record that says what the row says, and that no other row stands for. Its id differs because the
// row was spelled otherwise then, or other columns were chosen, by a flag or by an earlier release. Keeping the
// stored id is what lets a hash stay as it always was, and the table be saved again without doubling its records.
func (p *plan) findTwins(ctx context.Context) error {
	others, err := p.listOthers(ctx)
	if err != nil {
		return err
	}
	twins := map[xxh3.Uint128][]twin{}
	err = p.to.fetch(ctx, client.Selection{Whole: true}, slices.Concat(p.lacking, others), func(part []sources.Listed) {
		slices.SortFunc(part, func(a, b sources.Listed) int { return strings.Compare(a.ID, b.ID) })
		var order datafile.OrderProof
		for _, held := range part {
			order.AddRecord(gjson.ParseBytes(held.Record))
		}
		for _, held := range part {
			rec := gjson.ParseBytes(held.Record)
			if t, chosen := twinOf(rec, p.IDPrefix); chosen {
				sum := p.MeaningIn(rec, order.Order)
				twins[sum] = append(twins[sum], t)
			}
		}
	})
	if err != nil || len(twins) == 0 {
		return err
	}
	p.renamed = map[string]string{}
	taken, storedAs := map[string]bool{}, map[uint64]uint64{}
	c, err := p.read(ctx, func(_ *datafile.Row, f *datafile.Feature) {
		if f.Err != nil || !f.Derived && !f.Guessed || p.stored.Has(f.ID) {
			return
		}
		sum := p.Meaning(f.Parsed())
		alike := twins[sum]
		if i := slices.IndexFunc(alike, func(t twin) bool { return t.fits(f) }); i >= 0 {
			p.renamed[f.ID], taken[alike[i].id] = alike[i].id, true
			if f.Derived && p.stored.Has(alike[i].id) {
				storedAs[xxh3.HashString(f.ID)] = xxh3.HashString(alike[i].id)
			}
			alike[i], twins[sum] = alike[0], alike[1:]
		}
	})
	p.lacking = slices.DeleteFunc(p.lacking, func(id string) bool { return taken[id] })
	p.shared += len(taken)
	for i, hash := range p.derived {
		if stored, has := storedAs[hash]; has {
			p.derived[i], p.storedDerived = stored, append(p.storedDerived, stored)
		}
	}
	return cmp.Or(err, c.Close())
}

// listOthers returns the derived ids of records of other sources, or of none, that may be twins. An archive can be far larger
// than a file, so it looks only at the file's times, unless the import is meant to take over what earlier ones stored.
func (p *plan) listOthers(ctx context.Context) (ids []string, errStored error) {
	s := client.Selection{All: true, IDsOnly: true}
	switch {
	case p.load.Replace:
	case p.span == nil:
		return nil, nil
	default: // a day more allows for another time zone
		s.Search.Datetime = max(p.span.Start-datafile.MicrosPerDay, record.MinTime).String() + "/" + min(p.span.End+datafile.MicrosPerDay, record.MaxTime).String()
	}
	err := p.to.List(ctx, s, func(held sources.Listed) {
		switch {
		case p.stored.Has(held.ID):
		case p.rows.StandsFor(held.ID):
			_, err := p.stored.Add(held.ID, 1, 0) // its row needs no twin
			errStored = cmp.Or(errStored, err)
		case isDerived(held.ID, p.IDPrefix):
			ids = append(ids, held.ID)
		}
	})
	return ids, cmp.Or(err, errStored)
}
