package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/fanout"
)

func newRequestsCommand() *cobra.Command {
	var plan fanout.Plan
	cmd := &cobra.Command{
		Use:     "requests",
		Short:   "Count the requests of each kind of search, with no cluster",
		Example: "  tidebench requests --records 100000000\n  tidebench requests --records 60000000000 --sample 48 --scan 0.01 --abridge",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := fanout.Count(plan)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&plan.Corpus.Name, "corpus", corpus.Field, "field, standard or measured")
	flags.IntVar(&plan.Corpus.Archives, "nodes", 1000, "members of the alliance")
	flags.Int64Var(&plan.Corpus.Records, "records", 10_000_000, "in all archives together")
	flags.Int64Var(&plan.Corpus.Most, "most", 0, "the most records in one archive, or 0 for no limit")
	flags.Uint64Var(&plan.Corpus.Seed, "seed", 1, "of the corpus, the searches and the writes")
	flags.StringVar(&plan.Mix, "mix", "", "the searches, as for run (default: the corpus's own)")
	flags.IntVar(&plan.Searches, "searches", 6000, "how many to count")
	flags.Float64Var(&plan.Rate, "writes", 10_000, "records written each second before the searches")
	flags.DurationVar(&plan.Writing, "writing", 10*time.Minute, "for how long, in virtual time")
	flags.BoolVar(&plan.Sites, "sites", false, "put the members at three sites, 80 to 200 ms apart")
	flags.IntVar(&plan.Sample, "sample", 0, "summarise only this many archives, and count only contenders")
	flags.Float64Var(&plan.Scan, "scan", 1, "with --sample: the share of each archive in which pages are looked for")
	flags.BoolVar(&plan.Abridge, "abridge", false, "summarise only the words that are searched: much faster, but sizes are too low")
	return cmd
}
