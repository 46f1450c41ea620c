package mirror

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/datadir"
	"tidewater/internal/vfs"
)

// A node that has no session tries again after a pause that doubles between these.
const (
	minPause = 100 * time.Millisecond
	maxPause = 3 * time.Second
)

// Config is the node's side of a pair.
type Config struct {
	Data vfs.FS
	Key  ed25519.PrivateKey
	// Mirror is the key of the only party that is trusted, and Dial connects to it.
	Mirror ed25519.PublicKey
	Dial   func(context.Context) (net.Conn, error)
	// Acknowledged is the last write that an earlier process is known to have acknowledged, or zero.
	Acknowledged uint64
	Log          *slog.Logger
}

// NewDisk returns a disk that nothing may use until Current is closed.
func NewDisk(cfg Config) *Disk {
	d := &Disk{FS: cfg.Data, cfg: cfg, current: make(chan struct{})}
	d.setProblem(errors.New("connecting"))
	return d
}

// Current is closed once the disk is known to be as new as the mirror's.
func (d *Disk) Current() <-chan struct{} { return d.current }

// Problem says why changes are refused, or returns nil.
func (d *Disk) Problem() error { return *d.problem.Load() }

// Vouch gives the function that says whether the node knows its data to be current.
// While it does, and a session is open, the mirror is told that it is in step.
func (d *Disk) Vouch(current func() bool) { d.vouch.Store(&current) }

func (d *Disk) inStep(l *link) bool {
	current := d.vouch.Load()
	return d.link.Load() == l && current != nil && (*current)()
}

func (d *Disk) setProblem(cause error) {
	if cause != nil {
		cause = away(cause)
	}
	d.problem.Store(&cause)
}

// Run keeps a session with the mirror until ctx ends, or returns ErrSuperseded.
func (d *Disk) Run(ctx context.Context) error {
	logged := ""
	for pause := minPause; ; pause = min(2*pause, maxPause) {
		last := d.link.Load()
		err := d.session(ctx)
		d.setProblem(err)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrSuperseded):
			return err
		case d.link.Load() != last:
			pause, logged = minPause, ""
		}
		if err.Error() != logged {
			logged = err.Error()
			d.cfg.Log.Warn("taking no writes until the mirror is in step", "error", err)
		}
		clock.Sleep(ctx, pause)
	}
}

// session returns why it ended, or could not begin.
func (d *Disk) session(ctx context.Context) error {
	config, err := tlsConfig(d.cfg.Key, d.cfg.Mirror)
	if err != nil {
		return err
	}
	dialing, cancel := context.WithTimeout(ctx, silence)
	conn, err := d.cfg.Dial(dialing)
	cancel()
	if err != nil {
		return err
	}
	l, err := newLink(ctx, conn, config, d.inStep)
	if err != nil {
		return err
	}
	resuming := d.link.Load() != nil
	if l.check(d.begin(l, resuming)) == nil {
		// Only now that begin has let go of the lock can a change succeed.
		d.setProblem(nil)
		if !resuming {
			close(d.current)
		}
		<-l.ctx.Done()
	}
	return l.close()
}

// begin brings the side that is behind level with the other, and opens the disk to changes.
func (d *Disk) begin(l *link, resuming bool) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	local := folder{d.cfg.Data}
	if !resuming { // an earlier attempt may have left its run in the mirror's history
		d.run = Run{ID: rand.Text()}
	}
	var welcome Welcome
	welcomed := l.start("Hello", Hello{d.run.ID, resuming}, &welcome)
	ours, err := local.survey()
	if err = errors.Join(err, welcomed()); err != nil {
		return err
	}
	if welcome.Superseded {
		return ErrSuperseded
	}
	theirs := &welcome.Survey
	ours.expect(d.cfg.Acknowledged)
	theirs.expect(d.cfg.Acknowledged)
	if resuming && theirs.last().ID == d.run.ID {
		// The mirror may be a step ahead, but only by what this process has refused.
		theirs = &Survey{Damage: theirs.Damage, Files: theirs.Files}
	}
	behind, err := mirrorLeads(ours, theirs)
	switch {
	case resuming && ours.Damage != "":
		return fmt.Errorf("restart the node, so that it is repaired from its mirror: %s", ours.Damage)
	case err != nil:
		return err
	case resuming && behind:
		return ErrSuperseded
	case behind:
		err = d.catchUp(l, ours, theirs)
		ours = theirs
	default:
		err = d.bringUp(l, ours, theirs)
	}
	if err != nil {
		return err
	}

	if !resuming {
		d.run.Start = ours.Seq
	}
	d.run.Sessions++
	d.history = ours.with(d.run)
	d.state = slices.DeleteFunc(datadir.StateFiles(), func(name string) bool { return ours.Files[name] == Digest{} })
	if err := d.syncState(l); err != nil {
		return err
	}
	d.link.Store(l)
	return nil
}

func (d *Disk) catchUp(l *link, ours, theirs *Survey) error {
	d.setProblem(fmt.Errorf("copying from the mirror, which is at write %d", theirs.Seq))
	copied, err := level(l, folder{d.cfg.Data}, theirs.Files, ours.Files, ours.Damage != "")
	if err == nil {
		d.cfg.Log.Info("caught up from the mirror", "from_write", ours.Seq, "to_write", theirs.Seq, "bytes", copied, "damage", ours.Damage)
	}
	return err
}

func (d *Disk) bringUp(l *link, ours, theirs *Survey) error {
	d.setProblem(errors.New("copying to the mirror"))
	copied, err := level(folder{d.cfg.Data}, l, ours.Files, theirs.Files, theirs.Damage != "")
	if err == nil {
		d.cfg.Log.Info("the mirror is in step", "write", ours.Seq, "bytes", copied)
	}
	return err
}
