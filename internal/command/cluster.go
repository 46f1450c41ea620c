package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
	"tidewater/internal/storage/shelf/shelver"
)

const (
	defaultClusterSize = 3
	defaultPatience    = 90 * time.Second
)

type clusterOptions struct {
	dir      string
	spec     cluster.Spec
	host     string
	patience time.Duration
}

func newClusterCommand() *cobra.Command {
	var o clusterOptions
	o.spec.HeadRecords = new(int64)
	create := &cobra.Command{
		Use: "init", Short: "Write the keys, roster and node folders of a test network", Args: cobra.NoArgs,
		Long: `Writes a test network into a folder, which can be copied to other machines.
Its nodes are public: with --hosts, anyone who reaches them can search.`,
		RunE: func(cmd *cobra.Command, _ []string) error { return runClusterInit(o, cmd.OutOrStdout()) },
	}
	up := &cobra.Command{
		Use: "up", Short: "Start the nodes that are not running, and wait until all are ready", Args: cobra.NoArgs,
		Long: `Starts the nodes that are not running, and waits until all are ready. Makes the
cluster first if the folder is new. With several hosts, run it on all of them
at once: a node is not ready until most of its witnesses have answered.

The nodes are tuned for sharing a machine, unless TIDEWATER_TUNING=off is set.`,
		RunE: func(cmd *cobra.Command, _ []string) error { return runClusterUp(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	down := &cobra.Command{
		Use: "down", Short: "Stop the nodes on this machine", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runClusterDown(o, cmd.OutOrStdout()) },
	}
	for _, cmd := range []*cobra.Command{create, up, down} {
		dirFlag(cmd, &o.dir, "the cluster's folder")
	}
	for _, cmd := range []*cobra.Command{create, up} {
		cmd.Flags().IntVar(&o.spec.BasePort, "base-port", cluster.DefaultBasePort, "first port of a new cluster; each node takes two")
		cmd.Flags().IntVar(&o.spec.PartTime, "part-time", 0, "make the last so many nodes of a new cluster part-time")
		cmd.Flags().BoolVar(&o.spec.Mirrors, "mirrors", false, "give each node of a new cluster a mirror that answers searches, on two more ports")
		cmd.Flags().IntSliceVar(&o.spec.Shelves, "shelves", nil, "give the first archives of a new cluster so many shelves each, on two more ports a shelf")
		cmd.Flags().Int64Var(o.spec.HeadRecords, "head-records", shelver.DefaultHeadRecords, "about how many records a node with shelves keeps for itself")
		cmd.Flags().IntVar(&o.spec.Copies, "shelf-copies", shelver.DefaultCopies, "how many shelves have each segment; 1 is only for tests of size")
	}
	create.Flags().IntVar(&o.spec.Nodes, "nodes", 0, "number of nodes (required)")
	cobra.CheckErr(create.MarkFlagRequired("nodes"))
	create.Flags().StringSliceVar(&o.spec.Hosts, "hosts", nil, "machines that get the nodes in turn (default: this one, on loopback)")
	up.Flags().IntVar(&o.spec.Nodes, "nodes", 0, fmt.Sprintf("number of nodes of a new cluster (default %d)", defaultClusterSize))
	up.Flags().StringVar(&o.host, "host", "", "start only the nodes of this host")
	up.Flags().DurationVar(&o.patience, "wait", defaultPatience, "give up when no node has become ready for this long")
	return newGroupCommand("cluster", "Run a test network of many nodes", create, up, down, newLaunchCommand())
}

func initCluster(o clusterOptions) (*cluster.Cluster, error) {
	if err := o.spec.Check(); err != nil {
		return nil, misuse(err)
	}
	return cluster.Init(o.dir, o.spec)
}

func runClusterInit(o clusterOptions, out io.Writer) error {
	c, err := initCluster(o)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Wrote %d nodes. Start them with: tidewater cluster up --dir %s\n", len(c.Nodes), o.dir)
	return err
}

func runClusterUp(ctx context.Context, o clusterOptions, out io.Writer) error {
	began := time.Now()
	c, err := cluster.Load(o.dir)
	if errors.Is(err, cluster.ErrNoCluster) {
		o.spec.Nodes = cmp.Or(o.spec.Nodes, defaultClusterSize)
		if o.host != "" {
			o.spec.Hosts = []string{o.host}
		}
		c, err = initCluster(o)
	}
	if err != nil {
		return err
	}
	if o.spec.Nodes != 0 && o.spec.Nodes != len(c.Nodes) {
		return fmt.Errorf("%s holds a cluster of %d nodes, not %d: leave out --nodes, or choose another folder", o.dir, len(c.Nodes), o.spec.Nodes)
	}
	nodes, err := c.On(o.host)
	if err != nil {
		return err
	}
	if err := launchInSessions(ctx, o, len(c.Shelves(o.host))+len(c.Mirrors(o.host))+len(nodes)); err != nil {
		return err
	}
	if len(nodes) == 0 {
		_, err = fmt.Fprintf(out, "The shelves and mirrors of %s are ready after %.1f s.\n", o.host, time.Since(began).Seconds())
		return err
	}
	_, err = fmt.Fprintf(out, "%d nodes are ready after %.1f s. The first is at %s\n", len(nodes), time.Since(began).Seconds(), nodes[0].URL)
	return err
}

func runClusterDown(o clusterOptions, out io.Writer) error {
	c, err := cluster.Load(o.dir)
	if err != nil {
		return err
	}
	stopped, err := c.Down(c.Nodes)
	_, mirrorsErr := c.Down(append(c.Mirrors(""), c.Shelves("")...)) // last, so that writes in progress can finish
	if err = errors.Join(err, mirrorsErr); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Stopped %d nodes.\n", stopped)
	return err
}
