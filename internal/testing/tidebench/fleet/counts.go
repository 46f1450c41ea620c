package fleet

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/testing/tidebench/gauge"
)

// counts is what one run on a machine leaves for the next, so that a step's table is whole though its commands were replaced.
type counts struct {
	Facts   facts
	CPU     float64
	History [][]moment // of a driver: by machine, since the last step began
}

const countsFile = "counts"

func (m *machine) files() vfs.FS { return vfs.OS(filepath.Join(m.Dir, "bench")) }

func (m *machine) saveCounts() error {
	since := time.Now()
	if last := m.marks.last(); strings.HasSuffix(last.Name, begins) {
		since = last.At
	}
	m.mu.Lock()
	c := counts{Facts: m.own.facts, CPU: m.own.Gauge[gauge.Own]}
	for _, s := range m.seen {
		before, _ := slices.BinarySearchFunc(s.history, since, func(m moment, at time.Time) int { return m.At.Compare(at) })
		c.History = append(c.History, s.history[max(before-1, 0):])
	}
	m.mu.Unlock()
	return vfs.WriteFile(m.files(), countsFile, encode(c))
}

func (m *machine) restoreCounts() error {
	var c counts
	data, err := vfs.ReadFile(m.files(), countsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, decode(data, &c)); err != nil {
		return err
	}
	m.own.facts, m.earlierCPU = c.Facts, c.CPU
	for i := range min(len(c.History), len(m.seen)) {
		m.seen[i].history = c.History[i]
	}
	return nil
}
