package command

import (
	"net/http"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestOnlyAnAdmittedMirrorSaysWhatTheAllianceLacks(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	await := func(want int, paths ...string) {
		for _, path := range paths {
			clustertest.Eventually(t, path+" is "+http.StatusText(want), func() bool {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Nodes[0].MirrorURL+path, nil)
				check(t, err)
				reply, err := http.DefaultClient.Do(request)
				check(t, err)
				defer reply.Body.Close()
				return reply.StatusCode == want
			})
		}
	}
	await(http.StatusNotFound, "/collections/crew", "/collections/crew/items", "/collections/crew/items/r", "/collections/all/items/r")
	clustertest.MustRun(t, "steward", "remove-mirror", "a0000", "--dir", c.Dir, "--url", c.Nodes[1].URL)
	await(http.StatusServiceUnavailable, "/collections", "/collections/all", "/queryables", "/network")
}
