package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/tuning"
	"tidewater/internal/local/cluster"
)

// sessionSize is how many of a cluster's processes share a session. Linux divides
// CPU between sessions first. With one for each of 1,000 busy nodes, a shell or a
// client gets a thousandth of the machine. With one for all, each node weighs so
// little that the kernel stops balancing them, and leaves a sixth of the cores idle.
func sessionSize() int {
	if !tuning.Wanted() {
		return math.MaxInt32
	}
	return 48
}

// launchInSessions starts the processes of o's host, and waits until they are ready.
func launchInSessions(ctx context.Context, o clusterOptions, processes int) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for first := 0; first < processes; first += sessionSize() {
		group.Go(func() error {
			var said strings.Builder
			cmd := exec.CommandContext(ctx, binary, "cluster", "launch",
				"--dir="+o.dir, "--host="+o.host, "--wait="+o.patience.String(), fmt.Sprint("--first=", first))
			cmd.Stderr, cmd.SysProcAttr = &said, &syscall.SysProcAttr{Setsid: true}
			err := cmd.Run()
			if said.Len() > 0 {
				err = errors.New(strings.TrimSpace(strings.TrimPrefix(said.String(), errorPrefix)))
			}
			return cmp.Or(ctx.Err(), err)
		})
	}
	return group.Wait()
}

// newLaunchCommand is one session's side of launchInSessions.
func newLaunchCommand() *cobra.Command {
	var o clusterOptions
	var first uint
	cmd := &cobra.Command{
		Use: "launch", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runLaunch(cmd.Context(), o, int(first)) },
	}
	dirFlag(cmd, &o.dir, "the cluster's folder")
	cmd.Flags().StringVar(&o.host, "host", "", "")
	cmd.Flags().DurationVar(&o.patience, "wait", defaultPatience, "")
	cmd.Flags().UintVar(&first, "first", 0, "")
	return cmd
}

func runLaunch(ctx context.Context, o clusterOptions, first int) error {
	c, err := cluster.Load(o.dir)
	if err != nil {
		return err
	}
	nodes, hostErr := c.On(o.host)
	binary, err := os.Executable()
	if err = errors.Join(hostErr, err); err != nil {
		return err
	}
	all := slices.Concat(c.Shelves(o.host), c.Mirrors(o.host), nodes)
	share := all[min(first, len(all)):min(first+sessionSize(), len(all))]
	return c.Up(ctx, cluster.Launcher{Binary: binary, Neighbours: len(all), Detached: true}, share, o.patience)
}
