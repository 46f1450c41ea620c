package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

func TestABulkThatIsIndexedInRunsIsAllOrNothingAndLeavesOneSegment(t *testing.T) {
	r, small := rand.New(rand.NewPCG(1, 0)), smallLimits
	small.run = 70
	ops := append(upserts(r, "r", 120), upserts(r, "r", 5)...)
	whole, _ := model{}.after(ops)
	for failAt := 1; ; failAt++ {
		disk, steps := vfs.NewMem(), 0
		s, err := open(Config{FS: disk, Archive: "a"}, small)
		must(t, err)
		disk.SetHook(func(vfs.Op, string) error {
			if steps++; steps != failAt {
				return nil
			}
			wantState(t, mustOpen(t, disk.Crash(r.Uint64())), model{}, whole)
			return syscall.EIO
		})
		_, err = s.Apply(slices.Clone(ops))
		if disk.SetHook(nil); errors.Is(err, syscall.EIO) {
			wantState(t, s, model{})
			continue
		}
		must(t, err)
		if wantState(t, s, whole); steps < failAt {
			segments := slices.DeleteFunc(disk.Names(), func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
			if len(segments) != 1 || s.folder.lastFile.Load() <= leastRuns {
				t.Errorf("of %d files, it left %s", s.folder.lastFile.Load(), segments)
			}
			return
		}
	}
}

func TestWordsThatNeverRepeatMakeShorterRuns(t *testing.T) {
	runs := func(vocabulary int) (int, bool) {
		records := make([]*record.Record, 5000)
		for i := range records {
			text := ""
			for j := range 100 {
				text += fmt.Sprintf("w%d ", (100*i+j)%vocabulary)
			}
			var err error
			records[i], err = record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","properties":{"datetime":"2020-01-01T00:00:00Z","title":%q}}`, i, text))
			must(t, err)
		}
		const words = 1_000_000
		n := len(splitByWords(records, words))
		fits := fitsAtOnce(n, words, jsonBytes(records))
		if sampleFitsAtOnce(records, words) != fits {
			t.Errorf("with %d words, a sample does not find that all fit: %v", vocabulary, fits)
		}
		return n, fits
	}
	usual, atOnce := runs(1000)
	if distinct, alsoAtOnce := runs(1 << 30); !atOnce || alsoAtOnce || distinct < 4*usual {
		t.Errorf("words that repeat make %d runs, and as many that do not %d", usual, distinct)
	}
}
