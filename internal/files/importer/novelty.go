package importer

import (
	"slices"
	"strings"
)

const (
	// fewValues is how many values of a column are new whatever they are.
	fewValues = 8
	// longestLabel leaves room for a value such as "milliseconds since 1970-01-01 00:00:00 +00:00".
	longestLabel = 64
)

// novelty tells which rows show something about a column that no earlier row did, and so may change how the whole column is read.
type novelty map[string]*columnSeen

type columnSeen struct {
	values int
	// labels are its first distinct values that start with a letter.
	labels []string
	// forms has a bit for each formOf its values.
	forms uint64
}

// isNew notes a row, and reports whether it has one of a column's first values, first labels, or first of some form.
func (n novelty) isNew(columns fields) (isNew bool) {
	for _, f := range columns {
		if f.text == "" {
			continue
		}
		seen := n[f.name]
		if seen == nil {
			if len(n) == maxTraits {
				continue
			}
			seen = new(columnSeen)
			n[strings.Clone(f.name)] = seen
		}
		form := uint64(1) << formOf(f.text)
		isNew = isNew || seen.values < fewValues || seen.forms&form == 0
		seen.values, seen.forms = seen.values+1, seen.forms|form
		if len(seen.labels) < fewValues && len(f.text) <= longestLabel && !startsAsNumber(f.text) && !slices.Contains(seen.labels, f.text) {
			seen.labels, isNew = append(seen.labels, strings.Clone(f.text)), true
		}
	}
	return isNew
}

// formOf numbers the forms of a value from 0 to 63. Those of digits alone differ by their length and their first zero, and others by their marks.
func formOf(text string) (form int) {
	if allDigits(text) {
		if form = 32 + min(len(text), 15); text[0] == '0' {
			form += 16
		}
		return form
	}
	for _, c := range []byte(text[:min(len(text), longestLabel)]) {
		if at := strings.IndexByte(":,.- ", c); at >= 0 {
			form |= 1 << at
		}
	}
	return form
}
