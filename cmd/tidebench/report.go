package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/testbed"
)

// judging holds the flags of the commands that judge a run.
type judging struct {
	common
	standard driver.Standard
	baseline []string
}

func (j *judging) register(cmd *cobra.Command) {
	j.common.register(cmd)
	flags := cmd.Flags()
	flags.DurationVar(&j.standard.Limit, "limit", 750*time.Millisecond, "the latency of a good answer")
	flags.BoolVar(&j.standard.Partial, "faults", false, "search with min_coverage 0, and count partial answers as good")
	flags.StringSliceVar(&j.standard.Down, "down", nil, "archives that are stopped before or during the run, and stay down")
	flags.StringSliceVar(&j.baseline, "baseline", nil, "with --down, compare with these saved logs of the same --seed with every node up")
	flags.DurationVar(&j.standard.DownFrom, "down-from", 0, "compare only from this long into the timed part, such as 30s after the last is stopped")
	flags.DurationVar(&j.standard.ClockSlack, "clock-slack", 0, "how far apart the clocks of drivers and nodes may be")
}

func (j *judging) readBaseline() (err error) {
	if len(j.baseline) > 0 {
		j.standard.Baseline, err = driver.MergeLogs(j.baseline)
	}
	return err
}

// judge prints the report of a run.
func (j *judging) judge(cmd *cobra.Command, cluster *testbed.Cluster, log *driver.Log) (passed bool, err error) {
	report, err := driver.Assess(cluster, log, j.standard)
	if err != nil {
		return false, err
	}
	if err := j.print(cmd, report); err != nil {
		return false, err
	}
	if report.All.Wrong > 0 {
		return false, fmt.Errorf("%w: %d of %d checked answers are wrong", errBroken, report.All.Wrong, report.All.Checked)
	}
	return report.Passed, nil
}

func newReportCommand() *cobra.Command {
	var j judging
	cmd := &cobra.Command{
		Use:   "report --dir D LOG...",
		Short: "Check and sum up a run that several drivers shared",
		Long:  "Check and sum up a run that several drivers shared.\n\nFirst copy the files in D/bench of every driver's machine into D/bench here.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			cluster, err := testbed.Open(j.dir)
			if err != nil {
				return err
			}
			if err := j.readBaseline(); err != nil {
				return err
			}
			log, err := driver.MergeLogs(paths)
			if err != nil {
				return err
			}
			_, err = j.judge(cmd, cluster, log)
			return err
		},
	}
	j.register(cmd)
	return cmd
}

// parseShare reads K/N.
func parseShare(text string) (number, of int, _ error) {
	if _, err := fmt.Sscanf(text, "%d/%d", &number, &of); err != nil || number < 0 || number >= of {
		return 0, 0, fmt.Errorf("--share %s: give K/N, with K from 0 to N-1", text)
	}
	return number, of, nil
}
