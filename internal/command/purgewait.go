package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/shelf"
)

// stage is one that a purge waits for.
type stage struct {
	// left returns a count that changes with each step, and the bytes that one step may have to rewrite.
	left func() (steps int, bytes int64)
	// pause is how long it may rightly do nothing.
	pause time.Duration
	// needs says what may hold it up.
	needs string
}

// patience returns how long a step may take, at about an eighth of the usual speed.
func (s stage) patience(bytes int64) time.Duration {
	const least, most, bytesPerSecond = 2 * time.Minute, time.Hour, 1 << 20
	return min(least+s.pause+time.Duration(bytes/bytesPerSecond)*time.Second, most)
}

// ownFiles is the stage that replaces the files which the store in dir has now.
func ownFiles(dir string) stage {
	old, _ := storeOf(dir).List(".") // the purge meets any error too
	return stage{
		needs: "Check that the process is not paused, and that the archive's other machine is in step: start that, or drop the mirror. " +
			"If a full disk or damage holds it up, the log says so",
		left: func() (steps int, bytes int64) {
			files, _ := os.ReadDir(filepath.Join(dir, config.DataDir, datadir.StoreDir))
			for _, file := range files {
				if info, err := file.Info(); err == nil {
					bytes += info.Size()
				}
				if _, stays := slices.BinarySearch(old, file.Name()); stays {
					steps++
				}
			}
			return steps, bytes
		},
	}
}

// shelvedFiles is the stage that replaces the segments on the shelves.
func shelvedFiles(dir string, after uint64) stage {
	return stage{
		pause: 3 * shelf.HoldTime,
		needs: "It needs the node, any mirror, and every shelf that is not retired: `tidewater status` says which holds it up",
		left: func() (steps int, bytes int64) {
			placed, err := placementIn(dir)
			if err != nil {
				return 0, 0
			}
			for _, seg := range placed.Segments {
				if bytes += seg.Size; seg.Purge <= after {
					steps++
				}
			}
			return steps, bytes
		},
	}
}

// awaitRunning polls the end of a stage, for as long as a process is running in dir and takes its steps.
func awaitRunning(ctx context.Context, dir string, s stage, ended func() (bool, error)) error {
	const poll = 250 * time.Millisecond
	for before, movedAt := -1, time.Now(); ; {
		release, err := config.Claim(dir)
		if err == nil {
			release()
			return errors.New("nothing is running in " + dir + ": the purge will go on at its next start. Run this again then, to wait for the end")
		}
		if !errors.Is(err, config.ErrClaimed) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(poll):
		}
		if done, err := ended(); done || err != nil {
			return err
		}
		if steps, bytes := s.left(); steps != before {
			before, movedAt = steps, time.Now()
		} else if still := time.Since(movedAt); still > s.patience(bytes) {
			return fmt.Errorf("the purge is not done, and has not moved for %.0f minutes. %s. Then run this again", still.Minutes(), s.needs)
		}
	}
}
