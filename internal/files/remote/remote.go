// Package remote fetches what an import reads from elsewhere than a file: a web address, a command or PostgreSQL.
// Each function writes it as a file would hold it, and returns nil only if it has read to the end without a fault.
package remote

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"
)

// Command runs a program in a folder, with no shell, and writes its standard output.
func Command(ctx context.Context, w io.Writer, dir string, args []string) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var said tail
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Stderr, cmd.WaitDelay = dir, &said, 10*time.Second
	cmd.Stdout = stopping{w, stop} // through a pipe, which shows whether a child of the program is still writing
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w %s", args[0], cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(said))
	}
	return nil
}

// stopping calls stop if a write fails.
type stopping struct {
	to   io.Writer
	stop func(error)
}

func (s stopping) Write(b []byte) (int, error) {
	n, err := s.to.Write(b)
	if err != nil {
		s.stop(err)
	}
	return n, err
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(b []byte) (int, error) {
	const kept = 500
	*t = append(*t, b...)
	*t = (*t)[max(len(*t)-kept, 0):]
	return len(b), nil
}
