package main

import (
	"fmt"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/abridged"
)

func newAbridgeCommand() *cobra.Command {
	var spec abridged.Spec
	cmd := &cobra.Command{
		Use:     "abridge DIR",
		Short:   "Prepare a corpus for simulate: whole summaries, and the records that its searches can return",
		Example: "  tidebench abridge c100m --records 100000000 --seed 5521",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			bar := progressbar.NewOptions(spec.Corpus.Archives, progressbar.OptionSetWriter(cmd.ErrOrStderr()), progressbar.OptionShowCount(),
				progressbar.OptionSetDescription("archives, the largest first"), progressbar.OptionSetPredictTime(false), progressbar.OptionClearOnFinish())
			if err := abridged.Make(spec, args[0], func() { _ = bar.Add(1) }); err != nil {
				return err
			}
			c, err := abridged.Open(args[0])
			if err != nil {
				return err
			}
			defer c.Close()
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The stores hold %d of the %d records.\n", c.Held(), c.Records)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&spec.Corpus.Name, "corpus", corpus.Field, "field, standard or measured")
	flags.IntVar(&spec.Corpus.Archives, "nodes", 1000, "members of the alliance")
	flags.Int64Var(&spec.Corpus.Records, "records", 10_000_000, "in all archives together")
	flags.Uint64Var(&spec.Corpus.Seed, "seed", 1, "of the corpus and the searches")
	flags.StringVar(&spec.Mix, "mix", "", "the searches, as for run (default: the corpus's own)")
	flags.IntVar(&spec.Searches, "searches", 6000, "how many different ones a simulation has")
	return cmd
}
