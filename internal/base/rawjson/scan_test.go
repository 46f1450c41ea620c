package rawjson

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/pretty"
)

func FuzzScan(f *testing.F) {
	for _, text := range []string{
		"", " ", `-`, `-0.0e+1`, `01`, `1.`, `1e`, `[1,]`, `[,1]`, `{"a":1,}`, `{"a"1}`, `{"a":}`, `{1:1}`, `tru`,
		`"\u12g4"`, `"\ud800"`, `"\u00e9"`, `"\`, `"12345678\x"`, "\"12345678\n12345678\"", `"éééééééé\"ééééé"`, ` { "a" : { "b" : [ ] } , "c" : [{"d":1}] } `, `{} x`,
		`{"a\n":{"b":["c\t",1,{"d":[2]},["e"]]},"f":[["g",3],{"h":{"i":4}},"j"]}`, `"` + strings.Repeat("x", 62) + `"`, `"` + strings.Repeat("x", 62) + `\n`,
		`[1e999]`, "[" + strings.Repeat("9", 400) + "]", strings.Repeat("[", 65) + strings.Repeat("]", 65),
	} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const deepestOfTheLibrary = 10_000
		var s Scanner
		if valid := s.Scan(string(data), deepestOfTheLibrary); valid != json.Valid(data) {
			t.Fatalf("%q: valid is %v", data, valid)
		} else if !valid {
			return
		}
		if s.Spaced == bytes.Equal(data, pretty.Ugly(data)) || s.ASCII && slices.ContainsFunc([]byte(s.Value(s.Root()).Text()+string(data)), func(c byte) bool { return c >= 0x80 }) {
			t.Errorf("%q: spaced is %v, and ASCII %v", data, s.Spaced, s.ASCII)
		}
		wantNodes(t, &s, s.Root(), 1)
		if depth := s.Depth; !s.Scan(string(data), depth) || depth > 0 && s.Scan(string(data), depth-1) {
			t.Errorf("%q does not nest %d deep", data, depth)
		}
	})
}

// wantNodes compares those within one with a plain walk.
func wantNodes(t *testing.T, s *Scanner, outer *Node, level int) {
	var got, want []string
	whole, allStrings := s.Value(outer), true
	for key, value := range whole.Members() {
		if allStrings = allStrings && value.IsString(); level <= notedLevels && (key != "" || value.IsString() || value.IsObject() || value.IsList() && level < notedLevels) {
			want = append(want, key.Text(), string(value), value.Text())
		}
	}
	for n := range s.Within(outer) {
		name := ""
		if whole.IsObject() {
			name = s.Name(n)
		}
		got = append(got, name, string(s.Value(n)), s.Text(n))
		wantNodes(t, s, n, level+1)
	}
	if !slices.Equal(got, want) || whole.IsList() && level <= notedLevels && s.AllStart(outer, '"') != allStrings {
		t.Errorf("%q: got the parts %q, not %q", whole, got, want)
	}
}
