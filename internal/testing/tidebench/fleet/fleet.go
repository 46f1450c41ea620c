// Package fleet takes many machines through one measurement together, from dealing the alliance to checking its answers.
// Each runs the same steps, which it is given at its start. The run goes on without any machine that is lost.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/load"
)

// Config describes a run. All of its machines must have the same, but for Host and the paths.
type Config struct {
	Hosts     []hosts.Host
	Host      string
	Port      int
	Secret    string
	Dir, Out  string   // for the cluster, and for the status and the report
	SpareDirs []string // on further disks
	Program   string   // tidewater
	Alliance  hosts.Alliance

	// Replace ends any earlier run on this machine, in place of waiting for it.
	Replace bool

	Patience  time.Duration // after so much silence a machine is lost
	Measure   time.Duration // how long each machine's speed is measured
	LoadLimit time.Duration
	Settle    time.Duration // from the end of the load until any trial
	WarmLimit time.Duration
	Plan      driver.Plan // the writes, warm-up and sample of every trial
	Standard  driver.Standard
}

// ErrWrong means that the check found a wrong answer.
var ErrWrong = errors.New(wrongAnswers)

const wrongAnswers = "some answers are wrong"

var errNoDriver = errors.New("no driver answers")

// A machine is this one's part in a run.
type machine struct {
	Config
	*roll
	log        *slog.Logger
	processes  atomic.Pointer[processes]
	loader     atomic.Pointer[load.Loader]
	scan       atomic.Pointer[scan]
	pairs      *pairs
	offering   sync.Mutex // is held until a trial has saved its log, even if it is broken off
	earlierCPU float64    // seconds of the earlier runs here
	saving     sync.Mutex // guards files that several goroutines write, and published
	published  int        // marks
	after      uint64     // the seed of the last trial, which tells a step from its repeats
}

// facts are the parts of a report that some step needs.
type facts struct {
	Speed      float64   `json:",omitempty"` // records that it builds in a second
	Stolen     float64   `json:",omitempty"` // a share of its time; both are means of its measurements
	Measured   int       `json:",omitempty"`
	Disks      []int64   `json:",omitempty"` // bytes that were free on each, before the deal
	Free       int64     `json:",omitempty"` // the fewest that were on any, in the load
	Filled     bool      `json:",omitempty"` // it has taken part in a load
	Records    int64     `json:",omitempty"` // that it has loaded
	Built      time.Time `json:",omitzero"`  // when it had loaded all
	Whole      []int     `json:",omitempty"` // its archives that have all their records
	Waiting    []int     `json:",omitempty"` // and those that are not ready
	Awaited    string    `json:",omitempty"` // what it last waited for
	Disk       diskUse   `json:",omitzero"`
	PeakBytes  int64     `json:",omitempty"`
	Head       head      `json:",omitzero"`
	Unfiltered []int     `json:",omitempty"` // archives that a driver still sees matching any word
	Lacking    []int     `json:",omitempty"` // archives whose layers a keeper here lacks
	Pairs      int       `json:",omitempty"` // machines whose packets have lately arrived
	Minutes    []tally   `json:",omitempty"`
}

// Check returns an error for a run that cannot be made.
func (c Config) Check() error {
	if c.index() < 0 || !slices.ContainsFunc(c.Hosts, func(h hosts.Host) bool { return h.Driver }) {
		return fmt.Errorf("the list of machines must have %s, and a driver", c.Host)
	}
	_, err := corpus.New(c.Alliance.Corpus)
	return err
}

func (c Config) index() int {
	return slices.IndexFunc(c.Hosts, func(h hosts.Host) bool { return h.Name == c.Host })
}

// Run takes this machine through some steps. If an earlier Run is still busy here, it waits for that.
func Run(ctx context.Context, cfg Config, steps []Step, log *slog.Logger) error {
	if err := cfg.Check(); err != nil {
		return err
	}
	self := cfg.index()
	calls, files := newCaller(cfg.Port, cfg.Secret), filepath.Join(cfg.Dir, "bench")
	if err := errors.Join(os.MkdirAll(files, 0o750), os.MkdirAll(cfg.Out, 0o750)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", calls.address(cfg.Host))
	if errors.Is(err, syscall.EADDRINUSE) {
		log.Info("waiting for the port, which an earlier run may have", "port", cfg.Port)
	}
	for errors.Is(err, syscall.EADDRINUSE) && clock.Sleep(ctx, time.Second/4) {
		if cfg.Replace {
			_, _ = calls.get(ctx, time.Second, cfg.Host, "/yield") // it is asked again until the port is free
		}
		listener, err = net.Listen("tcp", calls.address(cfg.Host))
	}
	if err != nil {
		return err
	}
	defer listener.Close()
	kept, err := openMarks(vfs.OS(files))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &machine{Config: cfg, roll: newRoll(calls, cfg.Hosts, self, cfg.Patience, kept), log: log}
	if m.pairs, err = warmPairs(ctx, calls, cfg.Hosts, self, func(host int) bool { return m.isSpare(host) || m.pairsAreKept() }); err != nil {
		return err
	}
	m.note(m.restoreCounts())
	mux := http.NewServeMux()
	m.handle(mux, "/yield", func(*http.Request, []byte) ([]byte, error) {
		cancel()
		return nil, nil
	})
	m.handle(mux, "/hand/{archive}/{slice}/{piece}", m.serveHand)
	m.handle(mux, "/pass", m.servePass)
	m.handle(mux, "/scan", m.serveScan)
	m.handle(mux, "/state/{archive}", m.serveState)
	m.handle(mux, "/missed/{seed}", m.serveMissed)
	m.read()
	m.serve(ctx, mux, func(name string) ([]byte, error) { return os.ReadFile(filepath.Join(files, filepath.Base(name))) })
	server := &http.Server{Handler: mux}
	defer server.Close()
	defer m.pairs.close()                      // first, since the next run waits only for the server's port
	go func() { _ = server.Serve(listener) }() // until it is closed
	go m.watch(ctx)
	err = m.run(ctx, steps)
	m.leave(ctx)
	cancel()
	m.offering.Lock()
	defer m.offering.Unlock()
	m.note(m.saveCounts())
	m.update(func(own *report) {
		if own.Step, own.Doing = "ended", "done"; err != nil {
			own.Doing = err.Error()
		}
	})
	return errors.Join(err, m.publish())
}

func (m *machine) isDriver() bool { return m.Hosts[m.self].Driver }

func (m *machine) doing(what string) { m.update(func(own *report) { own.Doing = what }) }

// note reports a trouble, after which the run goes on.
func (m *machine) note(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		m.update(func(own *report) {
			if trouble := fmt.Sprintf("%s: %.300s", own.Step, err); trouble != own.Trouble {
				own.Trouble = trouble
				m.log.Warn("going on", "after", err)
			}
		})
	}
}

// begin waits until all machines have come to a step.
func (m *machine) begin(ctx context.Context, step string, decide func(*mark, []seen) error) (*mark, error) {
	m.log.Info("step", "name", step)
	name := step + begins
	m.update(func(own *report) { own.Step, own.At, own.Doing = step, name, "waiting to begin" })
	return m.await(ctx, meeting{name: name, deadline: time.Now().Add(4 * m.Patience), decide: decide})
}

// end does this machine's work of a step, until the chair ends that. Work that is not done by then is cancelled.
func (m *machine) end(ctx context.Context, step string, at meeting, work func(ctx context.Context, ready func(bool)) error) (*mark, error) {
	at.name = step + ends
	working, cancel := context.WithCancel(ctx)
	defer cancel()
	ready := func(ready bool) {
		m.update(func(own *report) {
			if working.Err() != nil {
				return
			}
			if own.At = ""; ready {
				own.At, own.Doing = at.name, "done"
			}
		})
	}
	if m.marks.named(at.name) == nil {
		m.doing("working")
		go func() {
			m.note(work(working, ready))
			ready(true)
		}()
	}
	return m.await(ctx, at)
}

// simple is a step whose report says how long the machines took, and whatever more adds, unless that is nil.
func (m *machine) simple(ctx context.Context, step string, limit time.Duration, work func(context.Context, func(bool)) error, more func([]seen) string) error {
	began, err := m.begin(ctx, step, nil)
	if err != nil {
		return err
	}
	_, err = m.end(ctx, step, meeting{deadline: began.At.Add(limit), decide: func(ended *mark, all []seen) error {
		t := m.timesOf(began, ended, all)
		ended.Text = t.heading("") + t.phases(phase{"done", t.ready}) + t.last(nil)
		for i, s := range all {
			if m.Hosts[i].Driver && s.At != ended.Name && !slices.Contains(ended.Lost, m.Hosts[i].Name) {
				ended.Text += fmt.Sprintf("  %s is NOT DONE, but %s\n", m.Hosts[i].Name, s.Doing)
			}
		}
		if more != nil {
			ended.Text += more(all)
		}
		return nil
	}}, work)
	return err
}
