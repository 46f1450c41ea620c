package fleet

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/testing/tidebench/hosts"
)

var machines = flag.Int("machines", 20, "in the test of the roll call; 600 take about a minute")

// The first chair is lost while the others wait for it, and a server with it.
func TestAllGetTheSameMarksThoughTheChairIsLost(t *testing.T) {
	const drivers, lostServer = 6, 9
	var all []hosts.Host
	var listeners []net.Listener
	port := 0
	for i := range *machines {
		all = append(all, hosts.Host{Name: fmt.Sprintf("127.79.%d.%d", i/250, 1+i%250), Driver: i < drivers})
		l, err := net.Listen("tcp", fmt.Sprint(all[i].Name, ":", port))
		if err != nil {
			t.Fatal(err)
		}
		listeners, port = append(listeners, l), l.Addr().(*net.TCPAddr).Port
	}
	large := make([]byte, 1<<20)
	_, _ = rand.Read(large)
	var running sync.WaitGroup
	var fromDrivers atomic.Int64
	got, began := make([][]string, len(all)), time.Now()
	for i := range all {
		running.Go(func() {
			ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
			defer stop()
			dir, mux := vfs.OS(t.TempDir()), http.NewServeMux()
			kept, _ := openMarks(dir)
			r := newRoll(newCaller(port, "kelp"), all, i, time.Duration(5+len(all)/24)*time.Second, kept)
			r.serve(ctx, mux, func(name string) ([]byte, error) {
				if i < drivers && name == markFile(0) {
					fromDrivers.Add(1)
				}
				return vfs.ReadFile(dir, name)
			})
			server := &http.Server{Handler: mux}
			defer server.Close()
			go func() { _ = server.Serve(listeners[i]) }()
			for _, name := range []string{"first", "second", "third"} {
				if name == "third" && (i == 0 || i == lostServer) {
					r.leave(ctx)
					return
				}
				r.update(func(own *report) { own.At = name })
				m, err := r.await(ctx, meeting{name: name, deadline: began.Add(time.Hour), decide: func(m *mark, _ []seen) error {
					if name == "first" {
						m.Layout = &layout{Files: map[string][]byte{"large": large}}
					}
					return nil
				}})
				if err != nil {
					t.Error(i, err)
					return
				}
				if got[i] = append(got[i], fmt.Sprint(m.Name, " by ", m.By, " without ", m.Lost)); i == len(all)-1 {
					t.Log(name, "after", time.Since(began))
				}
			}
			r.leave(ctx)
			if again, err := openMarks(dir); err != nil || again.count() != 3 {
				t.Error(i, "has not kept its marks:", err)
			}
		})
	}
	running.Wait()
	t.Log("the drivers sent the large mark", fromDrivers.Load(), "times")
	want := []string{"first by 0 without []", "second by 0 without []", "third by 1 without [127.79.0.1 127.79.0.10]"}
	for i := range all {
		if !slices.Equal(got[i], want) && i != 0 && i != lostServer {
			t.Fatalf("machine %d got %q", i, got[i])
		}
	}
}
