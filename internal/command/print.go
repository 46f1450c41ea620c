package command

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
)

// steersTerminal reports whether a character could move the cursor, start an
// escape sequence or reorder a line. Records come from other organisations.
func steersTerminal(r rune) bool {
	return unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if steersTerminal(r) {
			return ' '
		}
		return r
	}, text)
}

// printableJSON is the same JSON value, on one line, with such characters escaped.
func printableJSON(data []byte) []byte {
	out := make([]byte, 0, len(data))
	for _, r := range string(data) {
		switch {
		case r < ' ': // valid only as white space
			out = append(out, ' ')
		case r <= '~':
			out = append(out, byte(r))
		case steersTerminal(r):
			out = fmt.Appendf(out, `\u%04x`, r)
		default:
			out = utf8.AppendRune(out, r)
		}
	}
	return out
}

func newTable(out io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(out, 0, 0, 2, ' ', 0) }

func printRow(table io.Writer, cells ...string) {
	for i, cell := range cells {
		cells[i] = printable(cell)
	}
	fmt.Fprintln(table, strings.Join(cells, "\t"))
}

func shorten(text string, most int) string {
	if runes := []rune(text); len(runes) > most {
		return string(runes[:most-1]) + "…"
	}
	return text
}

// printPages prints the records as one table, then how far to rely on them.
func printPages(out io.Writer, pages []*client.Page, property string) {
	table, shown := newTable(out), 0
	explained := slices.ContainsFunc(pages, func(page *client.Page) bool {
		return slices.ContainsFunc(page.Features, func(feature json.RawMessage) bool { return whyMatched(feature) != "" })
	})
	row := func(cells ...string) { // the first is the property's, and the last the snippet's
		if property == "" {
			cells = cells[1:]
		}
		if !explained {
			cells = cells[:len(cells)-1]
		}
		printRow(table, cells...)
	}
	for _, page := range pages {
		for _, feature := range page.Features {
			if shown++; shown == 1 {
				row(property, "TIME (UTC)", "ARCHIVE", "ID", "TITLE", "MATCHED")
			}
			v := gjson.GetManyBytes(feature, "collection", "id",
				"properties.datetime", "properties.start_datetime")
			row(shorten(propertyText(feature, property), 30), minute(cmp.Or(v[2].Str, v[3].Str)), v[0].Str, v[1].Str, shownTitle(feature), whyMatched(feature))
		}
	}
	table.Flush()
	switch first, last := pages[0], pages[len(pages)-1]; {
	case shown == 0 && first.Coverage.Status == coverage.Refused:
	case shown == 0:
		fmt.Fprintln(out, "No records found.")
	case first.Matched != nil:
		fmt.Fprintf(out, "\nRecords: %d of %d.\n", shown, *first.Matched)
	case last.Next != "":
		fmt.Fprintf(out, "\nRecords: the first %d; raise --limit for more.\n", shown)
	default:
		fmt.Fprintf(out, "\nRecords: %d.\n", shown)
	}
	whole := true
	for i, page := range pages {
		if page.Coverage.Status == coverage.Complete {
			continue
		}
		if whole = false; len(pages) > 1 {
			fmt.Fprintf(out, "Page %d: ", i+1)
		}
		printCoverage(out, &page.Coverage)
	}
	if whole {
		printCoverage(out, &pages[0].Coverage)
	}
}

func minute(datetime string) string {
	t, err := record.ParseTime(datetime)
	if err != nil {
		return datetime
	}
	return strings.Replace(t.String()[:len("2006-01-02T15:04")], "T", " ", 1)
}

func printCoverage(out io.Writer, c *coverage.Report) {
	verdict := "Complete"
	if c.Status != coverage.Complete {
		verdict = strings.ToUpper(printable(string(c.Status)))
	}
	fmt.Fprintf(out, "%s: %d members, %d eligible, %d asked, %d answered.\n", verdict, c.Members, c.Eligible, c.Asked, c.Answered)
	if c.Outranked > 0 {
		fmt.Fprintf(out, "  outranked: %s may have matches for a later page, but provably none for this one\n", counted(c.Outranked, "eligible archive"))
	}
	for _, m := range c.Missing {
		note := ""
		if m.Stale {
			note = "; eligible only because its manifest is out of date"
		}
		fmt.Fprintln(out, printable(fmt.Sprintf("  missing: %s (%s%s)", m.Archive, m.Reason, note)))
	}
	if !c.UnconfirmedSince.IsZero() {
		fmt.Fprintf(out, "  UNCONFIRMED: this node has been cut off from its witnesses since %s. Its own records are as its disk has them, with any writes that are only queued.\n", moment(c.UnconfirmedSince))
	} else if c.RosterInDoubt {
		fmt.Fprintln(out, "  This node has heard from too few members to know that no archive has joined.")
	}
}

func counted(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// printableError is an error that quotes a file.
type printableError struct{ error }

func (e printableError) Error() string { return printable(e.error.Error()) }
func (e printableError) Unwrap() error { return e.error }

// newBar returns a progress bar that shows only on a terminal. A total of -1 is unknown.
func newBar(w io.Writer, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	if !isTerminal(w) {
		w = io.Discard
	}
	return progressbar.NewOptions64(total, append(options, progressbar.OptionSetWriter(w),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0))...)
}
