package command

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"tidewater/internal/base/memory"
	"tidewater/internal/files/exporter"
)

// exportGarbage spares the collector a run for every few pages.
const exportGarbage = 64 << 20

type exportOptions struct {
	searchFlags
	output, format string
	dir, receipt   string
	resume         bool
	retryFor       time.Duration
	// patientAtOnce says that retryFor was given, and so holds for the first page too.
	patientAtOnce bool
}

func newExportCommand() *cobra.Command {
	var o exportOptions
	cmd := &cobra.Command{
		Use:   "export [WORD...]",
		Short: "Save every match of a search as GeoJSON, NDJSON, CSV or GeoParquet",
		Long: `Save every match of a search as GeoJSON, NDJSON, CSV or GeoParquet.

The words and flags are those of 'tidewater search'. If an archive that could
match does not answer, nothing is written, unless --min-coverage is below 1.
An export waits for a node that restarts. If it fails all the same, or is
interrupted, --resume goes on from there. FILE.receipt says what to cite.

Exit codes: 0 for a complete export, 3 for a partial one, 1 for a refusal or an error.`,
		Example: `  tidewater export erosion --since 2022 -o erosion.csv
  tidewater export --archive harbor -o harbor.parquet`,
		RunE: func(cmd *cobra.Command, words []string) error {
			o.patientAtOnce = cmd.Flags().Changed("retry-for")
			return searchError(runExport(cmd.Context(), &o, words, cmd.OutOrStdout(), cmd.ErrOrStderr()))
		},
	}
	o.add(cmd)
	f := cmd.Flags()
	f.VarP(&outputFlag{&o.output, os.Args}, "output", "o", "write this `file` instead of standard output")
	f.StringVar(&o.format, "format", "", "geojson, ndjson, csv or parquet (default by the name of the file, or geojson)")
	o.addSort(cmd)
	f.StringVar(&o.dir, "dir", "", "save every record in this `folder` of a stopped node, which need not be a member")
	f.StringVar(&o.receipt, "receipt", "", "write the search, its time, and each archive's count, licence and credit to this `file` (default: the output's name and "+receiptSuffix+")")
	f.BoolVar(&o.resume, "resume", false, "go on from where an export to the same --output stopped")
	f.DurationVar(&o.retryFor, "retry-for", time.Minute, "once begun, keep trying this long while the node or an archive is away")
	f.VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"dir", "output", "format", "receipt"}, flag.Name) {
			cmd.MarkFlagsMutuallyExclusive("dir", flag.Name)
		}
	})
	// An export would rather be whole than quick.
	o.search.MinCoverage, o.deadline = 1, 10*time.Second
	f.Lookup("min-coverage").DefValue, f.Lookup("deadline").DefValue = "1", "10s"
	f.Lookup("deadline").Usage = "wait this long for archives to answer each page; a node on another machine allows 8s"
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
	if o.resume && o.output == "" {
		return usagef("--resume needs the --output of the export that stopped")
	}
	if o.output != "" {
		if o.receipt = cmp.Or(o.receipt, o.output+receiptSuffix); samePath(o.receipt, o.output) {
			return usagef("--receipt would replace the output")
		}
	}
	search, err := o.build(ctx, words)
	if err != nil {
		return err
	}
	memory.AllowGarbage(exportGarbage)
	o.node = o.node.WithThumbnails()
	job := exporter.Job{Node: o.node, Search: search, Changes: o.node.Changes, FirstPatience: min(o.deadline, o.retryFor), Patience: o.retryFor}
	if o.patientAtOnce {
		job.FirstPatience = o.retryFor
	}
	var result *exporter.Result
	var receipt exporter.Receipt
	export := func(w io.Writer) error {
		hide := showProgress(&job, errOut)
		result, receipt, err = o.fetch(ctx, job)
		if hide(); err != nil {
			return printableError{err}
		}
		hash := sha256.New()
		if o.receipt != "" {
			w = io.MultiWriter(w, hash)
		}
		err := write(result, w)
		receipt.SHA256 = hex.EncodeToString(hash.Sum(nil))
		return errors.Join(err, result.Close())
	}
	switch {
	case o.output != "":
		err = replaceFile(o.output, func(w io.Writer) (err error) {
			if o.dir == "" {
				job.Spool, err = openUnfinished(o.output+unfinishedSuffix, o.resume)
			}
			if err != nil {
				return err
			}
			return export(w)
		})
		if job.Spool != nil {
			err = settleUnfinished(job.Spool.Name(), err)
		}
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
	if len(result.Unchecked) > 0 {
		fmt.Fprintf(errOut, "A node of 0.3.0 cannot tell what changed meanwhile, so an edited record may be absent or doubled in: %s.\n", printable(strings.Join(result.Unchecked, ", ")))
	}
	if err := saveReceipt(o.receipt, receipt); err != nil {
		return fmt.Errorf("the records are saved, but not their receipt: %w", err)
	}
	if result.Partial {
		return printableError{fmt.Errorf("%w%s", errPartial, exporter.ListMissing(result.Missing))}
	}
	return nil
}

// samePath reports whether two paths name one file, which need not exist yet.
func samePath(a, b string) bool {
	one, _ := os.Stat(a)
	other, _ := os.Stat(b)
	fullA, _ := filepath.Abs(a) // writing the files reports any error
	fullB, _ := filepath.Abs(b)
	return fullA == fullB || os.SameFile(one, other)
}

func saveReceipt(path string, receipt exporter.Receipt) error {
	if path == "" {
		return nil
	}
	return replaceFile(path, func(w io.Writer) error {
		out := json.NewEncoder(w)
		out.SetIndent("", "  ")
		return out.Encode(receipt)
	})
}

// showProgress has a job show a count of its records: in a bar on a terminal, and otherwise in a line now and then.
func showProgress(job *exporter.Job, w io.Writer) (hide func()) {
	const lineEvery = 10 * time.Second
	bar, onTerminal := newBar(w, -1, progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("records")), isTerminal(w)
	hide = func() { _ = bar.Clear() } // the bar is only a comfort
	counted, warned := time.Now(), time.Time{}
	job.Progress = func(records int) {
		if _ = bar.Set(records); !onTerminal && time.Since(counted) >= lineEvery {
			counted = time.Now()
			fmt.Fprintf(w, "%d records so far\n", records)
		}
	}
	job.Waiting = func(why error) {
		if hide(); time.Since(warned) >= lineEvery { // each stream meets the same trouble
			warned = time.Now()
			fmt.Fprintln(w, printable(fmt.Sprint("Trying again: ", why)))
		}
	}
	return hide
}
