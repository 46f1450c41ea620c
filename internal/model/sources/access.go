package sources

import (
	"cmp"
	"encoding/json"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/property"
)

// The properties in which each record remembers what was set for its source. So the setting is wherever the records are:
// at both machines, and in every backup.
const (
	VisibilityMark = "tidewater:source_visibility"
	EmbargoMark    = "tidewater:source_embargo_until"
)

// NoEmbargo lifts a source's embargo, as the visibility public lifts its visibility.
const NoEmbargo = "none"

// Access is who may see the records of a source. An empty field leaves that as it was.
type Access struct{ Visibility, Embargo string }

// IsAccess reports whether a property only says who may see its record.
func IsAccess(name string) bool {
	return name == property.VisibilityName || name == property.EmbargoName || name == VisibilityMark || name == EmbargoMark
}

// Check returns an error if a field means nothing. It takes the names that the user knows them by.
func (a Access) Check(visibility, embargo string) (err error) {
	if a.Embargo != "" && a.Embargo != NoEmbargo {
		err = property.CheckEmbargo(embargo, a.Embargo)
	}
	return cmp.Or(property.CheckVisibility(visibility, cmp.Or(a.Visibility, property.Public.String())), err)
}

// rule is how one of the two properties is set.
type rule struct {
	name, mark, lifted string
	strictness         func(value string) int64
}

var (
	visibilityRule = rule{property.VisibilityName, VisibilityMark, property.Public.String(), func(value string) int64 {
		return int64(property.AudienceNamed(cmp.Or(value, property.Public.String())))
	}}
	embargoRule = rule{property.EmbargoName, EmbargoMark, NoEmbargo, func(value string) int64 {
		until, _ := property.ParseTime(value)
		return int64(until)
	}}
)

// Patch returns a JSON merge patch that gives an imported row its visibility and its embargo, or nil if it has those. The
// row's id has a stored body, or nil. Earlier is what the source's other records remember.
//
// A row gets the stricter of its own value and its source's. One that has none keeps any that its record had of its own.
func (a Access) Patch(row, stored []byte, earlier Access) []byte {
	changes, is, was := map[string]any{}, accessIn(row), accessIn(stored)
	visibilityRule.apply(changes, is, was, a.Visibility, earlier.Visibility)
	if embargoRule.apply(changes, is, was, a.Embargo, earlier.Embargo); len(changes) == 0 {
		return nil
	}
	patch, _ := json.Marshal(map[string]any{"properties": changes}) // strings always encode
	return patch
}

func accessIn(body []byte) map[string]string {
	values := map[string]string{}
	for name, value := range gjson.GetBytes(body, "properties").ForEach {
		if IsAccess(name.Str) {
			values[name.Str] = value.Str
		}
	}
	return values
}

func (r rule) apply(changes map[string]any, row, stored map[string]string, given, earlier string) {
	value := row[r.name]
	if given != "" && value == row[r.mark] { // an export has it only from its source
		value = ""
	}
	if value == "" && stored[r.name] != stored[r.mark] {
		value = stored[r.name]
	}
	set := cmp.Or(given, stored[r.mark], earlier, row[r.mark])
	if set == r.lifted {
		set = ""
	}
	if r.strictness(set) > r.strictness(value) {
		value = set
	}
	for name, wanted := range map[string]string{r.name: value, r.mark: set} {
		switch wanted {
		case row[name]:
		case "":
			changes[name] = nil
		default:
			changes[name] = wanted
		}
	}
}
