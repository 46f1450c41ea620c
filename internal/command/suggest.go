package command

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
)

func newSuggestCommand() *cobra.Command {
	var node client.Client
	var scope client.Search
	cmd := &cobra.Command{
		Use:     "suggest WORD...",
		Short:   "Complete or correct words, by those that the archives have",
		Example: "  tidewater suggest coastal errosion",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, words []string) error {
			suggestions, err := node.Suggest(cmd.Context(), strings.Join(words, " "), scope)
			for _, s := range suggestions {
				fmt.Fprintln(cmd.OutOrStdout(), printable(s.Text))
			}
			return err
		},
	}
	addNodeFlags(cmd, &node)
	cmd.Flags().StringSliceVar(&scope.Collections, "archive", nil, "take the words of only these archives")
	return cmd
}

// fewMatches is the most with which a search may have been misspelt.
const fewMatches = 2

// printCorrections offers other words for a search that has found little, unless its own are the likeliest.
func printCorrections(ctx context.Context, out io.Writer, node client.Client, typed string, search client.Search, page *client.Page) {
	if typed == "" || len(page.Features) > fewMatches || page.Next != "" || page.Refusal != "" {
		return
	}
	typed += " "                                       // its last word is finished
	suggestions, _ := node.Suggest(ctx, typed, search) // the answer is whole without them
	var others []string
	for _, s := range suggestions[:min(len(suggestions), 3)] {
		if s.Text == typed {
			break
		}
		others = append(others, strings.TrimSpace(s.Text))
	}
	if others != nil {
		fmt.Fprintln(out, printable("Did you mean: "+strings.Join(others, "; ")))
	}
}
