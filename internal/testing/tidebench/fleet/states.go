package fleet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/testbed"
)

// stateLimit is how long a node has to describe itself.
const stateLimit = 5 * time.Second

// states names some archives, and has the machines of the largest say how they stand.
func (m *machine) states(ctx context.Context, archives []int) string {
	nodes := m.cluster().Nodes
	archives = slices.Compact(slices.SortedFunc(slices.Values(archives), func(a, b int) int {
		return cmp.Or(len(nodes[b].Shelves)-len(nodes[a].Shelves), a-b)
	}))
	var names []string
	for _, archive := range archives {
		names = append(names, nodes[archive].Archive)
	}
	lines := make([]string, min(len(archives), 2*listed))
	var asking sync.WaitGroup
	for i := range lines {
		asking.Go(func() {
			host := nodes[archives[i]].Host()
			state, err := m.get(ctx, 2*stateLimit, host, fmt.Sprint("/state/", archives[i]))
			if err != nil {
				state = []byte(err.Error())
			}
			lines[i] = fmt.Sprintf("  %s on %s: %s\n", names[i], host, state)
		})
	}
	asking.Wait()
	return some(names) + "\n" + strings.Join(lines, "")
}

// serveState describes an archive of this machine in one line.
func (m *machine) serveState(r *http.Request, _ []byte) ([]byte, error) {
	archive, err := strconv.Atoi(r.PathValue("archive"))
	p := m.processes.Load()
	if err != nil || p == nil || archive < 0 || archive >= len(p.cluster.Nodes) {
		return nil, fmt.Errorf("there is no archive %q", r.PathValue("archive"))
	}
	node := p.cluster.Nodes[archive]
	dir := filepath.Join(m.Dir, node.Dir)
	parts := []string{fmt.Sprintf("%.0f MB of tiers", float64(diskUseOf(dir).Tiers)/1e6)}
	var network schema.Network
	if err := readNode(r.Context(), node, "/network", &network); err != nil {
		parts = append(parts, err.Error())
	} else if s := network.Shelves; s != nil {
		fold := "it has folded, so keepers lack any missing layers"
		if s.AnyWord {
			fold = "its fold has not ended"
		}
		parts = append(parts, fold, fmt.Sprintf("%d records on %d shelves, with %d down, and %d segments offered, %d unavailable, %d unsketched",
			s.ShelvedRecords, len(s.Shelves), s.Down, s.Offered, s.Unavailable, s.Unsketched))
		parts = slices.Concat(parts, s.Work[:min(len(s.Work), 2)], s.Problems[:min(len(s.Problems), 2)])
	}
	if warning := lastWarning(filepath.Join(dir, config.LogFile)); warning != nil {
		parts = append(parts, fmt.Sprintf("it last logged %.400s", warning))
	}
	return []byte(strings.Join(parts, "; ")), nil
}

func readNode(ctx context.Context, node testbed.Node, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, stateLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := new(http.Transport).RoundTrip(request) // with no proxy
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(into)
}

// lastWarning returns the last warning or error near the end of a log.
func lastWarning(path string) (warning []byte) {
	const tail = 1 << 20
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-tail, io.SeekEnd) // a shorter file is read whole
	text, _ := io.ReadAll(file)
	for line := range bytes.Lines(text) {
		if bytes.Contains(line, []byte("WARN")) || bytes.Contains(line, []byte("ERROR")) {
			warning = bytes.TrimSpace(line)
		}
	}
	return warning
}
