package record

import (
	"encoding/json"
	"slices"
	"testing"
	"unicode/utf8"
)

func FuzzPlainStrings(f *testing.F) {
	for _, list := range []string{`["a"]`, `["a","",",","]"]`, `["a",1]`, `["a", "b"]`, `["a\"","b"]`, `["a",["b"]]`, `[]`, `"a"`} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		var want []string
		if got, ok := appendPlainStrings(nil, list); ok && json.Valid([]byte(list)) && utf8.ValidString(list) {
			if err := json.Unmarshal([]byte(list), &want); err != nil || !slices.Equal(got, want) {
				t.Fatalf("read %s as %q", list, got)
			}
		}
	})
}
