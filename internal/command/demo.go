package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
	"tidewater/internal/local/demo"
)

type demoOptions struct {
	nodes   int
	records int64
}

func newDemoCommand() *cobra.Command {
	var o demoOptions
	cmd := &cobra.Command{
		Use: "demo", Short: "Start and load a small network, show a search, and serve until interrupted", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runDemo(cmd.Context(), o, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().IntVar(&o.nodes, "nodes", 24, "number of nodes")
	cmd.Flags().Int64Var(&o.records, "records", 200_000, "number of records in all")
	return cmd
}

func runDemo(ctx context.Context, o demoOptions, out, progress io.Writer) (err error) {
	if o.nodes < 1 || o.records < int64(o.nodes) {
		return usagef("--nodes must be at least 1, and --records at least that")
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if strings.Contains(binary, "go-build") { // `go run` passes no signal on, and would leave us behind
		var stop context.CancelFunc
		ctx, stop = context.WithCancel(ctx)
		go stopWithParent(ctx, stop)
		defer stop()
	}
	c, err := demo.Start(ctx, binary, o.nodes, o.records, progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := showExample(ctx, c.Nodes, out, progress); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nThe map is at %s/map/ and the nodes' folders are in %s\nPress Ctrl-C to stop the nodes and remove the folders.\n", c.Nodes[0].URL, c.Dir)
	<-ctx.Done()
	return nil
}

// showExample runs the search command as a user would.
func showExample(ctx context.Context, nodes []cluster.Node, out, progress io.Writer) error {
	const word, place, since = "erosion", "Chesapeake Bay", "2022"
	var o searchOptions
	cmd := &cobra.Command{}
	o.add(cmd)
	if err := cmd.ParseFlags([]string{"--url", nodes[0].URL, "--place", place, "--since", since}); err != nil {
		return err
	}
	search, err := o.build(ctx, []string{word})
	if err != nil {
		return err
	}
	fmt.Fprintln(progress, "Waiting for the archives' summaries to spread.")
	if err := demo.AwaitSpread(ctx, nodes, search); err != nil {
		return err
	}
	fmt.Fprintf(out, "\n$ tidewater search %s --place %q --since %s --count --limit 10 --url %s\n", word, place, since, nodes[0].URL)
	o.limit, o.search.Count = 10, true
	if err := runSearch(ctx, &o, []string{word}, out); !errors.Is(err, errPartial) {
		return err
	}
	return nil // the output says so, and a slow machine is no reason to stop
}

func stopWithParent(ctx context.Context, stop func()) {
	for parent := os.Getppid(); os.Getppid() == parent && ctx.Err() == nil; {
		time.Sleep(250 * time.Millisecond)
	}
	stop()
}
