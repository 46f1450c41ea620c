// Package spreadsheet holds the conventions for spreadsheet cells that import and
// export share, so that what one writes the other reads. It also reads .xlsx workbooks.
package spreadsheet

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/model/record"
)

// FeatureColumns begin an exported table, and come from the Feature itself.
var FeatureColumns = []string{"id", "collection", "longitude", "latitude", "geometry", "assets"}

// StoredDatetime repeats, in an export, a datetime that lies outside its record's span. That tells it from one which
// was edited in the file without its span. It is a table's last column, or a member of a Feature's link to itself.
const StoredDatetime = record.StoredDatetime

// PropertyPrefix goes before the name of a property that an exported table needs for something else.
const PropertyPrefix = "properties."

// ColumnOf returns the column of a property in an exported table. No two properties have the same.
func ColumnOf(property string) string {
	if isReserved(property) {
		return PropertyPrefix + property
	}
	return property
}

// PropertyOf undoes ColumnOf. It returns false for a column that holds no property.
func PropertyOf(column string) (property string, ok bool) {
	if !isReserved(column) {
		return column, true
	}
	return strings.CutPrefix(column, PropertyPrefix)
}

// isReserved holds for the columns that hold no property, behind any number of PropertyPrefix.
func isReserved(name string) bool {
	if rest, ok := strings.CutPrefix(name, PropertyPrefix); ok {
		return isReserved(rest)
	}
	return slices.Contains(FeatureColumns, name) || name == StoredDatetime
}

// Missing reports whether a trimmed cell holds no value.
func Missing(cell string) bool { return cell == "" || cell == "NA" }

// IsTruth holds for a cell that spells a boolean. An export tells such text from one by quotes.
func IsTruth(cell string) bool { return cell == "true" || cell == "false" }

// Guard puts an apostrophe before text that a spreadsheet would run as a
// formula, or that would be read back as missing. It does so within the text too, wherever a spreadsheet might cut it.
func Guard(text string) string {
	if text = guardWithin(text); needsGuard(text) {
		return "'" + text
	}
	return text
}

// Unguard removes the guard at the start of a cell, which other programs write too.
func Unguard(cell string) string {
	if text, ok := strings.CutPrefix(cell, "'"); ok && needsGuard(text) {
		return text
	}
	return cell
}

func needsGuard(text string) bool {
	text = strings.TrimLeftFunc(text, func(r rune) bool { return r == '\'' || unicode.IsSpace(r) || unicode.IsControl(r) })
	return text == "NA" || strings.IndexAny(text, "=+-@＝＋－＠") == 0
}

// listSeparators are tried in this order, so that "oil, crude|diesel" has two items.
const listSeparators = "|;,"

// JoinList writes tags as one cell: "a|b", or a JSON list if that would not read back.
func JoinList(tags []string) string {
	cell := strings.Join(tags, "|")
	if slices.Equal(SplitList(cell), tags) {
		return cell
	}
	list, _ := json.Marshal(tags) // strings always encode
	return string(list)
}

// SplitList reads a cell of tags.
func SplitList(cell string) (tags []string) {
	if strings.HasPrefix(cell, "[") && json.Unmarshal([]byte(cell), &tags) == nil {
		return tags
	}
	if _, list, ok := strings.Cut(cell, ":"); ok && cell[0] == '(' { // GDAL writes (2:a,b) where a format has no lists
		list = strings.TrimSuffix(list, ")")
		tags = strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
		if isScale := len(tags) == 1 && strings.Trim(list, "0123456789 .") == ""; !isScale && cell == fmt.Sprintf("(%d:%s)", len(tags), list) {
			return tags
		}
	}
	separator := "|"
	for _, s := range listSeparators {
		if strings.ContainsRune(cell, s) {
			separator = string(s)
			break
		}
	}
	tags = nil
	for tag := range strings.SplitSeq(cell, separator) {
		if tag = strings.TrimSpace(tag); tag != "" {
			tags = append(tags, tag)
		}
	}
	return tags
}
