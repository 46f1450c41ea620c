package index

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"tidewater/internal/model/record"
)

func TestColumnsAreTheSameIfTheyAreMadeInRuns(t *testing.T) {
	m := newMaker(1)
	records := make([]*record.Record, 20_000)
	for i := range records {
		records[i] = m.recordWithProperties()
	}
	build := func(spill func([]byte) ([]byte, error)) ([]byte, error) {
		var file bytes.Buffer
		_, err := Write(&Output{Writer: &file, Spill: spill}, records, nil)
		return file.Bytes(), err
	}
	spills := 0
	spill := func(data []byte) ([]byte, error) { spills++; return slices.Clone(data), nil }
	whole := must(build(spill))
	merge := func() []byte {
		var file bytes.Buffer
		must(Merge(&Output{Writer: &file, Spill: spill}, []Part{{Source: must(openBytes(whole))}}, nil, func() bool { return false }))
		return file.Bytes()
	}
	merged := merge()
	if spills > 0 {
		t.Errorf("ordinary records took %d scratch files", spills)
	}
	setFor(t, &mostGathered, 40<<10)
	setFor(t, &spoolBytes, 1<<10)
	if inRuns, err := build(spill); err != nil || !bytes.Equal(inRuns, whole) || !bytes.Equal(merge(), merged) || spills < 50 {
		t.Errorf("with %d scratch files the segments differ, or there are too few: %v", spills, err)
	}
	if _, err := build(func([]byte) ([]byte, error) { return nil, syscall.ENOSPC }); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a full disk gave %v", err)
	}
}
