package steward

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/clock"
)

// InTurn runs change once no other command is changing the folder's roster file. Two at once would sign two steps under one number.
// Where a folder cannot be locked, it runs at once.
func InTurn(ctx context.Context, dir string, change func() error) error {
	if folder, err := os.Open(dir); err == nil { // Open explains a missing folder
		defer folder.Close()
		for errors.Is(unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
			if !clock.Sleep(ctx, pollInterval) {
				return ctx.Err()
			}
		}
	}
	return change()
}
