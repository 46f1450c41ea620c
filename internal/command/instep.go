package command

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tidewater/internal/base/clock"
)

// inStepFile lies in the folder of a mirror or a paired node, and changes each time that is found to hold every
// acknowledged write. Only a change counts, so no clock, crash or copy of the folder can pass for one.
// It holds random text, a space and the last write that the machine has confirmed.
const inStepFile = "in-step"

// noteInStep leaves a failure for awaitInStep to notice. It overwrites the file with text of one length, since ext4 sends
// a file that was truncated to the disk at once.
func noteInStep(dir string, lastWrite uint64) {
	if file, err := os.OpenFile(filepath.Join(dir, inStepFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = fmt.Fprintf(file, "%s %020d", rand.Text(), lastWrite)
		_ = file.Close()
	}
}

// awaitInStep reports whether the machine in dir is heard to be in step within a few seconds, and at which write.
// That is zero if the mirror runs a release that does not say.
func awaitInStep(ctx context.Context, dir string) (lastWrite uint64, heard bool) {
	const patience, poll = 5 * time.Second, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	read := func() []byte {
		text, _ := os.ReadFile(filepath.Join(dir, inStepFile))
		return text
	}
	for before := read(); ctx.Err() == nil; clock.Sleep(ctx, poll) {
		if text := read(); len(text) > 0 && !bytes.Equal(text, before) && bytes.Equal(text, read()) { // one read may overlap a write
			_, number, _ := bytes.Cut(text, []byte(" "))
			lastWrite, _ = strconv.ParseUint(string(number), 10, 64)
			return lastWrite, true
		}
	}
	return 0, false
}
