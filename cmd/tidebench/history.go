package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/tidebench/history"
	"tidewater/internal/testing/tidebench/judge"
	"tidewater/internal/testing/tidebench/recorder"
	"tidewater/internal/testing/tidebench/testbed"
)

// recording holds the flags of the commands that record a history.
type recording struct {
	recorder.Config
	out string
}

func (r *recording) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&r.out, "out", "", "the history file to write")
	flags.Uint64Var(&r.Seed, "seed", 1, "chooses the records, searches and faults")
	flags.Float64Var(&r.Searches, "searches", 100, "searches a second")
	flags.Float64Var(&r.Writes, "writes", 40, "write requests a second")
	flags.Float64Var(&r.Probes, "probes", 0, "further writes a second to each archive, at a steady pace, which time a take-over")
	flags.Float64Var(&r.Queued, "queued", 0, "the share of writes that a node may queue")
	flags.Float64Var(&r.Hidden, "hidden", 0, "the share of records with a visibility or an embargo; half of the reads then have no token")
	flags.IntVar(&r.Ballast, "ballast", 2000, "each archive's first records that no search matches, and the most of them in a later bulk")
	flags.DurationVar(&r.Healing, "healing", time.Minute, "how long the cluster has to become whole after the load")
	flags.BoolVar(&r.SameAddress, "same-address", false, sameAddressUsage)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
}

func (r *recording) record(ctx context.Context, nodes []cluster.Node, during func(*history.Log) error) error {
	if r.Searches <= 0 || r.Writes <= 0 || r.Ballast < 0 {
		return errors.New("--searches and --writes must be above 0, and --ballast not below")
	}
	file, err := os.Create(r.out)
	if err != nil {
		return err
	}
	log := history.NewLog(file)
	err = recorder.Record(ctx, nodes, r.Config, log, func() error { return during(log) })
	return errors.Join(err, log.Flush(), file.Close())
}

func newRecordCommand() *cobra.Command {
	var r recording
	var dir, until string
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "record --dir D --out HISTORY",
		Short: "Record what clients see of a running cluster, while you cause the faults",
		Long: "Record what clients see of a running cluster, while you cause the faults.\n\n" +
			"Start them after the line \"recording\", and undo them all before --duration ends. The records stay in the cluster.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			nodes, err := runningNodes(dir)
			if err != nil {
				return err
			}
			return r.record(cmd.Context(), nodes, func(*history.Log) error {
				cmd.Println("recording for", duration)
				for end := time.Now().Add(duration); time.Now().Before(end) && clock.Sleep(cmd.Context(), min(time.Until(end), time.Second/10)); {
					if _, err := os.Stat(until); err == nil {
						break
					}
				}
				return cmd.Context().Err()
			})
		},
	}
	r.register(cmd)
	cmd.Flags().StringVar(&dir, "dir", "", "the folder with cluster.json")
	cmd.Flags().DurationVar(&duration, "duration", 3*time.Minute, "the length of the load")
	cmd.Flags().StringVar(&until, "until", "", "end the load early once this file exists")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func runningNodes(dir string) ([]cluster.Node, error) {
	bed, err := testbed.Open(dir)
	if err != nil {
		return nil, err
	}
	all := make([]int, len(bed.Nodes))
	for i := range all {
		all[i] = i
	}
	if err := bed.RequireRunning(all); err != nil {
		return nil, err
	}
	c, err := cluster.Load(dir)
	if err != nil {
		return nil, err
	}
	return c.Nodes, nil
}

func newNoteCommand() *cobra.Command {
	var copied, killed int64
	kinds := []string{history.Down, history.Up, history.Killed, history.OldDisk, history.Restore, history.AcceptLoss, history.Upgrade, history.NewProgram, history.Lost, history.Back, history.Visit}
	cmd := &cobra.Command{
		Use:   "note KIND ARCHIVE... >>NOTES",
		Short: "Print a note of a fault, for judge",
		Long: fmt.Sprintf("Print a note of a fault, for judge. Run it on the recorder's machine. KIND is one of %v.\n\n", kinds) +
			"Note down, killed, old-disk and new-program once the nodes have stopped, upgrade once no earlier release runs, and the others before the nodes start.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !slices.Contains(kinds, args[0]) {
				return fmt.Errorf("%q is none of %v", args[0], kinds)
			}
			log := history.NewLog(cmd.OutOrStdout())
			log.Add(history.Event{Fault: &history.Fault{At: log.Now(), Kind: args[0], Archives: args[1:], Copied: history.Time(copied), Killed: history.Time(killed)}})
			return log.Flush()
		},
	}
	cmd.Flags().Int64Var(&copied, "copied", 0, "for old-disk: a moment while the node stood still to be copied, in µs since 1970; 0 is an empty disk")
	cmd.Flags().Int64Var(&killed, "killed", 0, "for down and killed: when the nodes were sent SIGKILL, in µs since 1970")
	return cmd
}

func newJudgeCommand() *cobra.Command {
	var output common
	var ownClocks bool
	var mayBeUnknown []string
	cmd := &cobra.Command{
		Use:   "judge HISTORY [NOTES...]",
		Short: "Hold a history against each promise",
		Long:  "Hold a history against each promise.\n\nThe exit code is 2 after a violation, and 1 if a check had nothing to judge.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			h, err := history.Read(paths...)
			if err != nil {
				return err
			}
			report, err := judge.Judge(h, ownClocks)
			if err != nil {
				return err
			}
			if err := output.print(cmd, report); err != nil {
				return err
			}
			if violated := report.Violated(); len(violated) > 0 {
				return fmt.Errorf("%w: %q", errBroken, violated)
			}
			unknown := slices.DeleteFunc(report.Unknown(), func(c judge.Check) bool { return slices.Contains(mayBeUnknown, string(c)) })
			if len(unknown) > 0 {
				return fmt.Errorf("nothing was judged for %q", unknown)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&output.json, "json", "", "also append the report to this file, as a line of JSON")
	cmd.Flags().BoolVar(&ownClocks, "own-clocks", false, "the nodes' clocks are not the recorder's; read each from its replies")
	cmd.Flags().StringArrayVar(&mayBeUnknown, "without", nil, "a check that may have nothing to judge, such as \"old disk\"")
	return cmd
}
