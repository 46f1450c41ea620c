package main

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

// inStepFile lies in a mirror's folder, and changes each time the node says that the mirror holds every
// acknowledged write. Only a change counts, so no clock, crash or copy of the folder can pass for one.
// It holds random text, a space and the last write that the mirror has confirmed.
const inStepFile = "in-step"

// noteInStep leaves a failure for awaitInStep to notice.
func noteInStep(dir string, lastWrite uint64) {
	_ = os.WriteFile(filepath.Join(dir, inStepFile), fmt.Appendf(nil, "%s %d", rand.Text(), lastWrite), 0o600)
}

// awaitInStep reports whether the mirror in dir is heard to be in step within a few seconds, and at which write.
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
		if text := read(); len(text) > 0 && !bytes.Equal(text, before) { // it is empty while it is being written
			_, number, _ := bytes.Cut(text, []byte(" "))
			lastWrite, _ = strconv.ParseUint(string(number), 10, 64)
			return lastWrite, true
		}
	}
	return 0, false
}
