// Package follow keeps an archive in step with the sources that its settings name. It is a client of its own node, and
// writes as an import does. It stores nothing itself: the first read after a start is a full one.
package follow

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
)

// firstRetry is the pause after a read that fails. It doubles with each further one, up to the source's own interval.
const firstRetry = 15 * time.Second

// Sources are those of one node. Their methods are safe for concurrent use.
type Sources struct {
	cfg *config.Config
	log *slog.Logger

	mu     sync.Mutex
	states []schema.Source
}

// New returns the sources of a node's settings.
func New(cfg *config.Config, log *slog.Logger) *Sources {
	s := &Sources{cfg: cfg, log: log}
	for _, source := range cfg.Sources {
		s.states = append(s.states, schema.Source{Name: source.Name})
	}
	return s
}

// States says how each stands.
func (s *Sources) States() []schema.Source {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.states)
}

// Run follows them all until ctx ends.
func (s *Sources) Run(ctx context.Context) {
	var all sync.WaitGroup
	for i := range s.cfg.Sources {
		all.Go(func() { s.follow(ctx, i) })
	}
	all.Wait()
}

func (s *Sources) follow(ctx context.Context, i int) {
	r := reader{Source: s.cfg.Sources[i], dir: s.cfg.Dir}
	log, node := s.log.With("source", r.Name), client.Own(s.cfg.Listen, s.cfg.Certificate != nil)
	r.overdue = func(err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.states[i].Failing, s.states[i].Problem = true, err.Error()
		log.Warn("cannot follow all of a source", "error", err)
	}
	for retry := firstRetry; ; {
		node.Token = s.cfg.Current().WriteToken
		began, pause := time.Now(), r.Every
		done, err := r.catchUp(ctx, node)
		if ctx.Err() != nil {
			return
		}
		before := s.States()[i]
		state := schema.Source{Name: r.Name, LastSuccess: began.UTC().Truncate(time.Millisecond), BadRows: r.bad.count, Problem: r.bad.first}
		if err == nil {
			retry = firstRetry
		} else {
			state.LastSuccess, state.Failing, state.Problem, state.Rows = before.LastSuccess, true, err.Error(), r.rows
			pause, retry = min(retry, r.Every), min(2*retry, r.Every)
		}
		if strings.Contains(state.Problem, " --") && !strings.Contains(state.Problem, "'tidewater ") {
			state.Problem += " (in a [[source]], such a flag is a setting, with _ for -)"
		}
		s.mu.Lock()
		s.states[i] = state
		s.mu.Unlock()
		if state.Problem != "" && state.Problem != before.Problem {
			log.Warn("cannot follow all of a source", "bad_rows", state.BadRows, "error", state.Problem)
		}
		if done != (changes{}) || before.Failing && err == nil {
			log.Info("read a source", "added", done.added, "replaced", done.replaced, "deleted", done.deleted, "took", time.Since(began).Round(time.Millisecond))
		}
		if done.heldBack > 0 {
			log.Warn("new rows are held back, since they may be hidden records under new ids; 'tidewater publish --source NAME' publishes them", "rows", done.heldBack)
		}
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}
