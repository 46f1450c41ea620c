package command

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"tidewater/internal/client"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// filterOf joins the conditions of --where, each of which must be whole. It warns of names
// that no archive lists, so that a mistyped one does not pass for a search with no matches.
func filterOf(ctx context.Context, conditions []string, node client.Client, warnings io.Writer) (string, error) {
	var names []string
	for _, condition := range conditions {
		q, err := cql2.Text(condition)
		if err != nil {
			return "", usagef("--where: %w", err)
		}
		for _, name := range propertiesOf(q) {
			if !record.IsCore(name) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	if len(names) > 0 {
		if listed, err := node.Queryables(ctx); err == nil { // otherwise the search will say what is wrong
			warnOfUnlisted(warnings, names, listed, client.Shown(node.URL))
		}
	}
	if len(conditions) <= 1 {
		return strings.Join(conditions, ""), nil
	}
	return "(" + strings.Join(conditions, ") AND (") + ")", nil
}

func propertiesOf(q *query.Query) (names []string) {
	q.Anywhere(func(q *query.Query) bool {
		if q.Op == query.Property && !slices.Contains(names, q.Test.Name) {
			names = append(names, q.Test.Name)
		}
		return false
	})
	return names
}

func warnOfUnlisted(warnings io.Writer, names, listed []string, url string) {
	for _, name := range names {
		if slices.Contains(listed, name) {
			continue
		}
		hint := strings.TrimSuffix(url, "/") + "/queryables lists them."
		if i := slices.IndexFunc(listed, func(other string) bool { return strings.EqualFold(other, name) }); i >= 0 {
			hint = fmt.Sprintf("did you mean %q?", listed[i])
		}
		fmt.Fprintf(warnings, "No archive lists a property named %q; %s\n", name, hint)
	}
}
