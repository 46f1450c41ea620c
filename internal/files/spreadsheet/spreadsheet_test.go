package spreadsheet

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzCellsReadBack(f *testing.F) {
	for _, text := range []string{"=1+1", "x;=1+1", "x;'=1", "a\r\n@b\t-c", `x; "=1`, "\t@SUM(A1)", "'=a", "NA", "'tis", "-", "oil, crude", "[", `["a"]`, ""} {
		f.Add(text, "b")
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		cell := Guard(a)
		if UnguardAll(cell) != a || strings.Contains(cell, ";=") || strings.Contains(cell, "\n@") || strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 || cell == "NA" {
			t.Errorf("%q is written as %q", a, cell)
		}
		for _, tags := range [][]string{{a}, {a, b}} {
			if got := SplitList(JoinList(tags)); utf8.ValidString(a) && utf8.ValidString(b) && !slices.Equal(got, tags) {
				t.Errorf("%q came back as %q", tags, got)
			}
		}
	})
}

func TestEachPropertyHasAColumnOfItsOwn(t *testing.T) {
	for _, property := range []string{"id", "properties.id", "properties.properties.id", "properties.depth", "properties.", "depth", StoredDatetime} {
		if back, ok := PropertyOf(ColumnOf(property)); back != property || !ok {
			t.Errorf("%s has the column %s, which is read as %s", property, ColumnOf(property), back)
		}
	}
}

func TestAListThatGDALWroteAsText(t *testing.T) {
	for cell, want := range map[string][]string{"(2:oil,sheen)": {"oil", "sheen"}, "(1:oil; crude)": {"oil; crude"}, "(0:)": nil, "(1:5000)": {"(1:5000)"}, "(3:1 mix)": {"(3:1 mix)"}} {
		if got := SplitList(cell); !slices.Equal(got, want) {
			t.Errorf("%s is read as %q", cell, got)
		}
	}
}
