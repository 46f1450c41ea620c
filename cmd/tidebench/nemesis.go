package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/history"
	"tidewater/internal/testing/tidebench/nemesis"
)

func newNemesisCommand() *cobra.Command {
	var r recording
	var faults nemesis.Config
	var binary, earlier, keep string
	var homeLease time.Duration
	spec := cluster.Spec{Adjust: func(node int, s *config.Settings) {
		if earlier != "" {
			s.Pledge = "area" // which every release knows
		}
		if nemesis.Roams(node) && !faults.TakeOver && !faults.Night && !faults.Absences {
			s.Pledge = "anything"
		}
		if homeLease > 0 {
			s.HomeLease = &homeLease
		}
		if node%2 == 1 {
			s.KeptMiB = 0 // so that it needs proofs from keepers
		}
	}}
	cmd := &cobra.Command{
		Use:   "nemesis --out HISTORY",
		Short: "Record a temporary cluster while its nodes are killed, paused, cut off and rolled back",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			least := nemesis.MinNodes
			if faults.TakeOver {
				least, spec.Mirrors, r.Probes = nemesis.MinTakeOverNodes, true, cmp.Or(r.Probes, 8)
			}
			if faults.PartTime = spec.PartTime; faults.Night {
				least = nemesis.MinNightNodes + spec.PartTime
			}
			if faults.Absences {
				least = nemesis.MinAbsenceNodes
			}
			if spec.Nodes < least {
				return fmt.Errorf("--nodes must be at least %d", least)
			}
			if faults.Members && (spec.Mirrors || spec.Shelves != nil) {
				return errors.New("--members cannot go with --mirrors or --shelves")
			}
			if binary, err = exec.LookPath(binary); err != nil {
				return err
			}
			spec.Unadmitted = earlier != ""
			c, err := cluster.NewTemporary(binary, spec)
			if err != nil {
				return err
			}
			defer func() {
				if keep != "" {
					_, stopping := c.Down(c.Processes())
					err = errors.Join(err, stopping, os.CopyFS(keep, os.DirFS(c.Dir)))
				}
				err = errors.Join(err, c.Close())
			}()
			if earlier != "" {
				c.Launcher.Binary, faults.Upgrade = earlier, binary
				if err := dropEmptySettings(c.Cluster); err != nil {
					return err
				}
			}
			ctx := cmd.Context()
			if err := c.Up(ctx, c.Launcher, c.Processes(), 90*time.Second); err != nil {
				return err
			}
			faults.Seed = r.Seed
			return r.record(ctx, c.Nodes, func(log *history.Log) error { return nemesis.Run(ctx, c, faults, log) })
		},
	}
	r.register(cmd)
	cmd.Flags().DurationVar(&homeLease, "home-lease", 0, "give every node this home_lease")
	flags := cmd.Flags()
	beside, _ := filepath.Split(os.Args[0]) // keeps a leading ./
	flags.StringVar(&binary, "tidewater", beside+"tidewater", "the program to test")
	flags.IntVar(&spec.Nodes, "nodes", 20, "the size of the cluster")
	flags.BoolVar(&spec.Mirrors, "mirrors", false, "give each node a mirror")
	flags.IntSliceVar(&spec.Shelves, "shelves", nil, "give the first archives so many shelves each")
	spec.HeadRecords = flags.Int64("head-records", 8, "about how many records a node with shelves keeps for itself")
	flags.IntVar(&spec.BasePort, "base-port", 14000, "the preferred first port")
	flags.IntVar(&faults.Rounds, "rounds", 6, "rounds of faults, of about 35 s on average")
	flags.BoolVar(&faults.Partitions, "partitions", false, "also cut links; needs root, nft and a new network namespace")
	flags.BoolVar(&faults.TakeOver, "take-over", false, "only take one machine from some archives at a time, and time how they go on")
	flags.BoolVar(&faults.Night, "night", false, "only restart members while one other is off, and all that are part-time")
	flags.BoolVar(&faults.Absences, "absences", false, "only keep members away for minutes, while their witnesses go too")
	flags.IntVar(&spec.PartTime, "part-time", 0, "make so many of the nodes part-time")
	flags.BoolVar(&faults.Members, "members", false, "also remove members, and admit them with new keys")
	flags.StringVar(&earlier, "upgrade-from", "", "the path of an earlier program, which takes the first 20 s of load")
	flags.StringVar(&keep, "keep", "", "copy the nodes' folders, with their logs, into this new folder at the end")
	return cmd
}

// dropEmptySettings removes from each node's settings those with no value, which an earlier release may not know.
func dropEmptySettings(c *cluster.Cluster) error {
	empty := regexp.MustCompile(`(?m)^\w+ = ""$`)
	for _, node := range c.Nodes {
		path := filepath.Join(c.NodeDir(node), config.SettingsFile)
		settings, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, empty.ReplaceAll(settings, nil), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
