package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// Restrict gives Access to each stored record of a source where that is stricter, and returns their number. It comes before the
// source is read, so that a record is hidden even if its row is bad or gone, or the source cannot be read at all.
func (u *Uploader) Restrict(ctx context.Context, source string) (restricted int, err error) {
	asked := sources.Restriction{Source: source, Visibility: u.Access.Visibility, Embargo: u.Access.Embargo}
	for more := u.Access.Parsed() != (property.Access{}); more && err == nil; {
		err = u.retry(ctx, true, func(ctx context.Context) error {
			done, err := u.Node.Restrict(ctx, u.Archive, asked)
			restricted, more = restricted+done.Restricted, done.More || err != nil
			return err
		})
		if most := maxBytes(err); most > 0 && asked.MaxBytes == 0 {
			asked.MaxBytes, err = most/2, nil // which leaves room for what the log adds
		}
	}
	return restricted, err
}

// bearsOnAccess holds for a column that says who may see its row, or seems meant to.
func bearsOnAccess(name string) bool { return sources.IsAccess(name) || record.AccessMeant(name) != "" }

// checkCollectionAccess refuses a collection, or the start of one, that says who may see all its records.
func checkCollectionAccess(text string) error {
	for _, members := range []gjson.Result{gjson.Parse(text), gjson.Get(text, "properties")} {
		for name := range members.ForEach {
			if record.AccessMeant(name.Str) != "" {
				return fmt.Errorf("the collection's %.80q hides nothing: put it in each record's properties, or remove it and give --visibility or --embargo-until", name.Str)
			}
		}
	}
	return nil
}

// settleAccess prepares a row's visibility and embargo for a source. They are properties, even where a query or a Feature has
// them beside the rest. An exported record that had them from another source keeps them as its own.
func (it *item) settleAccess(source string) {
	it.members = slices.DeleteFunc(it.members, func(f field) bool {
		if sources.IsAccess(f.name) {
			it.columns = append(it.columns, f)
		}
		return sources.IsAccess(f.name)
	})
	if source != "" && it.columns.get(record.SourceProperty).text == source {
		return
	}
	for _, p := range [...]struct{ name, mark string }{{property.VisibilityName, sources.VisibilityMark}, {property.EmbargoName, sources.EmbargoMark}} {
		if set := it.columns.get(p.mark); set.text != "" && it.columns.get(p.name).text == "" { // a blank cell never publishes
			set.name = p.name
			it.columns = append(slices.DeleteFunc(it.columns, func(f field) bool { return f.name == p.name }), set)
		}
	}
	it.columns = slices.DeleteFunc(it.columns, func(f field) bool { return slices.Contains(sources.Marks, f.name) })
}
