package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
			return runExport(cmd.Context(), &o, words, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	o.add(cmd)
	f := cmd.Flags()
	f.StringVarP(&o.output, "output", "o", "", "write this `file` instead of standard output")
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

func runExport(ctx context.Context, o *exportOptions, words []string, out, errOut io.Writer) error {
	write, err := exporter.Writer(o.format, o.output)
	if err != nil {
		return err
	}
	if o.dir != "" && len(words) > 0 {
		return errors.New("--dir saves every record, and takes no words")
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
	if o.output == "" {
		err = export(out)
	} else {
		err = replaceFile(o.output, export)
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

// replaceFile leaves the file as it was unless write succeeds.
func replaceFile(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; leave out --output to write to standard output", path)
	}
	f, err := os.OpenFile(fmt.Sprintf("%s.%d.part", path, os.Getpid()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
