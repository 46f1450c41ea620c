package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tidewater/internal/search/coverage"
)

func newExplainCommand() *cobra.Command {
	var o searchFlags
	var limit int
	cmd := &cobra.Command{
		Use:   "explain ARCHIVE [WORD...]",
		Short: "Say why a search does or does not ask an archive",
		Long: `Run a search, and say why it did or did not ask the named archive,
how many archives each kind of proof ruled out, and which requests were slowest. An archive that may have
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
	return printRequests(out, archive, c.Requests)
}

// printRequests lists the requests to one archive, and the slowest of the others.
func printRequests(out io.Writer, archive string, requests []coverage.Request) error {
	const slowest = 5
	if len(requests) == 0 {
		return nil
	}
	slices.SortStableFunc(requests, func(a, b coverage.Request) int { return cmp.Compare(b.WaitedMS, a.WaitedMS) })
	fmt.Fprintf(out, "\nThe slowest requests, of %d, in milliseconds:\n", len(requests))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TO\tFOR\tSENT AT\tWAITED\tROUND TRIP\tOUTCOME")
	for i, r := range requests {
		if i >= slowest && r.Archive != archive {
			continue
		}
		to, outcome := r.Archive, "no reply"
		if r.Mirror {
			to += "'s mirror"
		}
		if r.Relayed {
			to += ", relayed"
		}
		if r.Replied {
			outcome = "replied"
		}
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%.1f\t%s\n", printable(to), printable(r.For), r.SentMS, r.WaitedMS, r.RoundTripMS, printable(cmp.Or(string(r.Failure), outcome)))
	}
	return table.Flush()
}
