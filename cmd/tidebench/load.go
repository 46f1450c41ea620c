package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/load"
	"tidewater/internal/testing/tidebench/testbed"
)

type loadOptions struct {
	common
	load.Options
	spec  corpus.Spec
	quiet bool
}

func newLoadCommand() *cobra.Command {
	var o loadOptions
	cmd := &cobra.Command{
		Use:     "load --dir D --records N",
		Short:   "Load a generated corpus into a running cluster",
		Example: "  tidebench load --dir net --records 1000000",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	o.register(cmd)
	flags, usual := cmd.Flags(), load.Defaults()
	flags.Int64Var(&o.spec.Records, "records", 1_000_000, "records in the whole cluster")
	flags.StringVar(&o.spec.Name, "corpus", corpus.Field, "field, with the traits of real collections, the tidier standard, or measured, which adds properties to field")
	flags.Int64Var(&o.spec.Most, "most", 0, "cap each archive near this many records, such as what one disk holds")
	flags.Uint64Var(&o.spec.Seed, "seed", 1, "of the corpus")
	flags.IntVar(&o.Batch, "batch", 0, "records a request (default 2000, or 40000 for an archive of 200000 or more)")
	flags.BoolVar(&o.AsArrived, "as-arrived", false, "do not sort the records of large archives by region and time first")
	flags.BoolVar(&o.ThroughNodes, "through-nodes", false, "send every archive without shelves to its node as NDJSON, and build none for it")
	flags.IntVar(&o.AtOnce, "at-once", usual.AtOnce, "archives being loaded at one time; 0 is all, which is slower")
	flags.IntVar(&o.Connections, "connections", usual.Connections, "requests in flight")
	flags.IntVar(&o.PerArchive, "per-archive", usual.PerArchive, "the most requests in flight to one node")
	flags.BoolVar(&o.quiet, "quiet", false, "show no progress bar")
	return cmd
}

type loadResult struct {
	Records    int64   `json:"records"`
	Nodes      int     `json:"nodes"`
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"node_cpu_seconds"` // of the nodes on this machine, until the last acknowledgement
}

func (r loadResult) String() string {
	text := fmt.Sprintf("loaded %d records into %d nodes in %.1f s: %.0f a second", r.Records, r.Nodes, r.Seconds, float64(r.Records)/r.Seconds)
	if r.CPUSeconds > 0 {
		text += fmt.Sprintf(", %.0f for each CPU second of the nodes so far", float64(r.Records)/r.CPUSeconds)
	}
	return text
}

func (o *loadOptions) run(cmd *cobra.Command) error {
	if min(o.Connections, o.PerArchive) < 1 || o.Batch < 1 && cmd.Flags().Changed("batch") || o.AtOnce < 0 {
		return errors.New("--batch, --connections and --per-archive must be at least 1, and --at-once at least 0")
	}
	cluster, err := testbed.Open(o.dir)
	if err != nil {
		return err
	}
	o.spec.Archives = len(cluster.Nodes)
	c, err := corpus.New(o.spec)
	if err != nil {
		return err
	}
	result := loadResult{Nodes: len(cluster.Nodes), Records: c.Records}
	bar := progressbar.NewOptions64(result.Records, progressbar.OptionSetWriter(cmd.ErrOrStderr()), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(time.Second), progressbar.OptionClearOnFinish(), progressbar.OptionSetVisibility(!o.quiet))
	o.Progress = func(records int) { _ = bar.Add(records) } // a bar that cannot be drawn is no reason to stop
	before, began := cluster.Processes(), time.Now()
	loader, err := load.New(cmd.Context(), cluster, c, o.Options)
	if err != nil {
		return err
	}
	if err := loader.Run(cmd.Context()); err != nil {
		return err
	}
	result.Seconds, result.CPUSeconds = time.Since(began).Seconds(), cluster.Processes().CPUSince(before)
	return o.print(cmd, result)
}
