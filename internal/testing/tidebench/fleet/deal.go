package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/sorted"
)

// A layout is a new cluster's folder, and what each machine was dealt.
type layout struct {
	Files map[string][]byte // by path; of the copies of the roster, only the steward's
	Disks map[string]int    // by the folder of each process
	Loads map[string]hosts.Load
}

// deal measures every machine. The chair then lays the alliance out on those that are there, and each keeps its own folders.
func (m *machine) deal(ctx context.Context) error {
	began, err := m.begin(ctx, "deal", nil)
	if err != nil {
		return err
	}
	at := meeting{deadline: began.At.Add(m.Measure + 2*m.Patience), decide: func(ended *mark, all []seen) error { return m.layOut(began, ended, all) }}
	ended, err := m.end(ctx, "deal", at, func(context.Context, func(bool)) error {
		if m.isDriver() {
			return nil
		}
		disks, err := m.measureDisks()
		if err != nil {
			return err
		}
		speed, err := measureSpeed(m.Alliance.Corpus.Name, m.Measure)
		m.update(func(own *report) { own.Speed, own.Disks = speed, disks })
		return err
	})
	if err != nil {
		return err
	}
	return m.unpack(ctx, ended.Layout)
}

// spareBytes of each disk are not dealt. They are for logs, and for the writes of trials.
const spareBytes = 400e6

func (m *machine) dirs() []string { return append([]string{m.Dir}, m.SpareDirs...) }

// measureDisks returns the bytes that may be dealt in each folder. Those on one file system share its room.
func (m *machine) measureDisks() (disks []int64, _ error) {
	taken, most := map[any]int64{}, m.Hosts[m.self].Disks
	for i, dir := range m.dirs() {
		var stat syscall.Stat_t
		if err := errors.Join(os.MkdirAll(dir, 0o750), syscall.Stat(dir, &stat)); err != nil {
			return nil, err
		}
		room := max(vfs.OS(dir).Room()-spareBytes-taken[stat.Dev], 0)
		if i < len(most) {
			room = min(room, most[i])
		}
		disks, taken[stat.Dev] = append(disks, room), taken[stat.Dev]+room
	}
	return disks, nil
}

// measureSpeed returns how many records all cores make into small segments in a second. They are the same on every machine.
func measureSpeed(name string, duration time.Duration) (float64, error) {
	records := max(int(20_000*duration.Seconds()), 1000) // as many as time allows, since larger segments cost less a record
	c, err := corpus.New(corpus.Spec{Name: name, Seed: 1, Archives: 1, Records: int64(records)})
	if err != nil {
		return 0, err
	}
	piece := make([]uint32, records)
	for i := range piece {
		piece[i] = uint32(i)
	}
	var builders errgroup.Group
	var speed atomic.Int64
	began := time.Now()
	for range runtime.GOMAXPROCS(0) {
		builders.Go(func() (err error) {
			built := 0
			for ; err == nil && (built == 0 || time.Since(began) < duration); built += records {
				err = sorted.Share{Corpus: c}.WritePiece(io.Discard, piece)
			}
			speed.Add(int64(float64(built) / time.Since(began).Seconds()))
			return err
		})
	}
	err = builders.Wait()
	return float64(speed.Load()), err
}

func (m *machine) layOut(began, ended *mark, all []seen) error {
	var servers []hosts.Host
	var speeds []float64
	for i, h := range m.Hosts {
		if s := all[i]; s.At == ended.Name && s.Speed > 0 && !slices.Contains(ended.Lost, h.Name) {
			h.Speed, h.Disks = s.Speed, s.Disks
			servers, speeds = append(servers, h), append(speeds, 1e6*float64(h.Cores)/s.Speed)
		}
	}
	deal, err := m.Alliance.Deal(servers)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(m.Dir, "layout-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	disks, err := m.Alliance.Write(dir, deal)
	if err != nil {
		return err
	}
	ended.Layout = &layout{map[string][]byte{}, disks, map[string]hosts.Load{}}
	for _, l := range deal.Loads {
		ended.Layout.Loads[l.Name] = l
	}
	slices.Sort(speeds)
	ended.Text = fmt.Sprintf("deal: %.0f s. A core built a record in %.1f µs on the fastest machine, %.1f on the median and %.1f on the slowest\n%v",
		time.Since(began.At).Seconds(), speeds[0], speeds[len(speeds)/2], speeds[len(speeds)-1], deal)
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && (entry.Name() != config.RosterFile || name == config.RosterFile) {
			ended.Layout.Files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	})
}

// moveTo makes a new folder a link to one of its name on another disk.
func moveTo(disk, dir string) error {
	target, err := filepath.Abs(filepath.Join(disk, filepath.Base(dir)))
	if err = errors.Join(err, os.MkdirAll(target, 0o700)); err != nil {
		return err
	}
	if err := os.Symlink(target, dir); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// unpack writes this machine's folders, unless it has them.
func (m *machine) unpack(ctx context.Context, l *layout) error {
	done := filepath.Join(m.Dir, "bench", "unpacked")
	if _, err := os.Stat(done); err == nil {
		return nil
	}
	write := func(name string, data []byte) error {
		dir := filepath.Join(m.Dir, filepath.Dir(name))
		return errors.Join(os.MkdirAll(dir, 0o700), vfs.WriteFile(vfs.OS(dir), filepath.Base(name), data))
	}
	if err := write(cluster.ListFile, l.Files[cluster.ListFile]); err != nil {
		return err
	}
	if err := m.findProcesses(); err != nil {
		return err
	}
	p := m.processes.Load()
	for _, dir := range p.dirs {
		if disk := l.Disks[filepath.Base(dir)]; disk > 0 && disk < len(m.dirs()) {
			if err := moveTo(m.dirs()[disk], dir); err != nil {
				return err
			}
		}
	}
	for name, data := range l.Files {
		if folder := path.Dir(name); folder == "bench" || slices.Contains(p.dirs, filepath.Join(m.Dir, folder)) {
			if err := write(name, data); err != nil {
				return err
			}
		}
	}
	for _, node := range p.nodes {
		if err := write(filepath.Join(node.Dir, config.RosterFile), l.Files[config.RosterFile]); err != nil {
			return err
		}
		// A machine that replaces one lost in the load has its archives begin again, but for those that a mirror refills.
		if m.marks.named("load begins") != nil && m.marks.named("load ends") == nil && node.MirrorDir == "" {
			m.note(m.tidewater(ctx, "accept-loss", "--dir", filepath.Join(m.Dir, node.Dir)))
		}
	}
	return os.WriteFile(done, nil, 0o600)
}
