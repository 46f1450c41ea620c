package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/base/clock"
)

// inStepFile lies in a mirror's folder, and changes each time the node says that the mirror holds every
// acknowledged write. Only a change counts, so no clock, crash or copy of the folder can pass for one.
const inStepFile = "in-step"

// noteInStep leaves a failure for awaitInStep to notice.
func noteInStep(dir string) {
	_ = os.WriteFile(filepath.Join(dir, inStepFile), []byte(rand.Text()), 0o600)
}

// awaitInStep reports whether the mirror in dir is heard to be in step within a few seconds.
func awaitInStep(ctx context.Context, dir string) bool {
	const patience, poll = 5 * time.Second, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	read := func() []byte {
		text, _ := os.ReadFile(filepath.Join(dir, inStepFile))
		return text
	}
	for before := read(); ctx.Err() == nil; clock.Sleep(ctx, poll) {
		if !bytes.Equal(read(), before) {
			return true
		}
	}
	return false
}
