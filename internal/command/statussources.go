package command

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"tidewater/internal/model/schema"
)

func printSources(out io.Writer, sources []schema.Source) {
	for _, s := range sources {
		line := "Source " + s.Name + ": no success since the node started"
		if !s.LastSuccess.IsZero() {
			line = fmt.Sprintf("Source %s: last success %s, %v ago", s.Name, s.LastSuccess.Format(time.RFC3339), time.Since(s.LastSuccess).Round(time.Second))
		}
		switch why := cmp.Or(s.Problem, "the node's log says why"); {
		case s.Failing:
			line += "; FAILING: " + why
		case s.BadRows > 0:
			line += "; " + counted(s.BadRows, "bad row") + ": " + why
		}
		fmt.Fprintln(out, printable(line))
	}
}
