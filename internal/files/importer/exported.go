package importer

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/spreadsheet"
)

// restoreExported turns the cells of an exported row back into a Feature's
// assets and properties, once its id and its geometry have been read.
func (it *item) restoreExported() {
	properties := it.columns[:0]
	for _, f := range it.columns {
		isText := f.name == "title" || f.name == "description"
		if !isText && (f.text == "true" || f.text == "false" || strings.IndexAny(f.text, "{[") == 0 && gjson.Valid(f.text)) {
			f.json = f.text
		}
		switch name := strings.TrimPrefix(f.name, spreadsheet.PropertyPrefix); {
		case !slices.Contains(spreadsheet.FeatureColumns, name):
			properties = append(properties, f)
		case name != f.name:
			f.name = name
			properties = append(properties, f)
		case name == "assets" && f.json != "":
			it.members = append(it.members, f)
		case name == "assets":
			properties = append(properties, f)
		}
	}
	it.columns = properties
}
