package fleet

import (
	"context"
	"fmt"
	"regexp"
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

var stepNames = []string{"measure", "deal", "up", "load", "warm", "check", "down"}

// kindOf returns a step's name without the number of its try.
func kindOf(step string) string {
	kind, _, _ := strings.Cut(step, "/")
	return kind
}

var laterTry = regexp.MustCompile(`^[a-z]+/[2-9]$`)

// ParseSteps reads words, further tries as in load/2, and trials as SEED/MIX/RATE/DURATION.
func ParseSteps(words []string) (steps []Step, _ error) {
	for _, word := range words {
		if slices.Contains(stepNames, word) || slices.Contains(stepNames, kindOf(word)) && laterTry.MatchString(word) {
			steps = append(steps, Step{Name: word})
			continue
		}
		parts := append(strings.Split(word, "/"), "", "", "")
		seed, _ := strconv.ParseUint(parts[0], 10, 64) // each is zero if it is not valid
		rate, _ := strconv.ParseFloat(parts[2], 64)
		duration, _ := time.ParseDuration(parts[3])
		if strings.Count(word, "/") != 3 || seed == 0 || !(rate > 0 && rate <= 1e6) || duration < time.Second {
			return nil, fmt.Errorf("%q is no step: give %s, a further try such as load/2, or a trial as SEED/MIX/RATE/DURATION, such as 71/field/2000/10m", word, strings.Join(stepNames, ", "))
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
	for _, t := range m.trials(begins) { // one that was broken off is summed up first
		if name := fmt.Sprint("trial ", t.Plan.Seed); m.marks.named(name+ends) == nil && !slices.ContainsFunc(steps, func(s Step) bool { return s.Name == name }) {
			steps = slices.Insert(slices.Clone(steps), 0, Step{Name: name, Seed: t.Plan.Seed})
		}
	}
	for _, t := range m.trials(ends) {
		if slices.ContainsFunc(steps, func(s Step) bool { return s.Seed == t.Plan.Seed }) {
			break
		}
		m.after = t.Plan.Seed
	}
	var wrong error
	for _, s := range steps {
		if m.isSpare(m.self) {
			m.log.Info("this machine is a spare, and may be given back")
			break
		}
		if kind := kindOf(s.Name); kind != "measure" && kind != "deal" {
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
	switch kindOf(s.Name) {
	case "measure":
		return m.measure(ctx, s.Name, func(_, ended *mark, all []seen) error {
			ended.Text = m.speeds(ended, m.measured(ended, all))
			return nil
		})
	case "deal":
		return m.deal(ctx, s.Name)
	case "up":
		return m.up(ctx, again)
	case "load":
		return m.load(ctx, s.Name)
	case "warm":
		return m.simple(ctx, again, m.WarmLimit, m.warm, func(all []seen) string { return m.unfiltered(ctx, all) })
	case "check":
		return m.check(ctx, again)
	case "down":
		return m.simple(ctx, again, time.Minute, func(ctx context.Context, _ func(bool)) error { return m.down(ctx) }, nil)
	}
	m.after = s.Seed
	return m.trial(ctx, s)
}
