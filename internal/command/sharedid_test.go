package command

import (
	"net/http"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAnIDOfSeveralArchivesNamesNoOneRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 2)
	for i, want := range []int{http.StatusOK, http.StatusConflict} {
		o := ownerOf(t, c, i)
		o.expect(0, "1 added", "import", o.file("log", "id,date\n7,2020\n"))
		clustertest.Eventually(t, "an answer", func() bool {
			reply, err := http.Get(o.node.URL + "/collections/all/items/7")
			check(t, err)
			reply.Body.Close()
			if reply.StatusCode != want && reply.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("%d archives have the id: %s", i+1, reply.Status)
			}
			return reply.StatusCode == want
		})
	}
}
