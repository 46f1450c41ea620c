package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/memory"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/simulation"
)

type simulateOptions struct {
	output
	worldFlags
	plan    simulation.Plan
	rates   []float64
	mirrors bool
	down    float64
	setUp   time.Duration
	idle    []time.Duration
	profile string
	trace   string

	began time.Time
}

func newSimulateCommand() *cobra.Command {
	var o simulateOptions
	cmd := &cobra.Command{
		Use:   "simulate DIR",
		Short: "Run an alliance on simulated Internet links, and check every answer",
		Long: `Run an alliance on simulated Internet links, and check every answer.

DIR is from "tidebench abridge". The alliance is set up, is left idle, and gets each --rate. With --down, it then
loses machines and gets each rate again. All times are virtual, and the same flags give the same figures.

` + links.Usage,
		Example: "  tidebench simulate c100m --links profile --mirrors --down 2\n  tidebench simulate c100m --links thin,fast=30 --idle 1m,1m",
		Args:    cobra.ExactArgs(1),
		RunE:    o.run,
	}
	o.output.register(cmd)
	o.worldFlags.register(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&o.mirrors, "mirrors", false, "give every node a mirror, and not only those on geostationary lines")
	flags.Float64SliceVar(&o.rates, "rate", []float64{2000}, "searches a second")
	flags.Float64Var(&o.plan.Writes, "writes", 5, "records written for each search")
	flags.BoolVar(&o.plan.BusyPlanners, "busy-planners", false, "send most of the searches of each region to a few of its nodes")
	flags.Float64Var(&o.down, "down", 0, "the percentage of nodes, and of mirrors, to stop for the second round")
	flags.DurationVar(&o.setUp, "set-up", 2*time.Minute, "the longest wait for every machine to be ready")
	flags.DurationSliceVar(&o.idle, "idle", nil, "measure the idle alliance for each of these times; in its first minute it still changes witnesses")
	flags.DurationVar(&o.plan.Lead, "lead", 35*time.Second, "writes alone before each rate; over 30s, so that stopped nodes' leases end")
	flags.DurationVar(&o.plan.Warmup, "warmup", 2*time.Second, "untimed searches before each rate")
	flags.DurationVar(&o.plan.Duration, "duration", 5*time.Second, "timed searches at each rate")
	flags.StringVar(&o.profile, "pprof", "", "write profiles of the simulation itself, to this name with .cpu and with .heap")
	flags.StringVar(&o.trace, "trace", "", "append each timed search to this file, with its requests, as a line of JSON")
	return cmd
}

func (o *simulateOptions) run(cmd *cobra.Command, args []string) (err error) {
	p := o.plan
	if slices.ContainsFunc(o.rates, func(rate float64) bool { return !(rate > 0 && rate <= 1e5) }) || !(p.Writes >= 0 && p.Writes <= 1e3) ||
		!(o.down >= 0 && o.down <= 50) || p.Duration <= 0 || p.Lead <= 0 || min(p.Warmup, slices.Min(append(o.idle, 0)), o.setUp) < 0 {
		return errors.New("--rate must be above 0 and at most 100,000, --writes from 0 to 1,000, --down from 0 to 50, --duration and --lead above 0, and no time below 0")
	}
	if os.Getenv("GOMEMLIMIT") == "" { // the heap would otherwise grow to twice what 1,000 members hold
		debug.SetMemoryLimit(memory.Physical() / 8 * 7)
	}
	if o.began = time.Now(); o.profile != "" {
		file, err := os.Create(o.profile + ".cpu")
		if err := errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
			return err
		}
		defer file.Close()
		defer pprof.StopCPUProfile()
	}
	c, err := abridged.Open(args[0])
	if errors.Is(err, abridged.ErrNone) {
		return fmt.Errorf("%w; `tidebench abridge` makes one", err)
	} else if err != nil {
		return err
	}
	world, err := o.world(c.Corpus)
	if err != nil {
		return errors.Join(err, c.Close())
	}
	a, err := simulation.New(c, world, o.mirrors, o.seed)
	if err != nil {
		return errors.Join(err, c.Close())
	}
	return errors.Join(o.play(cmd, a), o.profileHeap(), a.Close(), c.Close())
}

func (o *simulateOptions) profileHeap() error {
	if o.profile == "" {
		return nil
	}
	runtime.GC()
	var profile bytes.Buffer
	return errors.Join(pprof.WriteHeapProfile(&profile), os.WriteFile(o.profile+".heap", profile.Bytes(), 0o600))
}

func (o *simulateOptions) play(cmd *cobra.Command, a *simulation.Alliance) error {
	ctx := cmd.Context()
	if err := a.SetUp(ctx, o.setUp); err != nil {
		return err
	}
	if err := o.show(cmd, "set-up", a.Readiness()); err != nil {
		return err
	}
	for _, period := range o.idle {
		idle, err := a.Idle(ctx, period)
		if err != nil {
			return err
		}
		if err := o.show(cmd, "idle", idle); err != nil {
			return err
		}
	}
	if err := o.offer(cmd, a, "all up"); err != nil || o.down == 0 {
		return err
	}
	a.Stop(o.down / 100)
	return o.offer(cmd, a, fmt.Sprintf("%g%% down", o.down))
}

func (o *simulateOptions) offer(cmd *cobra.Command, a *simulation.Alliance, stage string) error {
	for _, o.plan.Rate = range o.rates {
		result, err := a.Run(cmd.Context(), o.plan)
		if err != nil {
			return err
		}
		if err := errors.Join(o.show(cmd, stage, result), o.writeTraces(result)); err != nil {
			return err
		}
		if result.All.Wrong > 0 {
			return fmt.Errorf("%w: %d of %d answers are wrong", errBroken, result.All.Wrong, result.All.Checked)
		}
	}
	return nil
}

func (o *simulateOptions) writeTraces(result *simulation.Result) error {
	if o.trace == "" {
		return nil
	}
	file, err := os.OpenFile(o.trace, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	for trace := range result.Traces {
		err = cmp.Or(err, json.NewEncoder(file).Encode(trace))
	}
	return errors.Join(err, file.Close())
}

// staged is the result of one stage of a simulation.
type staged struct {
	Links   string       `json:"links"`
	World   uint64       `json:"world"`
	Mirrors bool         `json:"mirrors"`
	Stage   string       `json:"stage"`
	Result  fmt.Stringer `json:"result"`
}

func (s staged) String() string { return fmt.Sprintf("== %s\n%v\n", s.Stage, s.Result) }

func (o *simulateOptions) show(cmd *cobra.Command, stage string, result fmt.Stringer) error {
	cmd.PrintErrf("%.0f s of real time so far\n", time.Since(o.began).Seconds())
	return o.print(cmd, staged{o.links, o.seed, o.mirrors, stage, result})
}
