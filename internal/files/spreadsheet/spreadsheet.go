// Package spreadsheet holds the conventions for spreadsheet cells that import and
// export share, so that what one writes the other reads. It also reads .xlsx workbooks.
package spreadsheet

import (
	"encoding/json"
	"slices"
	"strings"
	"unicode"
)

// FeatureColumns begin an exported table, and come from the Feature itself.
var FeatureColumns = []string{"id", "collection", "longitude", "latitude", "geometry", "assets"}

// PropertyPrefix goes before the name of a property that is also one of FeatureColumns.
const PropertyPrefix = "properties."

// Missing reports whether a trimmed cell holds no value.
func Missing(cell string) bool { return cell == "" || cell == "NA" }

// Guard puts an apostrophe before text that a spreadsheet would run as a
// formula, or that would be read back as missing.
func Guard(text string) string {
	if needsGuard(text) {
		return "'" + text
	}
	return text
}

// Unguard undoes Guard.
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
