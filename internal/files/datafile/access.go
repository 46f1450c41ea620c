package datafile

import (
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// bearsOnAccess holds for a column that says who may see its row, or seems meant to.
func bearsOnAccess(name string) bool { return sources.IsAccess(name) || record.AccessMeant(name) != "" }

// checkCollectionAccess refuses a collection, or the start of one, that says who may see all its records.
func checkCollectionAccess(text string) error {
	for _, members := range []gjson.Result{gjson.Parse(text), gjson.Get(text, "properties")} {
		for name, value := range members.ForEach {
			if record.WishIn(name.Str, value.Raw) != "" {
				return fmt.Errorf("the collection's %.80q hides nothing: put it in each record's properties, or remove it and give --visibility or --embargo-until", name.Str)
			}
		}
	}
	return nil
}

// settleAccess prepares a row's visibility and embargo for a source. They are properties, even where a query or a Feature has
// them beside the rest. An exported record that had them from another source keeps them as its own.
// It reports whether the row has anything of the kind.
func (it *item) settleAccess(source string) (has bool) {
	isAccess := func(f field) bool { return sources.IsAccess(f.name) }
	if !slices.ContainsFunc(it.members, isAccess) && !slices.ContainsFunc(it.columns, isAccess) {
		return false
	}
	it.members = slices.DeleteFunc(it.members, func(f field) bool {
		if sources.IsAccess(f.name) {
			it.columns = append(it.columns, f)
		}
		return sources.IsAccess(f.name)
	})
	isMark := func(f field) bool { return slices.Contains(sources.Marks, f.name) }
	if !slices.ContainsFunc(it.columns, isMark) || source != "" && it.columns.get(record.SourceProperty).text == source {
		return true
	}
	for name, mark := range sources.Carriers(func(name string) string { return it.columns.get(name).text }) {
		it.columns = slices.DeleteFunc(it.columns, func(f field) bool { return f.name == name })
		for i := range it.columns {
			if it.columns[i].name == mark {
				it.columns[i].name = name
			}
		}
	}
	it.columns = slices.DeleteFunc(it.columns, isMark)
	return true
}

// checkEmbargo refuses the dates that a year becomes in a spreadsheet's cell with a date format, which counts days from 1900 or 1904.
func (it *item) checkEmbargo() error {
	if until := it.columns.get(record.EmbargoProperty).text; until >= "1905" && until < "1932" {
		return fmt.Errorf("%s is %.80q, which hides nothing, and is what a spreadsheet makes of a year in a cell for dates. Write a whole date, such as 2031-06-01", record.EmbargoProperty, until)
	}
	return nil
}
