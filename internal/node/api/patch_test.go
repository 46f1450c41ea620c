package api

import (
	"encoding/json"
	"maps"
	"reflect"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestAPatchKeepsTheTextOfListsAndOfWhatItLeaves(t *testing.T) {
	f := start(t)
	f.call(201, "POST"+items, strings.Replace(feature(1), `"title"`, `"note":"a<b","title"`, 1))
	f.want(f.call(200, "PATCH"+items+"/r1", `{"properties":{"bands":[{"nodata":null}],"gear":{"lost":null,"kept":1e2}}}`),
		"properties.bands", `[{"nodata":null}]`, "properties.gear", `{"kept":1e2}`, "properties.note", `"a<b"`)
	f.call(400, "PATCH"+items+"/r1", strings.Repeat(`{"a":`, 5000)+"1"+strings.Repeat("}", 5000))
}

func TestAPatchThatHasAMemberTwiceIsRefused(t *testing.T) {
	f := start(t)
	f.call(201, "POST"+items, feature(1))
	f.call(400, "PATCH"+items+"/r1", `{"properties":{},"properties":{"start_datetime":"1900-01-01T00:00:00Z","end_datetime":"1901-01-01T00:00:00Z"}}`)
}

func TestAPatchOfAGeometryDropsItsOldBox(t *testing.T) {
	f := start(t)
	f.call(201, "POST"+items, feature(1))
	f.want(f.call(200, "PATCH"+items+"/r1", `{"geometry":{"type":"Point","coordinates":[1,2],"bbox":[1,2,1,2]}}`), "geometry.bbox", "[1,2,1,2]")
	f.want(f.call(200, "PATCH"+items+"/r1", ` { "geometry" : {"coordinates":[3,4]}}`), "geometry", `{"type":"Point","coordinates":[3,4]}`)
}

// patched is the plain twin of appendPatched.
func patched(target, patch any) any {
	changes, ok := patch.(map[string]any)
	if !ok {
		return patch
	}
	old, _ := target.(map[string]any)
	result := map[string]any{}
	maps.Copy(result, old)
	for name, change := range changes {
		if result[name] = patched(old[name], change); change == nil {
			delete(result, name)
		}
	}
	return result
}

func FuzzPatch(f *testing.F) {
	f.Add(`{"a":{"b":1,"c":null},"d":[1],"e":2,"e":3}`, `{"a":{"b":null,"x":{"y":null}},"d":{"z":[{"n":null}]},"f":null}`)
	f.Add(`[1]`, ` {"a" : {}, "\u0061" : {"b":"\""}} `)
	f.Add(`{"a":1}`, `{"a":null}`)
	f.Fuzz(func(t *testing.T, target, patch string) {
		var before, changes, got any
		if text := target + patch; json.Unmarshal([]byte(target), &before) != nil || json.Unmarshal([]byte(patch), &changes) != nil ||
			strings.ToValidUTF8(text, "") != text || strings.Contains(strings.ToLower(text), `\ud`) {
			return // the two parsers mend broken text differently
		}
		text := appendPatched(nil, gjson.Parse(target), gjson.Parse(patch))
		if err := json.Unmarshal(text, &got); err != nil || !reflect.DeepEqual(got, patched(before, changes)) {
			t.Fatalf("got %s, %v; want %v", text, err, patched(before, changes))
		}
	})
}
