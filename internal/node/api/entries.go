package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A list of names has no entry with a comma or a space at an end, so it can be cut and trimmed wherever it comes.
// Tags and ids may have both. They are taken as they are, and a text that could be either one entry or several is refused.

func (f form) addsUp() bool { return f == list || f == literals }

// split reads a list that is joined by commas.
func (f form) split(joined string) (entries []string, err error) {
	for entry := range strings.SplitSeq(joined, ",") {
		switch trimmed := strings.TrimSpace(entry); {
		case trimmed == "":
		case f == literals && trimmed != entry && entry != joined:
			return nil, fmt.Errorf(`%.80q could be one entry or several: join several by commas with no spaces, or POST a list such as ["oil, crude"]`, joined)
		case f == literals:
			entries = append(entries, entry)
		default:
			entries = append(entries, trimmed)
		}
	}
	return entries, nil
}

// readEntries reads a list in a body. A lone string may stand for it.
func (f form) readEntries(v gjson.Result) ([]string, error) {
	switch {
	case v.Type != gjson.String:
		entries, err := readStrings(v, "")
		return withoutBlanks(entries), err
	case f == literals && strings.Contains(v.Str, ","):
		return nil, fmt.Errorf(`%.80q could be one entry or several: give a list such as ["oil", "gas"] or ["oil, crude"]`, v.Str)
	}
	return f.split(v.Str)
}

// checkMembers refuses an object with a member that is not known, or is there twice.
func checkMembers(object gjson.Result, known ...string) error {
	var seen []string
	for key := range object.ForEach {
		if !slices.Contains(known, key.Str) || slices.Contains(seen, key.Str) {
			return fmt.Errorf("has the member %.80q, where it takes only one each of %s", key.Str, strings.Join(known, " and "))
		}
		seen = append(seen, key.Str)
	}
	return nil
}

// archiveNames returns the distinct names in a list. No name has a comma or a space, so an entry with one is several.
func archiveNames(entries []string) []string {
	return distinct(strings.Fields(strings.ReplaceAll(strings.Join(entries, " "), ",", " ")))
}

var errSortKey = errors.New(`must be a list such as [{"field": "properties.datetime", "direction": "desc"}]`)

// readSortKeys reads an order in a body. A string is cut at commas, as in a URL. The field of an object is one name.
func readSortKeys(v gjson.Result) (keys []string, err error) {
	_, err = readList(v, func(key gjson.Result) (string, error) {
		sign, ok := map[string]string{"": "", "asc": "+", "desc": "-"}[key.Get("direction").String()]
		switch {
		case key.Type == gjson.String:
			keys = append(keys, strings.SplitN(key.Str, ",", maxSortKeys+1)...)
			return "", nil
		case key.IsObject() && ok:
			keys = append(keys, sign+key.Get("field").Str)
			return "", checkMembers(key, "field", "direction")
		}
		return "", errSortKey
	})
	return keys, err
}
