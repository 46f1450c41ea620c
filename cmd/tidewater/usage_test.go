package main

import (
	"strings"
	"testing"

	"tidewater/internal/testing/cluster/clustertest"
)

func TestAWrongValueOfAFlagIsWrongUsage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	for line, cause := range map[string]string{
		"search --limit 0": "--limit", "search --since x": "--since", "search --sort x": "sortby", "search --within": "--within",
		"search --where mag>": "--where", "count --bbox 1,2": "bbox", "count --top -1": "--top", "explain a0000 --bbox 1,2": "bbox",
		"export --format x": "--format", "export --sort x": "sortby", "search --near 1,2 --radius x": "--radius", "search --places p.json": "--places needs",
	} {
		wantFailure(t, exitUsage, cause, append(strings.Fields(line), "--url", c.Nodes[0].URL)...)
	}
}
