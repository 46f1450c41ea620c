package record

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"
)

func FuzzScan(f *testing.F) {
	for _, text := range append(accepted, "", " ", `-`, `-0.0e+1`, `01`, `1.`, `1e`, `[1,]`, `[,1]`, `{"a":1,}`, `{"a"1}`, `{"a":}`, `{1:1}`, `tru`,
		`"\u12g4"`, `"\ud800"`, `"\`, `"12345678\x"`, "\"12345678\n12345678\"", `"éééééééé\"ééééé"`, ` { "a" : { "b" : [ ] } , "c" : [{"d":1}] } `, `{} x`,
		`[1e999]`, "["+strings.Repeat("9", 400)+"]", strings.Repeat("[", 29)+strings.Repeat("]", 29), strings.Repeat("[", 65)+strings.Repeat("]", 65)) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var s scanner
		valid, text := s.scan(data), string(data)
		if valid != (json.Valid(data) && !NestsTooDeep(data)) {
			t.Fatalf("%q: valid is %v", data, valid)
		}
		if !valid {
			return
		}
		if s.spaced == bytes.Equal(data, pretty.Ugly(data)) {
			t.Errorf("%q: spaced is %v", data, s.spaced)
		}
		if !s.odd && tokenFlaws([]byte(text+" ")) != nil {
			t.Errorf("%q has flaws, and is not odd", data)
		}
		var same func(members []member, object gjson.Result, outer bool)
		same = func(members []member, object gjson.Result, outer bool) {
			var got, want []string
			for key, value := range object.ForEach {
				want = append(want, key.Str, value.Raw)
			}
			for _, m := range members {
				got = append(got, s.nameOf(m), string(s.in(m.value)))
				if value := gjson.Parse(string(s.in(m.value))); outer && value.IsObject() {
					same(s.inner[m.from:m.to], value, false)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%q: got the members %q, not %q", data, got, want)
			}
		}
		if root := gjson.Parse(text); root.IsObject() {
			same(s.outer, root, true)
		}
	})
}
