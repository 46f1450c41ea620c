package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/importer"
	"tidewater/internal/model/property"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/config"
)

// writerFlags reach an archive's own node, for the commands that change its records.
type writerFlags struct {
	importer.Uploader
	tokenFile string
	queue     *client.Queue
}

func (o *writerFlags) add(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&o.Node.URL, "url", "http://"+config.Defaults().Listen, "the archive's node, or its node and its mirror with a comma between")
	f.StringVar(&o.Node.Token, "token", "", "its write token")
	f.StringVar(&o.tokenFile, "token-file", "", "read the token from this `file`, out of sight of other users")
	f.DurationVar(&o.Patience, "retry-for", time.Minute, "keep trying this long while the node is busy or away")
	cmd.MarkFlagsMutuallyExclusive("token", "token-file")
}

func (o *writerFlags) hasToken() bool { return o.Node.Token != "" || o.tokenFile != "" }

func (o *writerFlags) connect(ctx context.Context, warn func(string)) error {
	if o.tokenFile != "" {
		token, err := config.ReadToken(o.tokenFile)
		if err != nil {
			return err
		}
		o.Node.Token = token
	}
	if o.queue == nil {
		o.queue = new(client.Queue)
		o.Node = o.Node.Queueing(o.queue)
	}
	o.Waiting = func(err error) { warn(fmt.Sprint("Trying again: ", err)) }
	return o.Connect(ctx)
}

// loadFlags say where an import's records go, and what they may displace.
type loadFlags struct {
	node writerFlags
	load importer.Load
	// unsaved is why what run has written is not acknowledged.
	unsaved error
}

func (o *loadFlags) add(cmd *cobra.Command) {
	o.node.add(cmd)
	f := cmd.Flags()
	f.StringVar(&o.load.Source, "source", "", "the `name` that each record remembers (default: one that stands for the file's full path)")
	f.StringVar(&o.node.Access.Visibility, "visibility", "", "`who` may see the source's records: public, members or own (default as at its last import)")
	f.StringVar(&o.node.Access.Embargo, "embargo-until", "", "show them only at the archive's own machines until this `time`, or none (default as at its last import)")
	f.BoolVar(&o.load.Replace, "replace", false, "also change records of another source or of none, and give them this one; with --append, also those of other parts")
	f.BoolVar(&o.load.Sync, "sync", false, "also delete the source's records that the file no longer has; for a table's last rows, add --whole")
	f.BoolVar(&o.load.Append, "append", false, "the file is only a part of its source, such as one page or one day, and holds no edits of other parts")
	cmd.MarkFlagsMutuallyExclusive("sync", "append")
	f.BoolVar(&o.load.Whole, "whole", false, "say that the program which wrote the file has finished, so it was not cut short")
	f.BoolVar(&o.load.DeleteMany, "delete-many", false, "let --sync delete a large share of the source's records")
	f.BoolVar(&o.load.NewLayout, "new-layout", false, "the file is the source's table, though it has other columns")
	f.StringVar(&o.load.BackupDir, "backup-dir", "", "the `folder` in which --sync saves what it replaces or deletes (default ~/.local/state/tidewater, for 30 days)")
	f.BoolVar(&o.load.NoBackup, "no-backup", false, "let --sync keep no copy of what it replaces or deletes")
	cmd.MarkFlagsMutuallyExclusive("backup-dir", "no-backup")
	f.BoolVar(&o.load.Bulk, "bulk", false, "load one or more very large files at full speed, which slows the node's searches meanwhile")
	f.BoolVar(&o.load.DryRun, "dry-run", false, "change nothing; check every row and, with a token, say what would change")
}

// checkAccess also refuses a blank value, as from a variable that is not set, which would leave the records public.
func (o *loadFlags) checkAccess(cmd *cobra.Command) error {
	for _, name := range []string{"visibility", "embargo-until"} {
		if f := cmd.Flag(name); f.Changed && f.Value.String() == "" {
			return fmt.Errorf("--%s is blank", name)
		}
	}
	return o.node.Access.Check("--visibility", "--embargo-until")
}

// nameSource is called before the file is opened, so that a pipe is not read in vain.
func (o *loadFlags) nameSource(path, sheet string, given bool) (err error) {
	if o.load.Name = path; !given {
		o.load.Source, err = importer.SourceOf(path, sheet)
		return err
	}
	return importer.CheckSource(o.load.Source)
}

// restrict hides what the source has stored. It is called before the file is opened, so that nothing in that can prevent it.
func (o *loadFlags) restrict(ctx context.Context, out, errOut io.Writer) error {
	if o.load.DryRun || o.node.Access.Parsed() == (property.Access{}) {
		return nil
	}
	if err := o.node.connect(ctx, warnTo(errOut)); err != nil {
		return err
	}
	hidden, err := o.node.Restrict(ctx, o.load.Source)
	if err != nil {
		return fmt.Errorf("stopped with %s of the source hidden, and nothing loaded: %w", counted(hidden, "record"), err)
	}
	if hidden > 0 {
		fmt.Fprintf(out, "%s the new setting to %s that the source already had.\n", doneOrQueued("Gave", "gave", o.node.queued()), counted(hidden, "record"))
	}
	return nil
}

// obey hides the records of those rows of a refused file that ask for it.
func (o *loadFlags) obey(ctx context.Context, im *datafile.File, out, errOut io.Writer) error {
	if err := o.node.connect(ctx, warnTo(errOut)); err != nil {
		return err
	}
	hidden, err := o.load.Obey(ctx, im, &o.node.Uploader)
	o.printHidden(out, hidden)
	return err
}

func (o *loadFlags) printHidden(out io.Writer, hidden int) {
	if hidden > 0 {
		fmt.Fprintf(out, "%s %s, as asked by rows that are not loaded.\n", doneOrQueued("Hid", "hid", o.node.queued()), counted(hidden, "record"))
	}
}

// greet lets a sync tell later whether the node has run all the while.
func (o *loadFlags) greet(ctx context.Context, errOut io.Writer) error {
	if !o.load.Sync || o.load.DryRun {
		return nil
	}
	if err := o.node.connect(ctx, warnTo(errOut)); err != nil {
		return err
	}
	return o.load.Greet(ctx, &o.node.Uploader)
}

// run loads a file. It takes Reject and Progress from output.
func (o *loadFlags) run(ctx context.Context, im *datafile.File, output datafile.Output, out io.Writer, warn func(string)) (importer.Report, error) {
	if err := o.node.connect(ctx, warn); err != nil {
		return importer.Report{}, err
	}
	l := o.load
	l.Reject, l.Progress, l.Leaving = output.Reject, output.Progress, func(sources.Listed) {}
	if l.DryRun {
		l.Leaving = func(held sources.Listed) { printLeaving(out, held) }
	}
	r, err := l.Run(ctx, im, &o.node.Uploader)
	if err != nil && !l.DryRun {
		o.printUndo(out, &r)
		err = fmt.Errorf("stopped with %s and %d deleted; it is safe to run the import again: %w", o.node.soFar(r.Saved(), "acknowledged"), r.Deleted, err)
	} else if !l.DryRun && r.Refusal == nil {
		o.unsaved = o.node.awaitSaved(ctx, warn)
	}
	return r, err
}

func printLeaving(out io.Writer, held sources.Listed) {
	fmt.Fprintln(out, printable(fmt.Sprintf("would delete  %s  %s  %s", minute(held.Datetime), held.ID, held.Title)))
}

// errOthersRecords is within the error of a load that another source's records were in the way of.
var errOthersRecords = errors.New("records of another source")

// report prints what a load did, and returns an error if the archive does not now follow the file.
func (o *loadFlags) report(out io.Writer, r *importer.Report) error {
	o.printHidden(out, r.Hidden)
	if r.Refusal != nil {
		return printableError{fmt.Errorf("nothing is loaded or deleted: %w", r.Refusal)}
	}
	done := doneOrQueued("Loaded", "queued", o.node.queued())
	if o.load.DryRun {
		printFirst(out, r.First)
		done = "Nothing was changed. An import would load"
	}
	fmt.Fprintf(out, "\n%s %s into %s: %d added, %d replaced, %d unchanged, %d deleted.\n",
		done, counted(r.Saved(), "record"), printable(o.node.Archive), r.Added, r.Replaced, r.Unchanged, r.Deleted)
	printNotes(out, []note{{r.Adopted, "unchanged, and given this source"}})
	printHeldBack(out, r.HeldBack, o.load.Source)
	if r.Inherited != (sources.Access{}) && r.Saved() > 0 {
		fmt.Fprintln(out, printable("  All were hidden under another source, so this one has the setting "+strings.TrimSpace(r.Inherited.Visibility+" "+r.Inherited.Embargo)))
	}
	o.printUndo(out, r)
	errs := []error{printRowNotes(out, r.Summary)}
	if r.Unended {
		fmt.Fprintln(out, "  The last row has no line break. If the file is a copy of a live log, that row may be half of one: --append leaves it out.")
	}
	if r.Outdated != nil && o.load.Sync {
		errs = append(errs, fmt.Errorf("the archive has the rows as they were when this sync began, but %w", r.Outdated))
	} else if r.Outdated != nil {
		fmt.Fprintln(out, printable(fmt.Sprintf("  These are the rows as they were when this import began, but %v.", r.Outdated)))
	}
	if r.Conflicts > 0 {
		errs = append(errs, fmt.Errorf("left out %s that would change %w or of none. To keep both, "+
			"add --id-prefix; to let the file win, add --replace", counted(r.Conflicts, "row"), errOthersRecords))
	}
	if r.Foreign > 0 {
		errs = append(errs, fmt.Errorf("left out %s equal to %w, which may delete them. To give them this source, add --replace", counted(r.Foreign, "row"), errOthersRecords))
	}
	if r.Kept > 0 {
		errs = append(errs, fmt.Errorf("left out %s that would change records which the source has already. To keep both, "+
			"import this part with an --id-prefix of its own; if they are corrections, add --replace", counted(r.Kept, "row")))
	}
	if r.Changed > 0 {
		errs = append(errs, fmt.Errorf("--sync kept %s that the file lacks, since they were written meanwhile or the node restarted; sync it again", counted(r.Changed, "record")))
	}
	if r.Spared > 0 {
		errs = append(errs, fmt.Errorf("--sync kept %s that the file may still stand for: %w", counted(r.Spared, "record"), r.Doubt))
	}
	if failed := cmp.Or(errors.Join(errs...), o.checkPart(r.Summary)); failed != nil && o.unsaved != nil {
		return fmt.Errorf("%v\n%w", failed, o.unsaved) //nolint:errorlint // so that a page does not pass for loaded
	} else if failed != nil {
		return failed
	}
	return o.unsaved
}

// checkPart returns an error for a file that says that it is only a part, unless that is expected.
func (o *loadFlags) checkPart(s datafile.Summary) error {
	if s.Part == nil || o.load.Append {
		return nil
	}
	return printableError{fmt.Errorf("%w, since %w. Join all the pages in one file, or import each with --append", errPartial, s.Part)}
}

func (o *loadFlags) printUndo(out io.Writer, r *importer.Report) {
	if r.Backup != "" {
		fmt.Fprintln(out, printable(fmt.Sprintf("  To bring the replaced and deleted records back, import with --source %q: %s", o.load.Source, r.Backup)))
	}
}

// note is a line under a summary, which is left out if its count is 0.
type note struct {
	count int
	text  string
}

func printNotes(out io.Writer, notes []note) {
	for _, n := range notes {
		if n.count > 0 {
			fmt.Fprintf(out, "  %d %s\n", n.count, n.text)
		}
	}
}
