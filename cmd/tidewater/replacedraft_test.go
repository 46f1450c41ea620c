package main

import (
	"io"
	"path/filepath"
	"testing"
)

func TestADraftThatIsLeftBlocksNoLaterOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.csv")
	check(t, replaceFile(path, func(io.Writer) error { // its draft stands for that of a killed run with the same process id
		return replaceFile(path, func(io.Writer) error { return nil })
	}))
}
