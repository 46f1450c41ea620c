package core

import (
	"errors"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
)

type closer struct{ err error }

func (c closer) Close() error { return c.err }

func TestAProcessStallsMendsRestartsAndExits(t *testing.T) {
	var now clock.Instant
	var opening, closing error
	mendable := false
	p := NewProcess(ProcessConfig{
		Clock: func() clock.Instant { return now }, Log: slog.New(slog.DiscardHandler),
		Open: func() (io.Closer, error) { return closer{closing}, opening },
		Mend: func() bool {
			if mendable {
				opening = nil
			}
			return mendable
		},
	})
	want := func(phase Phase, wait time.Duration, problem string) {
		t.Helper()
		got := p.Step()
		for ; got == 0; got = p.Step() {
		}
		if err := p.Problem(); p.Phase() != phase || got != wait || (err == nil) != (problem == "") || err != nil && !strings.Contains(err.Error(), problem) {
			t.Fatalf("phase %d, a wait of %v, and %v", p.Phase(), got, err)
		}
	}
	opening = syscall.ENOSPC
	want(Stalled, roomPoll, "no space")
	opening, mendable, now = vfs.ErrCorrupt, true, now.Add(roomPoll)
	want(Running, Idle, "")
	closing = errors.New("the mark was not saved")
	p.Close(ErrRestart)
	want(Running, Idle, "")
	p.Close(ErrRestart)
	want(Exited, Idle, "the mark was not saved")

	p, opening, mendable = NewProcess(p.cfg), vfs.ErrCorrupt, false
	want(Stalled, Idle, "accept-loss")
	p, opening = NewProcess(p.cfg), errors.New("another process has this key")
	want(Exited, Idle, "another process")
}
