package fleet

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/testing/tidebench/mix"
)

// Step is one of the words in stepNames, or a trial.
type Step struct {
	Name string
	// The rest is of a trial.
	Seed     uint64
	Mix      string
	Rate     float64
	Duration time.Duration
}

var stepNames = []string{"deal", "up", "load", "warm", "check", "down"}

// ParseSteps reads words, and trials as SEED/MIX/RATE/DURATION.
func ParseSteps(words []string) (steps []Step, _ error) {
	for _, word := range words {
		if slices.Contains(stepNames, word) {
			steps = append(steps, Step{Name: word})
			continue
		}
		parts := append(strings.Split(word, "/"), "", "", "")
		seed, _ := strconv.ParseUint(parts[0], 10, 64) // each is zero if it is not valid
		rate, _ := strconv.ParseFloat(parts[2], 64)
		duration, _ := time.ParseDuration(parts[3])
		if strings.Count(word, "/") != 3 || seed == 0 || !(rate > 0 && rate <= 1e6) || duration < time.Second {
			return nil, fmt.Errorf("%q is no step: give %s, or a trial as SEED/MIX/RATE/DURATION, such as 71/field/2000/10m", word, strings.Join(stepNames, ", "))
		}
		for part := range strings.SplitSeq(parts[1], ",") {
			if name, _, _ := strings.Cut(part, ":"); !slices.Contains(mix.Names(), name) {
				return nil, fmt.Errorf("%s: no mix is named %q", word, name)
			}
		}
		if slices.ContainsFunc(steps, func(s Step) bool { return s.Seed == seed }) {
			return nil, fmt.Errorf("%s: each trial needs a new seed", word)
		}
		steps = append(steps, Step{fmt.Sprint("trial ", seed), seed, parts[1], rate, duration})
	}
	return steps, nil
}

// run passes quickly through the steps that have ended, so a machine that starts again with the same ones rejoins the others.
func (m *machine) run(ctx context.Context, steps []Step) error {
	for _, t := range m.trials(ends) {
		if slices.ContainsFunc(steps, func(s Step) bool { return s.Seed == t.Plan.Seed }) {
			break
		}
		m.after = t.Plan.Seed
	}
	var wrong error
	for _, s := range steps {
		if s.Name != "deal" {
			if err := m.findProcesses(); err != nil {
				return fmt.Errorf("%s needs the step deal before it: %w", s.Name, err)
			}
		}
		switch err := m.take(ctx, s); {
		case err == ErrWrong: //nolint:errorlint // any error that wraps it has ended a step early
			wrong = err
		case err != nil:
			return err
		}
	}
	return wrong
}

func (m *machine) take(ctx context.Context, s Step) error {
	again := s.Name
	if m.after != 0 {
		again = fmt.Sprint(s.Name, " after trial ", m.after)
	}
	switch s.Name {
	case "deal":
		return m.deal(ctx)
	case "up":
		return m.up(ctx, again)
	case "load":
		return m.load(ctx)
	case "warm":
		return m.simple(ctx, again, m.WarmLimit, m.warm, func(all []seen) string { return m.unfiltered(ctx, all) })
	case "check":
		return m.check(ctx, again)
	case "down":
		return m.simple(ctx, again, time.Minute, m.down, nil)
	}
	m.after = s.Seed
	return m.trial(ctx, s)
}
