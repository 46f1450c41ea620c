package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/testing/tidebench/fleet"
)

type hostsOptions struct {
	dealing
	fleet.Config
	background bool
}

func newHostsCommand() *cobra.Command {
	var o hostsOptions
	cmd := &cobra.Command{
		Use:   "hosts --dir D --hosts FILE --host NAME --secret WORD STEP...",
		Short: "Lay out, load, measure and check an alliance on several machines",
		Long: `Lay out, load, measure and check an alliance on several machines.

Run it on all of them at about the same time, with the same steps and flags but for --host. The steps are:

  measure                  time each machine, and name those that lose most time to their hosts
  deal                     measure each machine, and lay the alliance out by their speed and disks
  up                       start the processes
  load                     load the corpus, and wait for the folds of archives with shelves
  warm                     wait until every word filter is in use; only a trial warms the caches
  SEED/MIX/RATE/DURATION   a trial, with a new seed
  check                    judge the samples of all trials since the last check
  down                     stop the processes

Later steps can be given in a later command, and a step is tried again as load/2.
Every driver keeps the files status and report in --out.`,
		Example: "  tidebench hosts --dir net --hosts machines.txt --host $(hostname) --secret kelp --records 1000000000 --background \\\n" +
			"    deal up load warm 70/field/500/90s 71/field/2000/10m 72/holdout/2000/2m check",
		Args: cobra.MinimumNArgs(1),
		RunE: o.run,
	}
	o.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the cluster's folder on this machine, which is empty before the first step")
	flags.StringSliceVar(&o.SpareDirs, "spare-dir", nil, "a folder on a further disk, for the processes that do not fit in --dir")
	flags.StringVar(&o.Out, "out", "", "the folder for the status, the report and the log (default: --dir)")
	flags.StringVar(&o.Host, "host", "", "this machine's name in --hosts")
	flags.StringVar(&o.Secret, "secret", "", "a word that only this run's machines know, since they pass its keys to each other")
	flags.IntVar(&o.Port, "port", 9990, "on which the machines reach each other, by TCP and UDP; not among those from --base-port on")
	flags.StringVar(&o.Program, "program", "", "the tidewater to measure (default: the one beside this program)")
	flags.BoolVar(&o.background, "background", false, "return at once, and go on with the output in the file log")
	flags.BoolVar(&o.Replace, "replace", false, "end any earlier command on this machine, and go on from where it was; a trial is broken off")
	flags.DurationVar(&o.Patience, "patience", 30*time.Second, "after so much silence a machine is lost; at the start, after three times as much")
	flags.DurationVar(&o.Measure, "measure", 15*time.Second, "how long each machine is measured")
	flags.DurationVar(&o.LoadLimit, "load-limit", 30*time.Minute, "go on without the archives that are not loaded by then")
	flags.DurationVar(&o.Settle, "settle", 30*time.Second, "time no search sooner after the load, as answers may rightly lack it until then")
	flags.DurationVar(&o.WarmLimit, "warm-limit", 3*time.Minute, "go on without the word filters that are not in use by then")
	flags.DurationVar(&o.Plan.Warmup, "warmup", 10*time.Second, "untimed load before each trial")
	flags.Float64Var(&o.Plan.Writes, "writes", 5, "records written for each search")
	flags.IntVar(&o.Plan.Sample, "sample", 600, "about how many answers of each trial to check")
	flags.DurationVar(&o.Standard.Limit, "limit", 750*time.Millisecond, "the latency of a good answer")
	flags.DurationVar(&o.Standard.ClockSlack, "clock-slack", 100*time.Millisecond, "how far apart the machines' clocks may be")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("host"), cmd.MarkFlagRequired("secret")))
	return cmd
}

func (o *hostsOptions) run(cmd *cobra.Command, words []string) error {
	steps, err := fleet.ParseSteps(words)
	if err != nil {
		return err
	}
	if o.Secret == "" || o.Patience < time.Second || o.Plan.Warmup < 0 || !(o.Plan.Writes >= 0) {
		return errors.New("--secret must not be empty, --patience at least 1s, and --warmup and --writes not below 0")
	}
	if o.Hosts, err = o.readHosts(); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if o.Program, err = exec.LookPath(cmp.Or(o.Program, filepath.Join(filepath.Dir(self), "tidewater"))); err != nil {
		return err
	}
	o.Config.Alliance, o.Out = o.dealing.Alliance, cmp.Or(o.Out, o.Dir)
	if err := o.Check(); err != nil {
		return err
	}
	if o.background {
		return o.detach(self)
	}
	err = fleet.Run(cmd.Context(), o.Config, steps, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	if report, absent := os.ReadFile(filepath.Join(o.Out, "report")); absent == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s", report)
	}
	if errors.Is(err, fleet.ErrWrong) {
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	return err
}

// detach runs the same command in a session of its own.
func (o *hostsOptions) detach(self string) error {
	if err := os.MkdirAll(o.Out, 0o750); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(o.Out, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	again := exec.Command(self, append(os.Args[1:], "--background=false")...)
	again.Stderr, again.SysProcAttr = log, &syscall.SysProcAttr{Setsid: true}
	return again.Start()
}
