package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"tidewater/internal/files/exporter"
)

type exportOptions struct {
	searchFlags
	output, format string
	dir            string
}

func newExportCommand() *cobra.Command {
	var o exportOptions
	cmd := &cobra.Command{
		Use:   "export [WORD...]",
		Short: "Save every match of a search as GeoJSON, NDJSON, CSV or GeoParquet",
		Long: `Save every match of a search as GeoJSON, NDJSON, CSV or GeoParquet.

The words and flags are those of 'tidewater search'. If an archive that could
match does not answer, nothing is written, unless --min-coverage is below 1.

Exit codes: 0 for a complete export, 3 for a partial one, 1 for a refusal or an error.`,
		Example: `  tidewater export erosion --since 2022 -o erosion.csv
  tidewater export --archive harbor -o harbor.parquet`,
		RunE: func(cmd *cobra.Command, words []string) error {
			return searchError(runExport(cmd.Context(), &o, words, cmd.OutOrStdout(), cmd.ErrOrStderr()))
		},
	}
	o.add(cmd)
	f := cmd.Flags()
	f.VarP(&outputFlag{&o.output, os.Args}, "output", "o", "write this `file` instead of standard output")
	f.StringVar(&o.format, "format", "", "geojson, ndjson, csv or parquet (default by the name of the file, or geojson)")
	f.StringVar(&o.search.SortBy, "sort", "newest", "the `order`: newest, oldest or relevance")
	f.StringVar(&o.dir, "dir", "", "save every record in this `folder` of a stopped node, which need not be a member")
	f.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "dir" && flag.Name != "output" && flag.Name != "format" {
			cmd.MarkFlagsMutuallyExclusive("dir", flag.Name)
		}
	})
	// An export would rather be whole than quick.
	o.search.MinCoverage, o.deadline = 1, 10*time.Second
	f.Lookup("min-coverage").DefValue, f.Lookup("deadline").DefValue = "1", "10s"
	f.Lookup("deadline").Usage = "wait this long for archives to answer each page"
	return cmd
}

// outputFlag is --output. It refuses -oil, which is likelier a word to leave out than the file il.
type outputFlag struct {
	path *string
	args []string // of the command line
}

func (f *outputFlag) String() string { return *f.path }
func (f *outputFlag) Type() string   { return "string" }

func (f *outputFlag) Set(path string) error {
	switch joined := slices.Contains(f.args, "-o"+path) && path != ""; {
	case joined && !strings.ContainsAny(path, "./"):
		return fmt.Errorf("write NOT o%s to leave out that word, or -o %[1]s to name a file", path)
	case *f.path != "":
		return fmt.Errorf("the output is already %s; write NOT before a word to leave it out", *f.path)
	}
	*f.path = path
	return nil
}

func runExport(ctx context.Context, o *exportOptions, words []string, out, errOut io.Writer) error {
	write, err := exporter.Writer(o.format, o.output)
	if err != nil {
		return usageError{err}
	}
	if o.dir != "" && len(words) > 0 {
		return usagef("--dir saves every record, and takes no words")
	}
	search, err := o.build(ctx, words)
	if err != nil {
		return err
	}
	var result *exporter.Result
	export := func(w io.Writer) error {
		bar := newBar(errOut, -1, progressbar.OptionShowCount())
		result, err = o.fetch(ctx, search, func(records int) { _ = bar.Set(records) })
		if _ = bar.Clear(); err != nil {
			return printableError{err}
		}
		return errors.Join(write(result, w), result.Close())
	}
	switch {
	case o.output != "":
		err = replaceFile(o.output, export)
	case !isTerminal(out):
		err = export(out)
	case o.format == "parquet":
		err = usagef("a terminal cannot show Parquet; name a file with -o")
	default:
		shown := transform.NewWriter(out, runes.Map(func(r rune) rune {
			if r != '\n' && steersTerminal(r) {
				return ' '
			}
			return r
		}))
		err = errors.Join(export(shown), shown.Close())
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(errOut, "Exported %s.\n", counted(result.Records, "record"))
	if result.Partial {
		return printableError{fmt.Errorf("%w%s", errPartial, exporter.ListMissing(result.Missing))}
	}
	return nil
}
