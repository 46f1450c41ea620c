package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestFieldsTakeNoMemoryForEachName(t *testing.T) {
	paths := make([]string, 10_000)
	for i := range paths {
		paths[i] = fmt.Sprint(i, strings.Repeat(".a", maxFieldDepth-1))
	}
	if n := testing.AllocsPerRun(1, func() { _, _ = parseFields(paths) }); n > 100 {
		t.Errorf("%v allocations", n)
	}
}

func TestFieldsTellNamesThatBeginAlike(t *testing.T) {
	const record = `{"a":{"b":1,"c":{"d":2,"e":3}},"a-b":4,"a.b":5,"a/":{"b":6},"ab":{"b":7},"":{"":8}}`
	for paths, want := range map[string]string{
		"a.b":               `{"a":{"b":1}}`,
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
