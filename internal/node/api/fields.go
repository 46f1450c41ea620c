package api

import (
	"slices"
	"sort"
	"strings"

	"github.com/tidwall/gjson"
)

const maxFieldDepth = 32

// fieldRules choose members of an object by dotted path, as the STAC fields extension says: the longest path decides, and including
// beats excluding. The paths are kept in order, and not as a tree, which would take a hundred times their size.
type fieldRules struct {
	include, exclude []string // the paths that lead into the object
	at               int      // where the names of its members begin in them
}

func parseFields(paths []string) (*fieldRules, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	rules := new(fieldRules)
	for _, path := range paths {
		switch path, exclude := strings.CutPrefix(strings.TrimLeft(path, "+ "), "-"); {
		case path == "" || strings.Count(path, ".") >= maxFieldDepth:
			return nil, badRequest("fields: %.80q must be a path of 1 to %d names", path, maxFieldDepth)
		case exclude:
			rules.exclude = append(rules.exclude, path)
		default:
			rules.include = append(rules.include, path)
		}
	}
	slices.Sort(rules.include)
	slices.Sort(rules.exclude)
	return rules, nil
}

// pathsOf reports whether one of paths ends with a member's name, and returns those that lead on into the member.
func (f fieldRules) pathsOf(paths []string, name string) (named bool, deeper []string) {
	if len(paths) == 0 {
		return false, nil
	}
	from := func(text string) int {
		return sort.Search(len(paths), func(i int) bool { return paths[i][f.at:] >= text })
	}
	i := from(name)
	if i == len(paths) || !strings.HasPrefix(paths[i][f.at:], name) {
		return false, nil
	}
	return paths[i][f.at:] == name, paths[from(name+"."):from(name+"/")] // "/" is the byte after "."
}

// appendRecord appends the chosen members of a record.
func (f fieldRules) appendRecord(b []byte, record gjson.Result) []byte {
	return f.appendObject(b, record, len(f.include) == 0)
}

// appendObject appends the chosen members. keepOthers is for those with no rule.
func (f fieldRules) appendObject(b []byte, object gjson.Result, keepOthers bool) []byte {
	b = append(b, '{')
	start := len(b)
	for key, value := range object.ForEach {
		included, include := f.pathsOf(f.include, key.Str)
		excluded, exclude := f.pathsOf(f.exclude, key.Str)
		keep := included || keepOthers && !excluded
		descend := value.IsObject() && (len(include) > 0 || keep && len(exclude) > 0)
		if !keep && !descend {
			continue
		}
		if len(b) > start {
			b = append(b, ',')
		}
		if b = appendKey(b, key); descend {
			b = fieldRules{include, exclude, f.at + len(key.Str) + 1}.appendObject(b, value, keep)
		} else {
			b = append(b, value.Raw...)
		}
	}
	return append(b, '}')
}
