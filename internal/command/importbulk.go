package command

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
)

// importEach imports several files in turn. One that fails does not keep the others out.
// A row may have moved to one file from a later one, whose sync then deletes its record. So such a file gets a second turn.
func (o *importOptions) importEach(cmd *cobra.Command, paths []string) error {
	if cmd.Flags().Changed("source") && !o.load.Append {
		return misuse(errors.New("each of several files is only a part of one --source: add --append, or leave --source out"))
	}
	var failures []error
	var unsaved error
	for i, files := 0, len(paths); i < len(paths); i++ {
		path := paths[i]
		fmt.Fprintln(cmd.ErrOrStderr(), printable("Importing "+path))
		if err := o.importFile(cmd, path); o.load.Sync && i < files-1 && errors.Is(err, errOthersRecords) {
			paths = append(paths, path)
		} else if exitCode(err) == exitQueued {
			unsaved = err
		} else if err != nil {
			failures = append(failures, printableError{fmt.Errorf("%s: %w", path, err)})
		}
		if err := cmd.Context().Err(); err != nil {
			return errors.Join(append(failures, err)...)
		}
	}
	if len(failures) == 0 {
		return unsaved
	} else if unsaved != nil {
		failures = append(failures, unsaved)
	}
	if slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, errPartial) }) {
		for i, err := range failures { // so that a page among them does not choose the exit code
			if errors.Is(err, errPartial) {
				failures[i] = errors.New(err.Error())
			}
		}
	}
	return errors.Join(failures...)
}

// logProgress stands in for the bar where there is no terminal. It writes a line for each hundredth of a large file.
func logProgress(w io.Writer, size int64) func(read int64) {
	const leastStep = 64 << 20
	return logSteps(w, size, max(size/100, leastStep), "read")
}

// logScanning writes a line for each tenth of a pass that only looks through a very large file.
func logScanning(w io.Writer, size int64) func(read int64) {
	const leastStep = 256 << 20
	return logSteps(w, size, max(size/10, leastStep), "looked through")
}

func logSteps(w io.Writer, size, step int64, done string) func(read int64) {
	shown := int64(0)
	return func(read int64) {
		if read/step > shown {
			shown = read / step
			fmt.Fprintf(w, "%d%% of the file is %s\n", read*100/size, done)
		}
	}
}
