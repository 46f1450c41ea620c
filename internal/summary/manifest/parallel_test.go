package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

func TestAFoldOnManyCoresWritesWhatOneDoes(t *testing.T) {
	defer func(usual int) { cpu.Cores = usual }(cpu.Cores)
	cpu.Cores = 5
	defer func(usual int64) { workerBytes = usual }(workerBytes)
	var runs []entry.Run
	for run := range 3 {
		var b entry.Builder
		for i := range 2000 {
			b.Add(&record.Record{ID: fmt.Sprint(run, "-", i), Sort: record.Time(i) << 30, Text: fmt.Sprintf("word%d tide%d", i*(run+1), i%7)})
		}
		runs = append(runs, b.Run())
	}
	written := func() (all []byte) {
		in := inputs{files: &files{FS: vfs.NewMem()}}
		in.staging = &staging{files: in.files}
		var below *tier.Tier
		for file := range uint64(2) {
			own := &ownTier{file: file}
			run, err := in.write(runName(file), runs[file:file+2]...)
			if err == nil {
				err = in.files.writeTier(own, run, below, tier.Options{Salt: file})
			}
			if err != nil {
				t.Fatal(err)
			}
			layers, _ := vfs.ReadFile(in.files, tierName(file))
			all, below = append(append(all, run...), layers...), own.Tier
		}
		if names, _ := in.files.List("."); len(names) != 4 {
			t.Errorf("it left %v", names)
		}
		return all
	}
	want := written()
	if workerBytes = 1; widthFor(weightOf(runs...)) != 5 || !bytes.Equal(written(), want) {
		t.Error("five workers did not write the same files")
	}
}

func TestWorkersGetTheirOwnLayersInAnyOrder(t *testing.T) {
	var come byte
	a := &arrivals{next: func() ([]byte, error) {
		if come++; come > 4 {
			return nil, summary.ErrCannotMake
		}
		return []byte{come - 1}, nil
	}}
	for _, slice := range []int{2, 0, 3, 1} {
		if sent, err := a.take(slice); err != nil || !bytes.Equal(sent, []byte{byte(slice)}) {
			t.Error(slice, sent, err)
		}
	}
	for _, slice := range []int{6, 4} {
		if _, err := a.take(slice); !errors.Is(err, summary.ErrCannotMake) || come != 5 {
			t.Errorf("slice %d gave %v, after %d calls", slice, err, come)
		}
	}
}

func TestAFoldTakesOneCoreOfABusyNode(t *testing.T) {
	defer func() { newShare = cpu.NewShare }()
	for cores, want := range map[time.Duration]time.Duration{1: 7 * time.Second, 4: entry.Slices * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			newShare = func() *cpu.Share { return &cpu.Share{Used: func() time.Duration { return cores * time.Since(began) }} }
			err := bySlice(6, func(int, int) (int, error) { time.Sleep(time.Second); return 0, nil }, func(int, int) error { return nil })
			if time.Since(began) != want || err != nil {
				t.Errorf("with %d cores in use it took %v: %v", cores, time.Since(began), err)
			}
		})
	}
}
