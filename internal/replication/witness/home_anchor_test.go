package witness

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

// birthless is a filesystem that keeps no times of birth.
type birthless struct{ vfs.FS }

func (b birthless) Stat(name string) vfs.Stat {
	s := b.FS.Stat(name)
	s.Born = time.Time{}
	return s
}

var filesystems = map[string]func(dir string) vfs.FS{
	"with times of birth": vfs.OS,
	"without":             func(dir string) vfs.FS { return birthless{vfs.OS(dir)} },
}

// copyFiles writes the files of one folder over those of another, in place. A filesystem's clock moves in ticks, so it
// lets one pass before and after.
func copyFiles(t *testing.T, to, from string, keepTimes bool, only ...string) {
	time.Sleep(20 * time.Millisecond)
	defer time.Sleep(20 * time.Millisecond)
	names, err := vfs.OS(from).List(".")
	must(t, err)
	if only != nil {
		names = only
	}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(from, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(to, name), content, 0o600))
		if keepTimes {
			must(t, os.Chtimes(filepath.Join(to, name), time.Time{}, vfs.OS(from).Stat(name).Written))
		}
	}
}

// runIn does to a folder what a start and so many unwitnessed writes do, and reports whether the start took it for a copy.
func runIn(t *testing.T, home vfs.FS, incarnation, writes uint64) (copied bool) {
	origin, err := ReadOrigin(home, true)
	must(t, err)
	m, err := openMark(home, origin.copied)
	must(t, err)
	defer m.file.close()
	must(t, m.reserve(reservation{incarnation: incarnation}))
	if origin.copied {
		return true
	}
	must(t, m.moveAnchor())
	for seq := range writes {
		must(t, m.noteWrite(position{incarnation, 1, seq + 1}))
		must(t, m.secure(position{incarnation, 1, seq + 1}))
	}
	return false
}

func TestACopyShowsHoweverItIsPutBack(t *testing.T) {
	for kind, open := range filesystems {
		for later := range uint64(3) {
			for _, only := range [][]string{nil, {markFile}} { // a tool may skip the files that look the same
				dir, saved := t.TempDir(), t.TempDir()
				home := open(dir)
				m, err := openMark(home, false)
				must(t, err)
				must(t, m.moveAnchor())
				copyFiles(t, saved, dir, true)
				for seq := range later + 1 {
					must(t, m.noteWrite(position{1, 1, seq + 1}))
					must(t, m.secure(position{1, 1, seq + 1}))
				}
				must(t, m.file.close())
				if o, err := ReadOrigin(home, true); err != nil || o.copied {
					t.Errorf("%s, the folder passes for a copy: %v", kind, err)
				}
				if copyFiles(t, dir, saved, true, only...); !runIn(t, home, 2, 0) || !runIn(t, open(saved), 2, 0) {
					t.Errorf("%s, a copy that lacks %d writes passes for the original (files: %v)", kind, later+1, only)
				}
			}
		}
	}
}

func TestACopyFromAnEarlierReleaseShows(t *testing.T) {
	for kind, open := range filesystems {
		dir := t.TempDir()
		m, err := openMark(open(dir), false)
		must(t, err)
		must(t, m.reserve(reservation{incarnation: 1, passed: 1}))
		must(t, m.file.close())
		for _, keepTimes := range []bool{false, true} {
			fresh, upgraded := t.TempDir(), t.TempDir()
			runIn(t, open(upgraded), 2, 1)
			for _, to := range []string{fresh, upgraded} {
				if copyFiles(t, to, dir, keepTimes); !runIn(t, open(to), 3, 0) || !runIn(t, open(to), 4, 0) {
					t.Errorf("%s, a copy passes at its first start or its second. It kept its times: %v", kind, keepTimes)
				}
			}
		}
	}
}

func TestOnlyTheRequestThatAcceptLossMadeCounts(t *testing.T) {
	for kind, open := range filesystems {
		dir, saved := t.TempDir(), t.TempDir()
		counts := func(dir string) bool {
			a, err := readAcceptance(open(dir))
			must(t, err)
			return a.waives(0)
		}
		must(t, AcceptLoss(open(dir), false, 0))
		if copyFiles(t, saved, dir, true); !counts(dir) || counts(saved) {
			t.Errorf("%s, the request counts: %v, and its copy: %v", kind, counts(dir), counts(saved))
		}
		must(t, clearAcceptance(open(dir)))
		if copyFiles(t, dir, saved, true); counts(dir) {
			t.Errorf("%s, a request counts again once it is put back", kind)
		}
	}
}

func TestALossOfPowerAtAnyStepLeavesTheFolderAnOriginal(t *testing.T) {
	home, steps := vfs.NewMem(), 0
	home.SetHook(func(op vfs.Op, name string) error {
		steps++
		for seed := range uint64(8) {
			if o, err := ReadOrigin(home.Crash(seed), true); err != nil || o.copied {
				t.Errorf("a loss of power before step %d, %s of %s, leaves a copy: %v", steps, op, name, err)
			}
		}
		return nil
	})
	runIn(t, home, 1, 3)
	runIn(t, home, 2, 2)
}
