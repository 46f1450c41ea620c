package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newExplainCommand() *cobra.Command {
	var o searchFlags
	var limit int
	cmd := &cobra.Command{
		Use:   "explain ARCHIVE [WORD...]",
		Short: "Say why a search does or does not ask an archive",
		Long: `Run a search, and say why it did or did not ask the named archive,
and how many archives each kind of proof ruled out. An archive that may have
a match is still not needed if it is outranked: all that it has falls after the first page.`,
		Example: `  tidewater explain a0007 erosion --place "Chesapeake Bay" --since 2022`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return searchError(runExplain(cmd.Context(), &o, limit, args[0], args[1:], cmd.OutOrStdout()))
		},
	}
	o.add(cmd)
	cmd.Flags().IntVar(&limit, "limit", defaultLimit, "explain a page of this many records")
	return cmd
}

func runExplain(ctx context.Context, o *searchFlags, limit int, archive string, words []string, out io.Writer) error {
	if limit < 1 {
		return usagef("--limit must be at least 1")
	}
	search, err := o.build(ctx, words)
	if err != nil {
		return err
	}
	search.Explain, search.Why, search.Limit = true, []string{archive}, limit
	page, err := o.node.Search(ctx, search)
	if err != nil {
		return err
	}
	c := &page.Coverage
	fmt.Fprintf(out, "%s: %s.\n\n", archive, printable(c.Verdicts[archive]))
	if r := c.RuledOut; r != nil {
		fmt.Fprintf(out, "Ruled out: %d by area, %d by time, %d by properties, %d by tags, %d by words, %d by a pledge, %d as empty, %d as not searched.\n",
			r.Area, r.Time, r.Properties, r.Tags, r.Words, r.Pledge, r.Empty, r.Collections)
	}
	printCoverage(out, c)
	return nil
}
