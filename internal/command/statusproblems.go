package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/client"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// askEach has a node ask some archives for next to nothing.
func askEach(ctx context.Context, node client.Client, archives []string) (*client.Page, error) {
	probe := client.Search{Limit: 1, IDs: []string{"-"}, Collections: archives, Count: true, Explain: true}
	for _, archive := range archives { // one in after is asked whatever its manifest says
		probe.After = append(probe.After, planner.Token{Archive: archive}.String())
	}
	return node.Search(ctx, probe)
}

var reasonsInWords = map[coverage.Reason]string{
	coverage.Unreachable: "there is no link to it, so it is stopped, cut off, or cannot open its disk",
	coverage.TimedOut:    "it has a link, but does not reply in time",
	coverage.Busy:        "it is overloaded",
	coverage.Recovering:  "it is recovering, and its own /readyz says why",
	coverage.Unsupported: "its release cannot work with this node's",
	coverage.Failed:      "it fails, and its log says why",
}

// memberProblems says why each other member that answers no search does not, as far as the node can find out.
func memberProblems(ctx context.Context, node client.Client, network schema.Network) map[string]string {
	var others []string
	for _, m := range network.Members {
		if m.Archive != network.Archive {
			others = append(others, m.Archive)
		}
	}
	if others == nil {
		return nil
	}
	page, err := askEach(ctx, node, others)
	if err != nil {
		return nil
	}
	said, problems := map[string]string{}, map[string]string{}
	for _, request := range page.Coverage.Requests {
		if request.Said != "" {
			said[request.Archive] = fmt.Sprintf("it is not ready, and says %q", request.Said)
		}
	}
	for _, m := range page.Coverage.Missing {
		if why := cmp.Or(said[m.Archive], reasonsInWords[m.Reason]); why != "" {
			problems[m.Archive] = why
		}
	}
	return problems
}

// printProblems gives a line to each cause.
func printProblems(out io.Writer, problems map[string]string) {
	archives := map[string][]string{}
	for _, archive := range slices.Sorted(maps.Keys(problems)) {
		archives[problems[archive]] = append(archives[problems[archive]], archive)
	}
	for _, why := range slices.Sorted(maps.Keys(archives)) {
		fmt.Fprintln(out, printable(fmt.Sprintf("No answer from %s: %s.", strings.Join(archives[why], ", "), why)))
	}
}
