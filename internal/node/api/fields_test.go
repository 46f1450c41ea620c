package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/allocated"
)

func TestFieldsTakeNoMemoryForEachName(t *testing.T) {
	if allocated.RanAlone(t) {
		return
	}
	paths := make([]string, 10_000)
	for i := range paths {
		paths[i] = fmt.Sprint(i, strings.Repeat(".a", maxFieldDepth-1))
	}
	if n := allocated.By(func() { _, _ = parseFields(paths) }); n > 100 {
		t.Errorf("%v allocations", n)
	}
}

func TestFieldsTellNamesThatBeginAlike(t *testing.T) {
	const record = `{"a":{"b":1,"c":{"d":2,"e":3}},"a-b":4,"a.b":5,"a/":{"b":6},"ab":{"b":7},"":{"":8}}`
	for paths, want := range map[string]string{
		"a.b":               `{"a":{"b":1},"a.b":5}`,
		"-a.b,-a/,-ab,-.":   `{"a":{"c":{"d":2,"e":3}},"a-b":4,"":{}}`,
		"a-b,ab.b,a/":       `{"a-b":4,"a/":{"b":6},"ab":{"b":7}}`,
		"a,-a.c,a.c.e":      `{"a":{"b":1,"c":{"e":3}}}`,
		"-a.c.d,-ab,-a/.b":  `{"a":{"b":1,"c":{"e":3}},"a-b":4,"a.b":5,"a/":{},"":{"":8}}`,
		"-ab,ab,.,a-b.deep": `{"ab":{"b":7},"":{"":8}}`,
	} {
		rules, err := parseFields(strings.Split(paths, ","))
		if got := string(rules.appendRecord(nil, gjson.Parse(record))); err != nil || got != want {
			t.Errorf("%s gives %s, and %v", paths, got, err)
		}
	}
}

func TestFieldsChooseNamesThatHaveDots(t *testing.T) {
	const record = `{"properties":{"water":1,"water.temp":2},"assets":{"B01.tif":{"href":"h","title":"t"}}}`
	for paths, want := range map[string]string{
		"properties.water.temp":          `{"properties":{"water.temp":2}}`,
		"properties.water":               `{"properties":{"water":1}}`,
		"-properties.water.temp,-assets": `{"properties":{"water":1}}`,
		"assets.B01.tif.href":            `{"assets":{"B01.tif":{"href":"h"}}}`,
	} {
		rules, err := parseFields(strings.Split(paths, ","))
		if got := string(rules.appendRecord(nil, gjson.Parse(record))); err != nil || got != want {
			t.Errorf("%s gives %s, and %v", paths, got, err)
		}
	}
}
