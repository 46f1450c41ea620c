package cluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
)

// JanitorCommand is the hidden command of the tidewater program that calls RunJanitor.
const JanitorCommand = "janitor"

// Janitor is a process that owns a temporary folder, and leads the process
// group of the nodes in it. When its starter ends, however that happens, the
// pipe between them closes, and it ends the nodes and removes the folder.
type Janitor struct {
	// Dir is the folder, which starts out empty.
	Dir  string
	cmd  *exec.Cmd
	pipe io.Closer
}

// StartJanitor runs the tidewater program at binary as a janitor.
func StartJanitor(binary string) (*Janitor, error) {
	cmd := exec.Command(binary, JanitorCommand)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, inErr := cmd.StdinPipe()
	output, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	j := &Janitor{cmd: cmd, pipe: pipe}
	said, err := io.ReadAll(output)
	dir, made := strings.CutPrefix(string(said), madePrefix)
	if err != nil || !made {
		return nil, errors.Join(fmt.Errorf("make a temporary folder: %s", said), err, j.Close())
	}
	j.Dir = dir
	return j, nil
}

const madePrefix = "made "

// Close has the janitor clean up, and waits for it.
func (j *Janitor) Close() error {
	if err := errors.Join(j.pipe.Close(), j.cmd.Wait()); err != nil {
		return fmt.Errorf("clean up %s: %w", j.Dir, err)
	}
	return nil
}

// RunJanitor is the janitor's side. It removes only a folder that it made itself.
func RunJanitor() error {
	if syscall.Getpgrp() != os.Getpid() {
		return errors.New("a janitor must lead its own process group")
	}
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGPIPE)
	dir, err := os.MkdirTemp("", "tidewater-")
	if err != nil {
		fmt.Print(err)
		return err
	}
	fmt.Print(madePrefix, dir)
	_ = os.Stdout.Close()
	_, _ = io.Copy(io.Discard, os.Stdin)

	// The group also holds the nodes that have not yet claimed their folders.
	err = syscall.Kill(0, syscall.SIGTERM)
	if c, loadErr := Load(dir); loadErr == nil {
		_, err = c.Down(c.Processes())
	}
	return errors.Join(err, os.RemoveAll(dir))
}
