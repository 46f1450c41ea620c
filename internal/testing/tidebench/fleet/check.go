package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/oracle"
)

const (
	checkLimit = 20 * time.Minute
	// partsPerServer is so many that a slow machine holds the others up only briefly.
	partsPerServer = 8
)

// questions are the sampled searches of all trials that a check covers.
type questions struct {
	Seeds    []uint64
	Searches []oracle.Search
}

// A scan is the chair's side of a check. It hands parts of the corpus to the servers that ask, and scans the written records itself.
type scan struct {
	trials    []tried
	evidence  *driver.Evidence
	replayed  []string // ledgers
	judgement *oracle.Judgement
	shares    chan []byte
	judged    chan struct{} // is closed when judgement has them all, or err is set
	err       error

	mu    sync.Mutex
	parts []handed
	done  int
	took  time.Duration // by those that are done, in all
}

type tried struct {
	*trial
	log   *driver.Log
	whole bool
}

// handed says when a part was last handed out.
type handed struct {
	at   time.Time
	done bool
}

// scanned is a server's request for a part, with the result of its last one.
type scanned struct {
	Number int
	Share  []byte
}

// check judges the samples of all trials since the last check, with one scan of the corpus.
func (m *machine) check(ctx context.Context, step string) error {
	for name, round := step, 2; ; name, round = fmt.Sprint(step, ", round ", round), round+1 {
		m.scan.Store(nil)
		began, err := m.begin(ctx, name, func(began *mark, _ []seen) error { return m.prepareScan(ctx, began) })
		if err != nil {
			return err
		}
		s := m.scan.Load()
		at := meeting{deadline: began.At.Add(checkLimit), over: func() bool { return s == nil || s.isOver() }, decide: func(ended *mark, all []seen) error {
			if ended.Again = s == nil; ended.Again {
				ended.Text = name + ": its chair was lost, so it begins again\n"
				return nil
			}
			return m.judge(s, began, ended, all)
		}}
		ended, err := m.end(ctx, name, at, func(ctx context.Context, _ func(bool)) error { return m.scanParts(ctx, began) })
		m.scan.Store(nil)
		debug.FreeOSMemory()
		switch {
		case ended != nil && ended.Failed == wrongAnswers:
			return ErrWrong
		case err != nil || !ended.Again:
			return err
		}
	}
}

func (m *machine) prepareScan(ctx context.Context, began *mark) (err error) {
	s, q := &scan{judged: make(chan struct{})}, &questions{}
	if s.replayed, err = m.gatherLedgers(ctx); err != nil {
		return err
	}
	var samples []driver.Sample
	for _, t := range m.trials(ends) {
		if slices.ContainsFunc(m.marks.all(), func(m *mark) bool {
			return m.Check != nil && strings.HasSuffix(m.Name, ends) && slices.Contains(m.Check.Seeds, t.Plan.Seed)
		}) {
			continue
		}
		log, whole, err := m.readLogs(ctx, t)
		if m.note(err); err == nil {
			s.trials, samples, q.Seeds = append(s.trials, tried{t, log, whole}), append(samples, log.Samples...), append(q.Seeds, t.Plan.Seed)
		}
	}
	if s.evidence, err = driver.ReadEvidence(m.cluster(), samples, m.Standard.ClockSlack); err != nil {
		return err
	}
	for _, search := range s.evidence.Searches {
		q.Searches = append(q.Searches, search.Question())
	}
	if len(samples) > 0 {
		s.parts = make([]handed, partsPerServer*len(m.Hosts))
	}
	s.shares = make(chan []byte, len(s.parts))
	go s.add(ctx)
	m.scan.Store(s)
	began.Check = q
	return nil
}

// gatherLedgers gets the writes of every trial so far, and works out those of a driver that is lost.
func (m *machine) gatherLedgers(ctx context.Context) (replayed []string, _ error) {
	var group errgroup.Group
	var noting sync.Mutex
	for _, t := range m.trials(begins) {
		for share, host := range t.Drivers {
			group.Go(func() error {
				plan := t.Plan
				if m.copyLedger(ctx, t, share) {
					return nil
				}
				noting.Lock()
				replayed, plan.Share = append(replayed, fmt.Sprintf("%s in trial %d", host, plan.Seed)), share
				noting.Unlock()
				return driver.Replay(ctx, m.cluster(), plan)
			})
		}
	}
	err := group.Wait()
	return replayed, err
}

func (s *scan) add(ctx context.Context) {
	defer close(s.judged)
	s.judgement = s.evidence.Oracle.NewJudgement(s.evidence.Searches, len(s.parts))
	for i := 0; i < len(s.parts) && s.err == nil; i++ {
		select {
		case share := <-s.shares:
			s.err = s.judgement.Add(share)
		case <-ctx.Done():
			s.err = ctx.Err()
		}
	}
}

func (s *scan) isOver() bool {
	select {
	case <-s.judged:
		return true
	default:
		return false
	}
}

// next takes a result, and returns a part that nobody has, or whose machine has had it for too long. It returns -1 for none.
func (s *scan) next(last scanned) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last.Share != nil && last.Number >= 0 && last.Number < len(s.parts) && !s.parts[last.Number].done {
		s.parts[last.Number].done = true
		s.done, s.took = s.done+1, s.took+time.Since(s.parts[last.Number].at)
		s.shares <- last.Share
	}
	number := slices.IndexFunc(s.parts, func(p handed) bool { return p.at.IsZero() })
	if number < 0 && s.done > 0 {
		number = slices.IndexFunc(s.parts, func(p handed) bool { return !p.done && time.Since(p.at) > 2*s.took/time.Duration(s.done) })
	}
	if number >= 0 {
		s.parts[number].at = time.Now()
	}
	return number
}

func (m *machine) serveScan(_ *http.Request, body []byte) ([]byte, error) {
	s, last := m.scan.Load(), scanned{}
	if err := decode(body, &last); err != nil || s == nil {
		return nil, errors.Join(err, errors.New("this machine has no part to hand out"))
	}
	var part oracle.Part
	if number := s.next(last); number >= 0 {
		part = s.evidence.Oracle.Part(number, len(s.parts))
	}
	return encode(part), nil
}

// scanParts is a server's side of a check.
func (m *machine) scanParts(ctx context.Context, began *mark) error {
	if m.isDriver() {
		return nil
	}
	o, err := driver.NewOracle(m.cluster(), nil)
	for last := (scanned{}); err == nil && ctx.Err() == nil; {
		var part oracle.Part
		reply, failed := m.post(ctx, m.Patience, m.Hosts[began.By].Name, "/scan", encode(last))
		if failed == nil {
			last, err = scanned{}, decode(reply, &part)
		}
		if part.Of == 0 {
			clock.Sleep(ctx, m.beat())
			continue
		}
		last.Number = part.Number
		last.Share, err = o.ScanShare(began.Check.Searches, part)
	}
	return err
}

func (m *machine) judge(s *scan, began, ended *mark, all []seen) error {
	if !s.isOver() {
		return fmt.Errorf("the scan has not ended in %v", checkLimit)
	}
	verdicts, err := s.judgement.Verdicts()
	if err = errors.Join(s.err, err); err != nil {
		return err
	}
	t, judged := m.timesOf(began, ended, all), s.evidence.Judged(verdicts)
	ended.Check, ended.Text = &questions{Seeds: began.Check.Seeds}, t.heading(fmt.Sprintf("One scan, in %d parts, for %d answers", len(s.parts), len(judged)))
	if s.replayed != nil {
		ended.Text += fmt.Sprintf("The writes of %s were worked out, as their ledgers are lost. Each may or may not show\n", some(s.replayed))
	}
	for _, trial := range s.trials {
		r, err := m.assess(trial.trial, trial.log, trial.whole, judged[:len(trial.log.Samples)])
		if err != nil {
			return err
		}
		judged, ended.Text = judged[len(trial.log.Samples):], ended.Text+r.Verdict()
		if r.All.Wrong > 0 {
			ended.Failed = wrongAnswers
		}
		r.Timeline, r.Wrong = r.Timeline[:0], r.Wrong[:min(len(r.Wrong), 2)] // which would make the file large
		data, err := json.Marshal(r)
		m.note(errors.Join(err, os.WriteFile(filepath.Join(m.Out, fmt.Sprintf("trial-%d.json", r.Seed)), data, 0o600)))
	}
	return nil
}
