package command

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// The node starts from an old folder without its mirror. When that is back, the node closes its data, copies from the mirror and opens again.
func TestANodeHangsUpOnNoClientAsItStartsAndReopens(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, old := newLedger(t, c.Nodes[0]), t.TempDir()
	l.write("early", 1)
	c.Stop(0)
	check(t, os.CopyFS(old, os.DirFS(c.Folder(0))))
	c.Launch(0)
	l.write("late", 1)
	c.Stop(c.MirrorOf(0))
	c.Stop(0)
	check(t, errors.Join(os.RemoveAll(c.Folder(0)), os.CopyFS(c.Folder(0), os.DirFS(old))))
	c.Launch(0)
	url := c.Nodes[0].URL
	clustertest.Eventually(t, "the port is open", func() bool { return clustertest.TextAt(url+"/readyz") != "" })

	var clients sync.WaitGroup
	var done atomic.Bool
	defer clients.Wait()
	defer done.Store(true)
	for i := range 4 {
		clients.Go(func() {
			client := http.Client{Transport: &http.Transport{DisableKeepAlives: i%2 == 0}}
			defer client.CloseIdleConnections()
			search := fmt.Sprintf(`{"deadline_ms":%d}`, clustertest.PatientMS) // a node may hang up on a search that is past its deadline
			for !done.Load() {
				reply, err := client.Post(url+"/search", "application/json", strings.NewReader(search)) // which the client does not send again
				if err != nil {
					t.Error(err)
					return
				}
				_, _ = io.Copy(io.Discard, reply.Body)
				_ = reply.Body.Close()
			}
		})
	}
	clustertest.Eventually(t, "the node has opened", func() bool { return strings.Contains(clustertest.TextAt(url+"/network"), "members") })
	c.Launch(c.MirrorOf(0))
	clustertest.Eventually(t, "it has opened again, with the later write", func() bool {
		return strings.Contains(clustertest.TextAt(url+"/metrics"), "tidewater_records 2\n")
	})
}
