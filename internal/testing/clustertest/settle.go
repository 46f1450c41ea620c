package clustertest

import (
	"encoding/json"
	"net/http"
	"time"
)

// Settle waits until every node holds manifests that cover all writes so far.
// It searches a moment at which no test has records, and reads the coverage.
func (c *Cluster) Settle() {
	c.t.Helper()
	written := time.Now()
	for _, n := range c.Nodes {
		Eventually(c.t, "the manifests reach "+n.Archive, func() bool {
			resp, err := http.Get(n.URL + "/search?datetime=0002-02-02T02:02:02Z")
			if err != nil {
				return false
			}
			defer resp.Body.Close()
			var reply struct {
				Coverage struct {
					Eligible int
					AsOf     time.Time `json:"as_of"`
				}
			}
			return json.NewDecoder(resp.Body).Decode(&reply) == nil && reply.Coverage.Eligible == 0 && reply.Coverage.AsOf.After(written)
		})
	}
}
