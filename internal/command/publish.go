package command

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater/internal/model/sources"
)

type publishOptions struct {
	searchFlags
	writer writerFlags
	asked  sources.Publication
	dryRun bool
}

func newPublishCommand() *cobra.Command {
	var o publishOptions
	cmd := &cobra.Command{
		Use:   "publish [WORD...]",
		Short: "Publish the new rows of a source that a node has held back",
		Long: `Publish the new rows of a source that a node has held back.

Once a record of a source has been hidden one by one, the source's new rows are hidden too,
since any of them may be that record under another id. Look at them with --dry-run.
Records that were hidden on purpose stay hidden, and the source's own setting still holds.
The words and conditions are those of 'tidewater search', and all must hold.`,
		Example: `  tidewater publish --token-file harbor/write.token --source log --dry-run
  tidewater publish --token-file harbor/write.token --source log "NOT nest"`,
		RunE: func(cmd *cobra.Command, words []string) error {
			if err := refuseEmpty(cmd, words); err != nil {
				return usagef("%w; nothing was published", err)
			}
			if rows := o.asked.NewRows; rows != "" && rows != sources.NewRowsPublic && rows != sources.NewRowsHeld {
				return usagef("--new-rows must be %s or %s", sources.NewRowsPublic, sources.NewRowsHeld)
			}
			return runPublish(cmd.Context(), &o, words, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	o.writer.add(cmd)
	f.StringVar(&o.asked.Source, "source", "", "the source's `name`, which the import has printed")
	f.StringVar(&o.asked.NewRows, "new-rows", "", "publish nothing, and have the source's later rows be `public` or held; public is safe only if no row's id ever changes")
	f.BoolVar(&o.dryRun, "dry-run", false, "list the records, and publish nothing")
	o.addConditions(cmd)
	cmd.MarkFlagsOneRequired("token", "token-file")
	cmd.MarkFlagsOneRequired("source")
	cmd.MarkFlagsMutuallyExclusive("new-rows", "dry-run")
	return cmd
}

func runPublish(ctx context.Context, o *publishOptions, words []string, out, errOut io.Writer) (err error) {
	if err := o.writer.connect(ctx, warnTo(errOut)); err != nil {
		return err
	}
	chosen := new(selection)
	if o.asked.NewRows == "" {
		if chosen, err = o.listHeldBack(ctx, words, out, errOut); err != nil {
			return err
		}
	}
	if o.dryRun {
		fmt.Fprintf(out, "\nNothing was changed. This would publish %s.\n", counted(len(o.asked.IDs), "record"))
		return nil
	}
	done, err := o.writer.Publish(ctx, o.asked)
	if err != nil {
		return fmt.Errorf("stopped with %s; it is safe to run the command again: %w", o.writer.soFar(done.Published, "published"), err)
	}
	later := "are not held back"
	if done.HoldsBack {
		later = "are held back, unless they say who may see them"
	}
	unsaved := o.writer.awaitSaved(ctx, warnTo(errOut))
	fmt.Fprintf(out, "%s %s. The source's new rows %s.\n", doneOrQueued("Published", "queued the publishing of", unsaved != nil), counted(done.Published, "record"), later)
	switch {
	case unsaved != nil:
		return unsaved
	case done.Changed > 0:
		return fmt.Errorf("kept back %s written again meanwhile; look at them with --dry-run", counted(done.Changed, "record"))
	}
	return chosen.checkNoneLeft(ctx)
}

// listHeldBack sets the records of the request.
func (o *publishOptions) listHeldBack(ctx context.Context, words []string, out, errOut io.Writer) (*selection, error) {
	chosen, err := o.selectOwn(ctx, &o.writer, o.asked.Source, words)
	if err != nil {
		return nil, err
	}
	search := &chosen.Search
	if search.Filter == "" {
		search.Filter = sources.IsHeldBack
	} else {
		search.Filter = "(" + search.Filter + ") AND (" + sources.IsHeldBack + ")"
	}
	return chosen, chosen.list(ctx, errOut, func(held sources.Listed) {
		if o.asked.IDs, o.asked.ETags = append(o.asked.IDs, held.ID), append(o.asked.ETags, held.ETag); o.dryRun {
			fmt.Fprintln(out, printable(fmt.Sprintf("would publish  %s  %s  %s", minute(held.Datetime), held.ID, held.Title)))
		}
	})
}

// printHeldBack says how to publish the new rows that an import or a forward has brought, if any are held back.
func printHeldBack(out io.Writer, rows int, source string) {
	if rows == 0 {
		return
	}
	fmt.Fprintf(out, "  Held back %s, which may be hidden records under other ids. To list what is held back, run this with that archive's address and token:\n", counted(rows, "new row"))
	fmt.Fprintln(out, printable("    tidewater publish --source '"+strings.ReplaceAll(source, "'", `'\''`)+"' --dry-run"))
	fmt.Fprintln(out, "  Without --dry-run it publishes them. A row that has its own tidewater:visibility or tidewater:embargo_until keeps that.")
}
