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
	err := cmd.Start()
	if err == nil {
		defer guard(cmd.Process.Pid)()
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("%s: %w %s", args[0], cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(said))
	}
	return nil
}

// guard has a process group killed if this process ends before it calls release. A shell in that group waits for the end of a
// pipe, which even SIGKILL closes. It cannot start if the group has ended, or in the container image, which ends as a whole.
func guard(group int) (release func()) {
	shell := exec.Command("/bin/sh", "-c", "read -r line; kill -s KILL 0")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	if _, err := shell.StdinPipe(); err != nil || shell.Start() != nil {
		return func() {}
	}
	return func() {
		_ = shell.Process.Kill()
		_ = shell.Wait() // which closes the pipe
	}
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
