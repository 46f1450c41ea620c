package datafile

import (
	"bufio"
	"encoding/csv"
	"slices"
	"strings"
	"testing"
)

func split(text string, width int) []Row {
	t := &table{delimiter: ',', least: width, most: width}
	return slices.Collect(t.rows(bufio.NewReader(strings.NewReader(text))))
}

// What encoding/csv accepts is read as it reads it, but for trimming and blank rows.
func FuzzTableAgainstEncodingCSV(f *testing.F) {
	f.Add("a,\"b\n\"\"c\"\",\n\",\n\n1, 2,\"\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		want, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		if err != nil || len(want) == 0 || strings.Contains(text, "\r") {
			return
		}
		got := split(text, len(want[0]))
		for _, cells := range want {
			for i := range cells {
				cells[i] = strings.TrimSpace(cells[i])
			}
		}
		want = slices.DeleteFunc(want, func(cells []string) bool { return filled(cells) == 0 })
		if !slices.EqualFunc(got, want, func(r Row, cells []string) bool { return r.err == nil && slices.Equal(r.Cells, cells) }) {
			t.Errorf("got %+v, want %q", got, want)
		}
	})
}

func FuzzABrokenRowSparesItsNeighbours(f *testing.F) {
	for _, broken := range []string{`2,"open,x`, `2,x,"open`, `"`, `2,"a "b" c",x`, "2,\"a\n\"b\"\nc,x", `2,"a"",x`} {
		f.Add(broken)
	}
	f.Fuzz(func(t *testing.T, broken string) {
		want := [][]string{{"3", "plain", "x"}, {"4", "two\nlines", "x"}, {"5", "a,b", ""}}
		rows := split("1,a,x\n"+broken+"\n3,plain,x\n4,\"two\nlines\",x\n5,\"a,b\",\"\"\n", 3)
		if len(rows) < 4 || rows[0].Cells[0] != "1" ||
			!slices.EqualFunc(rows[len(rows)-3:], want, func(r Row, cells []string) bool { return r.err == nil && slices.Equal(r.Cells, cells) }) {
			t.Errorf("%+v", rows)
		}
	})
}
