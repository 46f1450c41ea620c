package core

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/storage/store"
)

// Role is what an open folder does for its archive: a Member leads, and a Mirror follows.
type Role interface {
	// Run does one step of a task, and returns how long until its next step is due.
	Run(Task) time.Duration
	Receive(from wire.ReturnAddress, kind wire.Kind, body []byte) error
	NewWrite(ops []store.Op, lined time.Duration, wake func()) *Write
	Ready() error
	Close() error
}

// Phase is where a Process is in its life.
type Phase uint8

// The phases. Running leads back to Starting when the role asks for a restart.
const (
	// Starting reads what the folder says of its past.
	Starting Phase = iota
	// Restoring makes the data as new as the mirror's, if there is one. The caller keeps Port connected to that.
	Restoring
	// Opening reads the disk, mends it if that costs no record, and takes up the role.
	Opening
	// Stalled keeps the process up, and saying why, while its disk is full or damaged. Only a full one leads back to Opening.
	Stalled
	// Running lasts until the caller calls Close.
	Running
	// Exited ends the process, with Problem as its error.
	Exited
)

// ErrRestart is the cause for which a role is closed and opened again.
var ErrRestart = errors.New("restarting")

// roomPoll is how often a process whose disk is full tries to open it.
const roomPoll = 3 * time.Second

// ProcessConfig is what a Process works with.
type ProcessConfig struct {
	Key ed25519.PrivateKey
	// Roster is the roster file in the folder.
	Roster     []byte
	Home, Data vfs.FS
	Pledge     pledge.Kind
	Mirrored   bool
	Clock      clock.Clock
	// Open gives a role its links and opens it. What it returns closes both.
	Open func() (io.Closer, error)
	// Mend, if set, repairs what damage it can without the mirror, and reports whether it did.
	Mend func() bool
	// Background is as for a mirror.Restorer.
	Background func(func())
	// Wake says that a step is due early. It must not block.
	Wake func()
	Log  *slog.Logger
}

// Process is the life of a node's program, through every start of its role. Only Problem is safe for concurrent use.
type Process struct {
	cfg   ProcessConfig
	phase Phase
	// problem returns what Problem does.
	problem atomic.Pointer[func() error]

	restorer *restorer     // while Restoring
	retryAt  time.Duration // while Stalled, or zero for never
	role     io.Closer     // while Running
	behind   bool          // the last role was closed to copy from the mirror
}

// NewProcess returns a Process whose first step is due.
func NewProcess(cfg ProcessConfig) *Process {
	p := &Process{cfg: cfg}
	p.enter(Starting, nil)
	return p
}

func (p *Process) enter(phase Phase, problem error) {
	p.phase = phase
	p.problem.Store(new(func() error { return problem }))
}

// Phase returns what the next step does.
func (p *Process) Phase() Phase { return p.phase }

// Problem says what keeps the role from opening, or why the process has exited. It is nil if nothing does.
func (p *Process) Problem() error { return (*p.problem.Load())() }

// Port returns where the connections to the mirror go while the process is Restoring.
func (p *Process) Port() *mirror.Port { return &p.restorer.Port }

// Copied is as for a mirror.Restorer, about the last time that the process was Restoring.
func (p *Process) Copied() (seq uint64, copied bool) { return p.restorer.Copied() }

// Step does the work of the present phase, and returns how long until the next step is due. That is zero if the phase has changed.
func (p *Process) Step() time.Duration {
	switch p.phase {
	case Starting:
		p.start()
	case Restoring:
		return p.restore()
	case Opening:
		p.open()
	case Stalled:
		if p.retryAt == 0 {
			return Idle
		}
		if wait := p.retryAt - p.cfg.Clock().Mono; wait > 0 {
			return wait
		}
		p.phase = Opening
	case Running, Exited:
		return Idle
	}
	return 0
}

func (p *Process) start() {
	if !p.cfg.Mirrored {
		p.enter(Opening, nil)
		return
	}
	var err error
	if p.restorer, err = newRestorer(&p.cfg, p.behind); err != nil {
		p.enter(Exited, err)
		return
	}
	p.phase = Restoring
	p.problem.Store(new(p.restorer.Problem))
}

func (p *Process) restore() time.Duration {
	switch wait := p.restorer.Tick(p.cfg.Clock()); {
	case p.restorer.leftBehind != nil:
		p.enter(Exited, p.restorer.leftBehind)
	case p.restorer.Problem() == nil:
		p.enter(Opening, nil)
	default:
		return min(wait, Idle)
	}
	return 0
}

func (p *Process) open() {
	role, err := p.cfg.Open()
	p.retryAt = 0
	switch damaged := errors.Is(err, vfs.ErrCorrupt); {
	case err == nil:
		p.role = role
		p.enter(Running, nil)
		return
	case damaged && p.cfg.Mend != nil && p.cfg.Mend():
		return
	case errors.Is(err, roster.ErrDamaged), errors.Is(err, mirror.ErrForeign): // which say what to do
	case damaged && p.cfg.Mirrored:
		datadir.Suspect(p.cfg.Data)
		err = fmt.Errorf("%w. Restart the node, and it repairs itself from its mirror", err)
	case damaged:
		err = fmt.Errorf("%w. Stop the node and restore a backup, or run `tidewater accept-loss`", err)
	case vfs.NoRoom(err):
		p.retryAt = p.cfg.Clock().Mono + roomPoll
	default:
		p.enter(Exited, err)
		return
	}
	p.cfg.Log.Error("recovering", "error", err)
	p.enter(Stalled, err)
}

// Close closes the role of a process that is Running, once no task or request uses it. The process starts
// again if the cause is ErrRestart, and otherwise exits with it.
func (p *Process) Close(cause error) {
	err := p.role.Close()
	if p.role = nil; err != nil || !errors.Is(cause, ErrRestart) {
		p.cfg.Log.Info("stopped")
		p.enter(Exited, errors.Join(cause, err))
		return
	}
	p.cfg.Log.Warn(cause.Error())
	p.behind = errors.Is(cause, mirror.ErrBehind)
	p.enter(Starting, nil)
}
