package main

import (
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/cluster/clustertest"
)

func TestAResetThatWouldDrawTheDeadIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	url := c.Nodes[1].URL
	kill := func(i int) {
		c.Kill(i)
		clustertest.Eventually(t, "the link is down", func() bool {
			m := gjson.Get(textAt(url+"/network"), "members").Array()[i]
			return m.Get("link").String() == "down" && !m.Get("unreachable").Bool()
		})
	}
	reset := []string{"steward", "reset-witnesses", "--dir", c.Dir, "a0000", "--url", url}
	kill(3)
	clustertest.MustRun(t, reset...)
	newLedger(t, c.Nodes[0]).write("r", 1)
	kill(2)
	wantFailure(t, exitFailure, "are down: a0002, a0003", reset...)
}
