package main

import (
	"fmt"
	"testing"

	"tidewater/internal/node/client"
	"tidewater/internal/testing/cluster/clustertest"
)

func TestACleanStopAfterALoadLeavesAManifestThatRulesOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	c.Settle()
	var lines []byte
	for i := range 10_000 {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"w%[1]d"}}`+"\n", i)
	}
	_, err := client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}.Bulk(t.Context(), "a0000", lines)
	check(t, err)
	c.Stop(0)
	clustertest.MustRun(t, "search", "--url", c.Nodes[1].URL, "w9999x")
	if clustertest.Run(t, "search", "--url", c.Nodes[1].URL, "w9999").Code == 0 {
		t.Error("the stopped node is ruled out for a word that it holds")
	}
}
