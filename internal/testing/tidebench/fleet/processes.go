package fleet

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/testbed"
)

// upLimit is how long the run waits for processes that are not ready.
const upLimit = 3 * time.Minute

// processes are those of the cluster that belong on this machine.
type processes struct {
	cluster *testbed.Cluster
	nodes   []cluster.Node
	dirs    []string           // of the mirrors and shelves too
	head    int                // the archive here with most shelves, or -1
	cpu     map[string]float64 // seconds, by the id of each that has run; only read uses it

	memberHosts int // the machines that have any node
}

func (m *machine) findProcesses() error {
	if m.processes.Load() != nil {
		return nil
	}
	c, err := cluster.Load(m.Dir)
	if err != nil {
		return err
	}
	p := &processes{cpu: map[string]float64{}}
	if p.cluster, err = testbed.Open(m.Dir); err != nil {
		return err
	}
	p.cluster.ShelfCopies = m.Alliance.ShelfCopies
	p.nodes, _ = c.On(m.Host) // a machine may have none
	for _, n := range slices.Concat(p.nodes, c.Mirrors(m.Host), c.Shelves(m.Host)) {
		p.dirs = append(p.dirs, filepath.Join(m.Dir, n.Dir))
	}
	p.head, p.memberHosts = largestHead(p.cluster, m.Host), countHosts(p.cluster.Nodes)
	m.processes.Store(p)
	return nil
}

func countHosts(nodes []testbed.Node) int {
	hosts := map[string]bool{}
	for _, n := range nodes {
		hosts[n.Host()] = true
	}
	return len(hosts)
}

func (m *machine) cluster() *testbed.Cluster { return m.processes.Load().cluster }

func (m *machine) tidewater(ctx context.Context, args ...string) error {
	if output, err := exec.CommandContext(ctx, m.Program, args...).CombinedOutput(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func (m *machine) up(ctx context.Context, step string) error {
	if err := m.simple(ctx, step, upLimit, func(ctx context.Context, _ func(bool)) error { return m.start(ctx, 2*m.Patience) }, nil); err != nil {
		return err
	}
	m.revive(ctx) // for a machine that rejoins
	return nil
}

func (m *machine) start(ctx context.Context, wait time.Duration) error {
	if len(m.processes.Load().dirs) == 0 {
		return nil
	}
	up := func() error {
		return m.tidewater(ctx, "cluster", "up", "--dir", m.Dir, "--host", m.Host, "--wait", wait.String())
	}
	err := up()
	emptied, _ := filepath.Glob(filepath.Join(m.Dir, "*", emptiedFile))
	if err != nil && len(emptied) > 0 { // those nodes have now reported what they lack, which is all that accept-loss gives up
		m.note(m.down(ctx))
		for _, file := range emptied {
			m.note(m.tidewater(ctx, "accept-loss", "--dir", filepath.Dir(file)))
		}
		err = up()
	}
	for i := 0; i < len(emptied) && err == nil; i++ {
		err = os.Remove(emptied[i])
	}
	return err
}

// emptiedFile marks the folder of a node that is to begin again with no records.
const emptiedFile = "emptied"

func (m *machine) down(ctx context.Context) error {
	return m.tidewater(ctx, "cluster", "down", "--dir", m.Dir)
}

// revive starts the processes that have stopped, and reports that as a trouble.
func (m *machine) revive(ctx context.Context) {
	for _, dir := range m.processes.Load().dirs {
		if pid, _ := config.Running(dir); pid == 0 && ctx.Err() == nil {
			m.note(fmt.Errorf("%s was not running, and is started again", filepath.Base(dir)))
			_ = m.start(ctx, m.Patience/5) // a shelf that has lost its files is not ready until they are built again
			return
		}
	}
}

// watch keeps the gauges of this machine's report, and its status, up to date.
func (m *machine) watch(ctx context.Context) {
	for clock.Sleep(ctx, m.beat()) {
		m.read()
		if err := m.publish(); ctx.Err() == nil {
			m.note(err)
		}
	}
}

func (m *machine) read() {
	reading := gauge.Read()
	own, _ := testbed.ReadUsage("self")
	reading[gauge.Own] = m.earlierCPU + own.CPUSeconds
	if p := m.processes.Load(); p != nil {
		for _, dir := range p.dirs {
			pid, _ := config.Running(dir)
			if usage, ok := testbed.ReadUsage(strconv.Itoa(pid)); ok {
				p.cpu[strconv.Itoa(pid)] = usage.CPUSeconds
			}
		}
		for _, seconds := range p.cpu {
			reading[gauge.Served] += seconds
		}
		m.readHead(p)
	}
	pairs := m.pairs.heard()
	m.update(func(own *report) { own.Moment, own.Gauge, own.Pairs = time.Now(), reading, pairs })
}

// diskUse is the bytes of a machine's files, by kind.
type diskUse struct{ Segments, Tiers, Kept, Other int64 }

func (d diskUse) all() int64 { return d.Segments + d.Tiers + d.Kept + d.Other }

func (d *diskUse) add(name string, size int64) {
	switch filepath.Ext(name) {
	case ".seg":
		d.Segments += size
	case ".tier":
		d.Tiers += size
	case ".layers":
		d.Kept += size
	default:
		d.Other += size
	}
}

// diskUseOf counts the files of some processes, on any disk, but for those that a merge removes meanwhile.
func diskUseOf(dirs ...string) (d diskUse) {
	for _, dir := range dirs {
		_ = filepath.WalkDir(dir+"/", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil {
					d.add(path, info.Size())
				}
			}
			return nil
		})
	}
	return d
}
