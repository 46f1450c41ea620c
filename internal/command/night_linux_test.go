package command

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestAProgramRestartsWhileTwoOfFiveAreOff(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 5)
	restarted, other := newLedger(t, c.Nodes[0]), newLedger(t, c.Nodes[1])
	restarted.write("before", 1)
	for _, off := range []int{3, 4} {
		c.Stop(off)
		time.Sleep(80 * time.Second)
	}
	c.Stop(0)
	c.Launch(0)
	restarted.write("after", 1)
	other.write("after", 1)
	restarted.verify("a restart")
}

func TestServersGoOnWhileOfficesAreOff(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 7, PartTime: 4})
	c.Up()
	for i := 3; i < 7; i++ {
		c.Stop(i)
	}
	newLedger(t, c.Nodes[0]).write("at night", 1)
	url := c.Nodes[0].URL
	clustertest.AwaitStatus(t, url, "off (part-time)")
	wantFailure(t, exitFailure, "that would stop searches", "steward", "part-time", "a0002", "--dir", c.Dir, "--url", url)
	wantFailure(t, exitFailure, "a0003 is part-time already", "steward", "part-time", "a0003", "--dir", c.Dir, "--url", url)

	c.Launch(3)
	newLedger(t, c.Nodes[3]).write("in the morning", 1)
	clustertest.MustRun(t, "steward", "full-time", "a0003", "--dir", c.Dir, "--url", url)
	if list := clustertest.MustRun(t, "steward", "list", "--dir", c.Dir); strings.Count(list, "part-time") != 3 {
		t.Errorf("the roster is:\n%s", list)
	}
}
