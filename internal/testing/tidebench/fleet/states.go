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
	"regexp"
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
	names := m.namesOf(archives)
	lines := make([]string, min(len(archives), listed))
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

func (m *machine) namesOf(archives []int) (names []string) {
	for _, archive := range archives {
		names = append(names, m.cluster().Nodes[archive].Archive)
	}
	return names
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
	metrics, err := readNode(r.Context(), node, "/metrics")
	if err != nil {
		return nil, err
	}
	metric := func(name string) float64 {
		_, rest, _ := bytes.Cut(metrics, []byte("\ntidewater_"+name+" "))
		value, _, _ := bytes.Cut(rest, []byte("\n"))
		number, _ := strconv.ParseFloat(string(value), 64) // zero if there is none
		return number
	}
	state := "it has folded"
	if metric("ready") == 0 {
		state = "it is not ready"
	} else if metric("matches_any_word") != 0 {
		state = "its fold has not ended"
	}
	parts := []string{state, fmt.Sprintf("it has %.0f MB of tiers, and has sent %.0f MB of layers", float64(diskUseOf(dir).Tiers)/1e6, metric(`link_sent_bytes_total{purpose="layer"}`)/1e6)}
	if s, err := readShelves(r.Context(), node); err == nil && s != nil {
		parts = append(parts, fmt.Sprintf("%d records on %d shelves, with %d down, and %d segments offered, %d unavailable, %d unsketched",
			s.ShelvedRecords, len(s.Shelves), s.Down, s.Offered, s.Unavailable, s.Unsketched))
		parts = slices.Concat(parts, s.Work[:min(len(s.Work), 2)], s.Problems[:min(len(s.Problems), 2)])
	}
	if last := lastWarning(filepath.Join(dir, config.LogFile)); last != nil {
		parts = append(parts, fmt.Sprintf("it last logged %.300s", last))
	}
	return []byte(strings.Join(parts, "; ")), nil
}

// readShelves returns nil for a node that has none.
func readShelves(ctx context.Context, node testbed.Node) (*schema.Shelves, error) {
	var network struct{ Shelves *schema.Shelves }
	reply, err := readNode(ctx, node, "/network")
	if err == nil {
		err = json.Unmarshal(reply, &network)
	}
	return network.Shelves, err
}

func readNode(ctx context.Context, node testbed.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: stateLimit}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

var (
	warning = regexp.MustCompile(`level=(WARN|ERROR)`)
	// aside matches the warnings of every start, and those about other members.
	aside = regexp.MustCompile(`msg="(recovering: waiting for \d+ members to confirm|refused a search|members went silent)`)
)

// lastWarning returns the last warning or error near the end of a log.
func lastWarning(path string) (last []byte) {
	const tail = 1 << 20
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-tail, io.SeekEnd) // a shorter file is read whole
	text, _ := io.ReadAll(file)
	for line := range bytes.Lines(text) {
		if warning.Match(line) && !aside.Match(line) {
			last = bytes.TrimSpace(line)
		}
	}
	return last
}
