package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/hosts"
)

// A layout is a new cluster's folder, and what each machine was dealt.
type layout struct {
	Files map[string][]byte // by path; of the copies of the roster, only the steward's
	Disks map[string]int    // by the folder of each process
	Loads map[string]hosts.Load
}

// deal measures every machine. The chair then lays the alliance out on those that are there, and each keeps its own folders.
func (m *machine) deal(ctx context.Context, step string) error {
	if dealt := m.marks.latest("deal", ends); dealt != nil && dealt.Layout != nil && dealt.Name != step+ends {
		return fmt.Errorf("%s: the alliance is dealt already", step)
	}
	if err := m.measure(ctx, step, m.layOut); err != nil {
		return err
	}
	return m.unpack(m.layout())
}

// layout returns what was dealt.
func (m *machine) layout() *layout { return m.marks.latest("deal", ends).Layout }

func (m *machine) layOut(_, ended *mark, all []seen) error {
	found := m.measured(ended, all)
	deal, err := m.Alliance.Deal(found)
	if err != nil {
		ended.Text = m.speeds(ended, found)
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
	for _, h := range m.Hosts {
		if _, dealt := ended.Layout.Loads[h.Name]; !dealt && !h.Driver {
			ended.Spares = append(ended.Spares, h.Name)
		}
	}
	slices.Sort(ended.Spares)
	if ended.Text = m.speeds(ended, found) + deal.String(); ended.Spares != nil {
		ended.Text += fmt.Sprintf("LEFT OUT, and may be given back: %s\n", strings.Join(ended.Spares, " "))
	}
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
func (m *machine) unpack(l *layout) error {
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
		// A machine that replaces one lost before any trial has its archives begin again, but for those that a mirror refills.
		if m.marks.latest("load", begins) != nil && m.trials(begins) == nil && node.MirrorDir == "" {
			m.note(write(filepath.Join(node.Dir, emptiedFile), nil))
		}
	}
	return os.WriteFile(done, nil, 0o600)
}
