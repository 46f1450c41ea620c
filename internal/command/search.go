package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
)

var errPartial = errors.New("the answer is partial: records that match may be missing")

// defaultLimit is how many records a search shows.
const defaultLimit = 20

type searchOptions struct {
	searchFlags
	limit int
	json  bool
}

func newSearchCommand() *cobra.Command {
	var o searchOptions
	cmd := &cobra.Command{
		Use:   "search [WORD...]",
		Short: "Search every archive, and report which ones answered",
		Long: `Search every archive, and report which ones answered.

All the words must occur, or with --match any, one of them.
Also understood: OR, NOT, (parentheses), "a phrase"
and prefix*. Quote these from the shell.

Exit codes: 0 for a complete answer, 3 for a partial one, 1 for a refusal or an error.`,
		Example: `  tidewater search erosion --place "Chesapeake Bay" --since 2022
  tidewater search '"oil sheen" NOT diesel' --bbox=-77,36,-75,39 --sort relevance`,
		RunE: func(cmd *cobra.Command, words []string) error {
			return searchError(runSearch(cmd.Context(), &o, words, cmd.OutOrStdout()))
		},
	}
	o.add(cmd)
	f := cmd.Flags()
	f.IntVar(&o.limit, "limit", defaultLimit, "show at most this many records")
	o.addSort(cmd)
	f.BoolVar(&o.search.Count, "count", false, "count all the matches")
	f.BoolVar(&o.search.Unplaced, "unplaced", false, "count the records with no position as part of the answer, so that its coverage has their archives too")
	f.BoolVar(&o.json, "json", false, "print the node's replies, one line for each page of up to 1,000 records")
	f.BoolVar(&o.search.Highlight, "highlight", false, "with --json, each record has the passage that matched")
	return cmd
}

func runSearch(ctx context.Context, o *searchOptions, words []string, out io.Writer) error {
	if o.limit < 1 {
		return usagef("--limit must be at least 1")
	}
	search, err := o.build(ctx, words)
	if err != nil {
		return err
	}
	if !o.json {
		search.Highlight = search.Q != ""
	}
	var pages []*client.Page
	for left := o.limit; left > 0 && (pages == nil || search.Cursor != ""); {
		search.Limit = min(left, query.MaxLimit)
		page, err := o.node.Search(ctx, search)
		if !o.json && search.Highlight && lacksSnippets(err) {
			search.Highlight = false
			page, err = o.node.Search(ctx, search)
		}
		if err != nil {
			return err
		}
		pages, left = append(pages, page), left-len(page.Features)
		if o.json {
			fmt.Fprintf(out, "%s\n", printableJSON(page.JSON))
			page.JSON, page.Features = nil, nil // a million records would take gigabytes
		}
		search.Cursor, search.Count, search.Unplaced = page.Next, false, false
	}
	if !o.json {
		printPages(out, pages, sortedProperty(search.SortBy))
		printExpanded(out, pages[0].JSON)
		printUnplaced(ctx, out, o.node, search, pages[0])
		printCorrections(ctx, out, o.node, strings.Join(words, " "), search, pages[0])
	}
	return outcome(pages...)
}

// outcome is nil only if every page is complete.
func outcome(pages ...*client.Page) (err error) {
	for _, page := range pages {
		if page.Coverage.Status == coverage.Refused {
			return fmt.Errorf("refused: %s", page.Refusal)
		}
		if page.Coverage.Status != coverage.Complete {
			err = errPartial
		}
	}
	return err
}
