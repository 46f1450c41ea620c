package memorytest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// limitMiB is the least under which the manual promises a write of 64 MiB.
const limitMiB = 640

// startLimited runs a lone node under that limit. Only root can make a cgroup, so it kills the node itself, once its anonymous memory is higher.
func startLimited(t *testing.T) (_ cluster.Node, ended <-chan struct{}) {
	c := clustertest.New(t, cluster.Spec{Nodes: 1})
	var log bytes.Buffer
	serve := exec.Command(clustertest.Binary(t), "serve", "--dir", c.Folder(0))
	serve.Env, serve.Stderr = append(serve.Environ(), "GOMAXPROCS=3", fmt.Sprint("GOMEMLIMIT=", limitMiB, "MiB")), &log
	if err := serve.Start(); err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = serve.Wait()
	}()
	var peak atomic.Int64
	go func() {
		for ; t.Context().Err() == nil && peak.Load() <= limitMiB; time.Sleep(5 * time.Millisecond) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", serve.Process.Pid))
			_, rest, _ := strings.Cut(string(status), "RssAnon:")
			var kiB int64
			_, _ = fmt.Sscan(rest, &kiB) // one that has ended has none
			peak.Store(max(peak.Load(), kiB>>10))
		}
		_ = serve.Process.Kill()
	}()
	t.Cleanup(func() {
		<-done
		if t.Logf("the node reached %d MiB", peak.Load()); t.Failed() || peak.Load() == 0 || peak.Load() > limitMiB {
			t.Errorf("its log: %.1500s", log.Bytes())
		}
	})
	return c.Nodes[0], done
}

func get(url string) string {
	reply, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return string(body)
}

func TestBulksThatNeverRepeatAndTheirMergeKeepWithinAHardLimit(t *testing.T) {
	for kind, form := range map[string]struct{ before, each, after string }{
		"names":  {``, `,"%016x%015x":1`, ``},
		"tags":   {`,"keywords":["a"`, `,"%016x%016x"`, `]`},
		"values": {`,"codes":["a"`, `,"%016x%016x"`, `]`},
	} {
		t.Run(kind, func(t *testing.T) {
			n, ended := startLimited(t)
			await := func(metric string) {
				for began := time.Now(); !strings.Contains(get(n.URL+"/metrics"), metric+"\n"); {
					select {
					case <-ended:
						t.Fatal("the node has died")
					case <-time.After(100 * time.Millisecond):
					}
					if time.Since(began) > 3*time.Minute {
						t.Fatal("never got", metric)
					}
				}
			}
			await("tidewater_ready 1")
			dice, owner := rand.New(rand.NewPCG(1, 1)), client.Client{URL: n.URL, Token: n.Token}
			for bulk, size := range []int{63 << 20, 32 << 20} {
				var lines []byte
				for i := 0; len(lines) < size; i++ {
					lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d-%d","geometry":{"type":"Point","coordinates":[%d,37]},`+
						`"properties":{"datetime":"2023-04-02T09:30:00Z"%s`, bulk, i, dice.IntN(170), form.before)
					for range 100 {
						lines = fmt.Appendf(lines, form.each, dice.Uint64(), dice.Uint64()>>4)
					}
					lines = append(lines, form.after+"}}\n"...)
				}
				if _, err := owner.Bulk(t.Context(), n.Archive, lines); err != nil {
					t.Fatal(err)
				}
			}
			await("tidewater_segments 1")
		})
	}
}
