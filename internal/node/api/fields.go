package api

import (
	"strings"

	"github.com/tidwall/gjson"
)

const maxFieldDepth = 32

// fieldTree chooses members of a record by dotted path, as the STAC fields
// extension says: the longest path decides, and including beats excluding.
type fieldTree struct {
	named, keep bool // keep holds for all below that has no rule of its own
	includes    bool // something at or below here is included by name
	members     map[string]*fieldTree
}

func parseFields(paths []string) (*fieldTree, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	root := new(fieldTree)
	for _, path := range paths {
		path, exclude := strings.CutPrefix(strings.TrimLeft(path, "+ "), "-")
		if path == "" || strings.Count(path, ".") >= maxFieldDepth {
			return nil, badRequest("fields: %.80q must be a path of 1 to %d names", path, maxFieldDepth)
		}
		root.add(strings.Split(path, "."), !exclude)
	}
	root.keep = !root.includes
	return root, nil
}

func (t *fieldTree) add(path []string, keep bool) {
	t.includes = t.includes || keep
	if len(path) == 0 {
		t.named, t.keep = true, t.keep || keep
		return
	}
	if t.members == nil {
		t.members = map[string]*fieldTree{}
	}
	if t.members[path[0]] == nil {
		t.members[path[0]] = new(fieldTree)
	}
	t.members[path[0]].add(path[1:], keep)
}

// appendObject appends the chosen members. keepOthers is for those with no rule.
func (t *fieldTree) appendObject(b []byte, object gjson.Result, keepOthers bool) []byte {
	b = append(b, '{')
	start := len(b)
	for key, value := range object.ForEach {
		rule, keep := t.members[key.Str], keepOthers
		if rule != nil && rule.named {
			keep = rule.keep
		}
		descend := rule != nil && rule.members != nil && value.IsObject() && (keep || rule.includes)
		if !keep && !descend {
			continue
		}
		if len(b) > start {
			b = append(b, ',')
		}
		if b = appendKey(b, key); descend {
			b = rule.appendObject(b, value, keep)
		} else {
			b = append(b, value.Raw...)
		}
	}
	return append(b, '}')
}
