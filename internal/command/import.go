package command

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"tidewater/internal/base/memory"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/dates"
)

type importOptions struct {
	datafile.Options
	loadFlags
	dayFirst, monthFirst bool
	print                bool
}

func newImportCommand() *cobra.Command {
	var o importOptions
	cmd := &cobra.Command{
		Use:   "import FILE|FOLDER|URL",
		Short: "Load a CSV, xlsx, GeoJSON, NDJSON or STAC file, or photographs, into a node's archive",
		Long: `Load a CSV, xlsx, GeoJSON, NDJSON or STAC file into a node's archive.
It may be compressed with gzip. A URL is that of such a file, or of a STAC API's
search or items, whose pages are all fetched.

Each JPEG in a folder becomes a record, with the time, position and caption
that it holds, and a thumbnail.

Columns with usual names are found without flags, and the choices are printed.
Other columns are kept as properties, and their text is searched.

Each record remembers its source. Importing a file again updates that source's
records. A row that would change any other record needs --replace.

Rows that cannot be read are listed with their line and cause, the rest are
loaded, and the exit code is 1. It is 3 if the file says that it is only one
page of more.`,
		Example: `  tidewater import --dry-run log.csv
  tidewater import --token-file harbor/write.token --title vessel --text notes,berth log.csv
  tidewater import --token-file harbor/write.token --bulk soundings-*.csv.gz`,
		Args: func(cmd *cobra.Command, args []string) error {
			if o.load.Bulk && len(args) > 0 {
				return nil
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := o.checkAccess(cmd); err != nil {
				return misuse(err)
			}
			memory.AllowGarbage(importGarbage)
			if len(args) > 1 {
				return o.importEach(cmd, args)
			}
			return o.importFile(cmd, args[0])
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	o.add(cmd)
	f.BoolVar(&o.print, "print", false, "print every record as a line of JSON, and load nothing")
	f.StringVar(&o.Sheet, "sheet", "", "the `name` of a workbook's sheet (default the first that is visible)")
	f.StringVar(&o.ID, "id", "", "the `column` of ids, or none")
	f.StringVar(&o.IDPrefix, "id-prefix", "", "begin every id with this `text`, to keep it apart from those of other files")
	f.StringVar(&o.Time, "time", "", "the `column` of dates or times")
	f.StringVar(&o.TimeOfDay, "time-of-day", "", "the `column` of times of day that go with those dates, or none")
	f.StringVar(&o.End, "end", "", "the `column` of end dates or times, or none")
	f.StringVar(&o.EndTimeOfDay, "end-time-of-day", "", "the `column` of times of day that go with the end, or none")
	f.StringVar(&o.Lon, "lon", "", "the `column` of longitudes")
	f.StringVar(&o.Lat, "lat", "", "the `column` of latitudes")
	f.StringVar(&o.PlaceColumn, "place-column", "", "the `column` that names the place of a row with no position")
	f.StringVar(&o.Places, "places", "", "the GeoJSON `file` with the footprints of those places, each with the property name")
	f.StringVar(&o.Title, "title", "", "the `column` of titles")
	f.StringSliceVar(&o.Text, "text", nil, "the only `columns` to search, besides the title and keywords (default all that hold text)")
	f.StringVar(&o.Keywords, "keywords", "", "the `column` of keywords")
	f.StringVar(&o.Instruments, "instruments", "", "the `column` of instruments")
	f.StringVar(&o.Zone, "timezone", "", "the `zone` of times that name none, such as America/New_York (default UTC)")
	f.StringVar(&o.Undated, "undated", "", "the `span` of rows with no time, such as 2019 or 1990/2020")
	f.BoolVar(&o.dayFirst, "day-first", false, "03/04/2021 is in April")
	f.BoolVar(&o.monthFirst, "month-first", false, "03/04/2021 is in March")
	f.IntVar(&o.FirstYear, "first-year", 0, "the earliest `year` that two digits can mean")
	f.StringVar(&o.Epoch, "epoch", "", "what times that are numbers count: s, ms, us, ns, excel, or a `unit` such as \"days since 1950-01-01\"")
	f.StringVar(&o.Format, "date-format", "", "the `pattern` of dates that could be read in two ways, such as YYMMDD")
	f.StringVar(&o.DecimalMark, "decimal-mark", "", "the `mark` before the fraction of a number in a table: point or comma (default what each column shows)")
	f.BoolVar(&o.Lon360, "lon-360", false, "longitudes run from 0 to 360")
	f.BoolVar(&o.AssumeWGS84, "assume-wgs84", false, "take coordinates as WGS 84 degrees, whatever system the file names")
	f.StringVar(&o.Encoding, "encoding", "", "the `name` of the file's encoding, such as windows-1252 (default UTF-8)")
	f.BoolVar(&o.LooseQuotes, "loose-quotes", false, "take undoubled quotes inside a quoted cell as text")
	f.BoolVar(&o.MultilineCells, "multiline-cells", false, "in a table of only text, take a quoted cell as one even if each of its lines could be a row")
	cmd.MarkFlagsRequiredTogether("lon", "lat")
	cmd.MarkFlagsRequiredTogether("place-column", "places")
	cmd.MarkFlagsMutuallyExclusive("day-first", "month-first")
	cmd.MarkFlagsMutuallyExclusive("print", "sync")
	cmd.MarkFlagsMutuallyExclusive("print", "visibility")
	cmd.MarkFlagsMutuallyExclusive("print", "embargo-until")
	cmd.MarkFlagsOneRequired("token", "token-file", "dry-run", "print")
	return cmd
}

// importFile works on a copy of the options, since each file has its own source.
func (o *importOptions) importFile(cmd *cobra.Command, path string) error {
	own := *o
	if own.loads() {
		if err := own.nameSource(path, own.Sheet, cmd.Flags().Changed("source")); err != nil {
			return err
		}
		defer own.load.Begin(own.node.Node.URL)()
	}
	return runImport(cmd.Context(), &own, path, cmd.OutOrStdout(), cmd.ErrOrStderr())
}

// loads reports whether the import needs a node.
func (o *importOptions) loads() bool {
	return !o.print && (!o.load.DryRun || o.node.hasToken() || o.load.Sync)
}

func runImport(ctx context.Context, o *importOptions, path string, out, errOut io.Writer) error {
	if o.dayFirst {
		o.Order = dates.DayFirst
	} else if o.monthFirst {
		o.Order = dates.MonthFirst
	}
	if err := o.Check(); err != nil {
		return misuse(err)
	}
	if err := o.restrict(ctx, out, errOut); err != nil {
		return err
	}
	if err := o.greet(ctx, errOut); err != nil {
		return err
	}
	if o.load.Bulk {
		o.Scanning = func(size int64) func(int64) { return logScanning(errOut, size) }
	}
	if o.loads() && !o.load.DryRun {
		o.Refused = func(im *datafile.File) error { return o.obey(ctx, im, out, errOut) }
	}
	im, err := o.open(ctx, path, errOut)
	if err != nil {
		return printableError{err}
	}
	defer im.Close()
	report := out
	if o.print {
		report = errOut
	}
	table := newTable(report)
	for _, choice := range im.Choices {
		printRow(table, choice.Part+":", choice.Source)
	}
	if o.loads() {
		printRow(table, "source:", o.load.Source)
	}
	table.Flush()

	bar := newBar(errOut, im.Size(), progressbar.OptionShowBytes(true))
	warn := func(text string) {
		_ = bar.Clear() // the bar is only a comfort
		fmt.Fprintln(errOut, printable(text))
	}
	output := datafile.Output{
		Writers:  1,
		Reject:   func(bad datafile.BadRow) { warn(bad.String()) },
		Progress: func(bytes int64) { _ = bar.Set64(bytes) },
	}
	if o.load.Bulk && !isTerminal(errOut) {
		output.Progress = logProgress(errOut, im.Size())
	}
	if o.loads() {
		r, err := o.run(ctx, im, output, report, warn)
		if _ = bar.Clear(); err != nil {
			return err
		}
		return o.report(report, &r)
	}
	var first []byte
	output.Write = func(_ context.Context, lines []byte) error {
		if o.print {
			return printLines(out, lines)
		}
		if first == nil {
			first, _, _ = bytes.Cut(lines, []byte("\n"))
		}
		return nil
	}
	summary, err := im.Run(ctx, output)
	if _ = bar.Clear(); err != nil {
		return err
	}
	printFirst(report, first)
	fmt.Fprintf(report, "\nRead %s; nothing was loaded.\n", counted(summary.Records, "record"))
	return cmp.Or(printRowNotes(report, summary), o.checkPart(summary))
}

func printFirst(out io.Writer, record []byte) {
	if record != nil {
		fmt.Fprintf(out, "\nThe first record:\n%s\n", printableJSON(record))
	}
}

func printLines(out io.Writer, lines []byte) error {
	var safe []byte
	for line := range bytes.Lines(lines) {
		safe = append(append(safe, printableJSON(line[:len(line)-1])...), '\n')
	}
	_, err := out.Write(safe)
	return err
}

func printRowNotes(out io.Writer, s datafile.Summary) error {
	printNotes(out, []note{
		{s.Placed, "given the footprint of the place that they name"},
		{s.Unplaced, "without a position, which no search by area will find"},
		{s.InUnknownPlaces, "of those in a place that --places lacks, such as " + strings.Join(s.UnknownPlaces, ", ")},
		{s.Undated, "dated by --undated"},
		{s.Repeated, "equal to an earlier row, and kept apart from it"},
		{s.Renamed, "given the id COLLECTION:ID, because another collection has the same id"},
	})
	switch {
	case s.Bad > 0:
		return fmt.Errorf("%s could not be read; mend what is listed above, and import the file again", counted(s.Bad, "row"))
	case s.Records == 0:
		fmt.Fprintln(out, "  The file has no rows.")
	}
	return nil
}

// importGarbage spares the collector a run for every few thousand rows.
const importGarbage = 64 << 20
