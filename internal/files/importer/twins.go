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

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/client"
)

var derivedForm = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[0-9a-f]{24}(?:-\d+)?$`) })

// isDerived holds for an id that has the form of a row's hash.
func isDerived(id, prefix string) bool {
	id, ok := strings.CutPrefix(id, prefix)
	return ok && derivedForm().MatchString(id)
}

// isChosen holds for a record whose id an import chose: a hash, or the value of a column that the record also keeps.
func isChosen(rec gjson.Result, prefix string) bool {
	id := rec.Get("id").String()
	for name, value := range rec.Get("properties").ForEach {
		if prefix+value.String() == id && isOneOf(key(name.Str), idNames) {
			return true
		}
	}
	return isDerived(id, prefix)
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
	twins := map[xxh3.Uint128][]string{}
	err = p.to.fetch(ctx, client.Selection{Whole: true}, slices.Concat(p.lacking, others), func(part []sources.Listed) {
		slices.SortFunc(part, func(a, b sources.Listed) int { return strings.Compare(a.ID, b.ID) })
		var order orderProof
		for _, held := range part {
			order.addRecord(gjson.ParseBytes(held.Record))
		}
		for _, held := range part {
			if rec := gjson.ParseBytes(held.Record); isChosen(rec, p.options.IDPrefix) {
				sum := p.layout.meaningOf(rec, order.Order)
				twins[sum] = append(twins[sum], held.ID)
			}
		}
	})
	if err != nil || len(twins) == 0 {
		return err
	}
	p.renamed = map[string]string{}
	taken := map[string]bool{}
	c, err := p.read(ctx, func(_ *row, f *feature) {
		if f.err != nil || !f.derived && !f.guessed || p.stored.has(f.id) {
			return
		}
		sum := p.layout.meaningOf(f.parsed(), p.layout.order)
		if ids := twins[sum]; len(ids) > 0 {
			p.renamed[f.id], taken[ids[0]], twins[sum] = ids[0], true, ids[1:]
		}
	})
	p.lacking = slices.DeleteFunc(p.lacking, func(id string) bool { return taken[id] })
	p.shared += len(taken)
	return cmp.Or(err, c.ids.close())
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
		s.Search.Datetime = max(p.span.Start-microsPerDay, record.MinTime).String() + "/" + min(p.span.End+microsPerDay, record.MaxTime).String()
	}
	err := p.to.List(ctx, s, func(held sources.Listed) {
		switch {
		case p.stored.has(held.ID):
		case p.rows.standsFor(held.ID):
			_, err := p.stored.add(held.ID, 1, 0) // its row needs no twin
			errStored = cmp.Or(errStored, err)
		case isDerived(held.ID, p.options.IDPrefix):
			ids = append(ids, held.ID)
		}
	})
	return ids, cmp.Or(err, errStored)
}
