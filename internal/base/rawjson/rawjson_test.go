package rawjson

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func FuzzAWalkAgreesWithALibrary(f *testing.F) {
	for _, seed := range []string{
		`{"a":1,"b":[true,null,{"c":"\\\""}],"\u0061":-2e5,"":{}}`, ` { "a" : [ 1 , [ ] ] , "b" : "]}" } `, `[]`, `"\ud83d\ude00\ud83d\u0041\udc00x\n\/"`,
		`{"a`, `{"a":`, `["\`, `{,}`, `[1,,]`, `"\u12"`, `{"`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		valid := json.Valid([]byte(text))
		var compare func(v Value, want gjson.Result, depth int)
		compare = func(v Value, want gjson.Result, depth int) {
			if got := v.Text(); valid && (string(v) != want.Raw || got != want.Str || v.IsNull() != (want.Type == gjson.Null) || v.IsNumber() != (want.Type == gjson.Number)) {
				t.Fatalf("got %s, which says %q, for %s", v, got, want.Raw)
			}
			var keys, values []gjson.Result
			first := map[string]string{}
			for key, value := range want.ForEach {
				if valid && want.Type == gjson.JSON {
					keys, values = append(keys, key), append(values, value)
				}
				if first[key.Str] == "" {
					first[key.Str] = value.Raw
				}
			}
			for key, value := range v.Members() {
				found := v.Get(key.Text())
				if !valid {
					if depth < 20 {
						compare(value, want, depth+1)
					}
					continue
				}
				if len(keys) == 0 || key.Text() != keys[0].Str || v.IsObject() && string(found) != first[key.Text()] {
					t.Fatalf("%s has the member %s, and finds %s", v, key, found)
				}
				compare(value, values[0], depth+1)
				keys, values = keys[1:], values[1:]
			}
			if len(keys) > 0 {
				t.Fatalf("%s lacks %s", v, values[0].Raw)
			}
		}
		text = strings.TrimSpace(text)
		compare(Value(text), gjson.Parse(text), 0)
	})
}
