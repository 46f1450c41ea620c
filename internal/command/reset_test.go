package command

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/schema"
	"tidewater/internal/testing/clustertest"
)

func TestAResetThatWouldDrawTheDeadIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	url := c.Nodes[1].URL
	kill := func(i int) {
		c.Kill(i)
		clustertest.Eventually(t, "the link is down", func() bool {
			m := gjson.Get(clustertest.TextAt(url+"/network"), "members").Array()[i]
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

func TestAResetThatWouldDrawTheSilentIsRefusedIfItsNodeWorks(t *testing.T) {
	r := rostertest.New(7, 1).Roster
	for _, works := range []bool{true, false} {
		network := schema.Network{Archive: "a0001"}
		for i, m := range r.Members {
			network.Members = append(network.Members, schema.Member{Archive: m.Archive, Link: "up", Fresh: i < 4 && (i > 0 || works), AgeMS: new(int64)})
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(network) }))
		if err := checkReset(t.Context(), client.Client{URL: node.URL}, r, "a0000"); (err != nil) != works {
			t.Errorf("works %v: %v", works, err)
		}
		node.Close()
	}
}
