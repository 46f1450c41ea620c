package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// takeTurn locks a file beside the state. Commands inherit it, so one that outlives its watch holds up the next watch, and cannot
// undo later changes.
func takeTurn(state string) (*os.File, error) {
	turn, err := os.OpenFile(state+".lock", os.O_RDONLY|os.O_CREATE, 0o666) //nolint:gosec // it is empty, and the umask decides, as for the state
	if err != nil {
		return nil, err
	}
	if errors.Is(unix.Flock(int(turn.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return nil, errors.Join(passingError{fmt.Errorf("another watch, or a command that one started, still runs and holds %s", turn.Name())}, turn.Close())
	}
	return turn, nil
}

// endTurn takes the lock from what a command has left in the background, unless that command was interrupted.
func endTurn(ctx context.Context, turn *os.File) {
	if ctx.Err() == nil {
		_ = unix.Flock(int(turn.Fd()), unix.LOCK_UN)
	}
	_ = turn.Close()
}

// run gives the command a batch, and passes on all that it printed, however slowly that is read.
func (w *watcher) run(ctx context.Context, batch io.Reader) error {
	const background = time.Second // for which what it has left running may still print
	printed, stdout, err := os.Pipe()
	if err != nil {
		return err
	}
	defer printed.Close()
	ran := make(chan error, 1)
	go func() {
		command := exec.CommandContext(ctx, "/bin/sh", "-c", w.command) //nolint:gosec // it is the user's own, and has no text of a record
		command.Stdin, command.Stdout, command.Stderr, command.WaitDelay = batch, stdout, w.notes, background
		if w.turn != nil {
			command.ExtraFiles = []*os.File{w.turn}
		}
		err := command.Run()
		_, _ = stdout.Close(), printed.SetReadDeadline(time.Now().Add(background))
		ran <- err
	}()
	_, lost := io.Copy(w.out, printed)
	if errors.Is(lost, os.ErrDeadlineExceeded) {
		_ = printed.SetReadDeadline(time.Now().Add(background))
		rest := make([]byte, 1<<20) // one read takes all that a pipe holds
		n, _ := printed.Read(rest)
		_, lost = w.out.Write(rest[:n])
	}
	_ = printed.Close()
	if err = <-ran; errors.Is(err, exec.ErrWaitDelay) {
		err = nil
	}
	if err = cmp.Or(lost, err); err != nil {
		return passingError{fmt.Errorf("the command failed: %w", err)}
	}
	return nil
}
