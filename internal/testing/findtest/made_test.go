package findtest

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/testing/clustertest"
)

// Such replies hold all of an archive's records, so each must be released as soon as it has been sent.
func TestADeleteDoesNotWaitForCountsAndSuggestionsThatHaveBeenSent(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	owner := c.Nodes[1]
	clustertest.WriteSites(t, owner, clustertest.Sites("pier", 1, 3, ""))
	time.Sleep(time.Minute)
	for id, path := range map[string]string{"pier0": "/suggest?q=pie&", "pier1": "/aggregate?aggregations=properties.title_frequency&"} {
		if reply := clustertest.TextAt(c.Nodes[0].URL + path + "deadline_ms=8000"); !strings.Contains(reply, "pier") {
			t.Fatal(reply)
		}
		began := time.Now()
		if clustertest.DeleteSite(t, owner, id); time.Since(began) > time.Second {
			t.Errorf("after %s a delete took %v", path, time.Since(began))
		}
	}
}
