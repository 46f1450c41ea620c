package fleet

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/load"
	"tidewater/internal/testing/tidebench/testbed"
)

// A head is what a machine has seen of its node with most shelves.
type head struct {
	Archive, Shelves int
	Adopted, Folded  time.Time // when it had all its pieces, and all its tiers
	MiB, PeakMiB     float64   // that no file backs
	CPUSeconds       float64
	Bytes, PeakBytes int64 // of its folder, in the load
}

// largestHead returns a host's archive with most shelves, or -1.
func largestHead(c *testbed.Cluster, host string) int {
	largest, most := -1, 0
	for archive, n := range c.Nodes {
		if len(n.Shelves) > most && n.Host() == host {
			largest, most = archive, len(n.Shelves)
		}
	}
	return largest
}

func (m *machine) readHead(p *processes) {
	if p.head < 0 {
		return
	}
	node := p.cluster.Nodes[p.head]
	pid, _ := config.Running(filepath.Join(m.Dir, node.Dir))
	usage, _ := testbed.ReadUsage(strconv.Itoa(pid)) // zero if it has stopped
	m.update(func(own *report) {
		h := &own.Head
		h.Archive, h.Shelves, h.MiB, h.PeakMiB, h.CPUSeconds = p.head, len(node.Shelves), usage.AnonMiB, max(h.PeakMiB, usage.AnonMiB), usage.CPUSeconds
	})
}

func (m *machine) noteHead(s load.State) {
	if s.Archive != m.processes.Load().head {
		return
	}
	bytes := diskUseOf(filepath.Join(m.Dir, m.cluster().Nodes[s.Archive].Dir)).all()
	m.update(func(own *report) {
		h := &own.Head
		if h.Bytes, h.PeakBytes = bytes, max(h.PeakBytes, bytes); s.Whole && h.Adopted.IsZero() {
			h.Adopted = time.Now()
		}
		if s.Whole && s.Awaits == "" && h.Folded.IsZero() {
			h.Folded = time.Now()
		}
	})
}

// headsTable describes the largest heads.
func (m *machine) headsTable(all []seen) string {
	const most = 3
	heads := slices.DeleteFunc(slices.Clone(all), func(s seen) bool { return s.Head.Shelves == 0 })
	began := m.marks.named("load" + begins)
	if len(heads) == 0 || began == nil {
		return ""
	}
	slices.SortStableFunc(heads, func(a, b seen) int { return cmp.Compare(b.Head.Shelves, a.Head.Shelves) })
	seconds := func(at time.Time) string {
		if at.IsZero() {
			return "-"
		}
		return fmt.Sprintf("%.0f", at.Sub(began.At).Seconds())
	}
	rows := "head\tmachine\tshelves\ts to pieces\tto fold\tCPU s\tMiB\tpeak\tGB\tpeak\t\n"
	for _, s := range heads[:min(len(heads), most)] {
		h := s.Head
		rows += fmt.Sprintf("%s\t%s\t%d\t%s\t%s\t%.0f\t%.0f\t%.0f\t%.2f\t%.2f\t\n", m.cluster().Nodes[h.Archive].Archive, m.Hosts[s.Host].Name, h.Shelves,
			seconds(h.Adopted), seconds(h.Folded), h.CPUSeconds, h.MiB, h.PeakMiB, gb(h.Bytes), gb(h.PeakBytes))
	}
	return align(rows)
}
