package command

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
)

// grouping is a value of --by. One of time has the layout of its keys and the step between them.
type grouping struct {
	aggregation, layout string
	months, days        int
}

const byTime = "datetime_frequency"

var groupings = map[string]grouping{
	"year": {byTime, "2006", 12, 0}, "quarter": {byTime, "2006-01", 3, 0}, "month": {byTime, "2006-01", 1, 0},
	"week": {byTime, time.DateOnly, 0, 7}, "day": {byTime, time.DateOnly, 0, 1},
	"archive": {aggregation: "collection_frequency"}, "instrument": {aggregation: "instrument_frequency"},
	"keyword": {aggregation: "keyword_frequency"}, "tile": {aggregation: "centroid_geotile_grid_frequency"},
}

type countOptions struct {
	searchFlags
	by, stats string
	zoom, top int
	json      bool
}

func newCountCommand() *cobra.Command {
	var o countOptions
	cmd := &cobra.Command{
		Use:   "count [WORD...]",
		Short: "Count the matches in every archive, in all or by group",
		Long: `Count the matches in every archive, in all or by group. The words and conditions are those of search.

Exit codes: 0 for a complete answer, 3 for a partial one, 1 for a refusal or an error.`,
		Example: `  tidewater count erosion --place "Chesapeake Bay" --by year
  tidewater count --where "mag > 4" --by keyword --top 10
  tidewater count --by properties.type --stats depth`,
		RunE: func(cmd *cobra.Command, words []string) error {
			return searchError(runCount(cmd.Context(), &o, words, cmd.OutOrStdout()))
		},
	}
	o.add(cmd)
	f := cmd.Flags()
	f.StringVar(&o.by, "by", "", "the `group`: year, quarter, month, week, day, archive, instrument, keyword, tile or properties.NAME")
	f.StringVar(&o.stats, "stats", "", "also give the least, greatest, sum and mean of this `property`")
	f.IntVar(&o.zoom, "zoom", 6, "the zoom of the map tiles for --by tile")
	f.IntVar(&o.top, "top", 0, "show only so many groups, the largest (default 20, or every period)")
	f.BoolVar(&o.json, "json", false, "print the node's reply")
	return cmd
}

// usualTop is how many groups are shown, unless they are periods.
const usualTop = 20

func runCount(ctx context.Context, o *countOptions, words []string, out io.Writer) (err error) {
	by, grouped := groupings[o.by]
	if strings.HasPrefix(o.by, "properties.") {
		by, grouped = grouping{aggregation: o.by + "_frequency"}, true
	}
	a := client.Aggregate{Names: []string{"total_count"}, StatsOf: o.stats, Zoom: o.zoom, MaxBuckets: o.top}
	switch {
	case !grouped && o.by != "":
		return usagef("--by takes one of %s, or properties.NAME", strings.Join(slices.Sorted(maps.Keys(groupings)), ", "))
	case o.top < 0 || o.zoom < 0:
		return usagef("neither --top nor --zoom may be negative")
	case by.aggregation == byTime:
		a.Interval = o.by
	case o.top == 0:
		a.MaxBuckets = usualTop
	}
	if grouped {
		a.Names = append(a.Names, by.aggregation)
	}
	if a.Search, err = o.build(ctx, words); err != nil {
		return err
	}
	found, page, err := o.node.Aggregate(ctx, a)
	switch {
	case err != nil:
		return err
	case o.json:
		fmt.Fprintf(out, "%s\n", printableJSON(page.JSON))
		return outcome(page)
	case len(found) == len(a.Names):
		if grouped && found[0].Value > 0 {
			o.printGroups(out, by.rows(&found[1]), found[1].Overflow)
			if most := found[1].HiddenUpTo; most > 0 {
				fmt.Fprintf(out, "These may not be the largest groups: one that is not shown could have up to %d records. Narrow the search, or allow it more time.\n", most)
			}
		}
		fmt.Fprintf(out, "Records: %d.\n", found[0].Value)
		if o.stats != "" {
			cells := statsCells(&found[0].Stats)
			fmt.Fprintf(out, "Numbers in %s: %s. Least %s, greatest %s, sum %s, mean %s.\n", o.stats, cells[0], cells[1], cells[2], cells[3], cells[4])
		}
	}
	printCoverage(out, &page.Coverage)
	printExpanded(out, page.JSON)
	return outcome(page)
}

type groupRow struct {
	label string
	count int64
	stats *client.Stats // nil for a row that is no bucket
}

var statsHeadings = []string{"NUMBERS", "LEAST", "GREATEST", "SUM", "MEAN"}

func statsCells(s *client.Stats) []string {
	if s == nil {
		return make([]string, len(statsHeadings))
	}
	cells := []string{fmt.Sprint(s.Count)}
	for _, f := range []*float64{s.Min, s.Max, s.Sum, s.Mean} {
		if f == nil {
			cells = append(cells, "-")
		} else {
			cells = append(cells, fmt.Sprintf("%.12g", *f))
		}
	}
	return cells
}

// rows labels the buckets. A few empty periods in a row are shown as such, and more as one gap.
func (g grouping) rows(a *client.Aggregation) (rows []groupRow) {
	const longestGap = 3
	var next time.Time
	for _, b := range a.Buckets {
		start, err := time.Parse(time.RFC3339, b.Key)
		if g.layout == "" || err != nil {
			rows = append(rows, groupRow{shorten(b.Key, 40), b.Frequency, &b.Stats})
			continue
		}
		if len(rows) > 0 && a.Overflow == 0 && start.After(next.AddDate(0, longestGap*g.months, longestGap*g.days)) {
			rows, next = append(rows, groupRow{label: "…"}), start
		}
		for ; len(rows) > 0 && a.Overflow == 0 && next.Before(start); next = next.AddDate(0, g.months, g.days) {
			rows = append(rows, groupRow{label: next.Format(g.layout)})
		}
		rows, next = append(rows, groupRow{start.Format(g.layout), b.Frequency, &b.Stats}), start.AddDate(0, g.months, g.days)
	}
	return rows
}

func (o *countOptions) printGroups(out io.Writer, rows []groupRow, overflow int64) {
	const heading = "RECORDS"
	most := int64(1)
	for _, row := range rows {
		most = max(most, row.count)
	}
	table, width := newTable(out), max(len(heading), len(fmt.Sprint(max(most, overflow))))
	headings := []string{strings.ToUpper(strings.TrimPrefix(o.by, "properties.")), fmt.Sprintf("%*s", width, heading)}
	if o.stats != "" {
		headings = append(headings, statsHeadings...)
	}
	printRow(table, headings...)
	for _, row := range rows {
		if o.stats != "" {
			printRow(table, append([]string{row.label, fmt.Sprintf("%*d", width, row.count)}, statsCells(row.stats)...)...)
			continue
		}
		printRow(table, row.label, strings.TrimRight(fmt.Sprintf("%*d  %s", width, row.count, bar(row.count, most)), " "))
	}
	if overflow > 0 {
		printRow(table, "(other, or none)", fmt.Sprintf("%*d", width, overflow))
	}
	table.Flush()
	fmt.Fprintln(out)
}

// bar draws a count in eighths of a character, rounded up so that none vanishes.
func bar(count, most int64) string {
	const longest = 40
	eighths := (count*longest*8 + most - 1) / most
	return strings.Repeat("█", int(eighths/8)) + []string{"", "▏", "▎", "▍", "▌", "▋", "▊", "▉"}[eighths%8]
}
