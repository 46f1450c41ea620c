package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater/internal/client"
	"tidewater/internal/files/importer"
	"tidewater/internal/model/sources"
)

type deleteOptions struct {
	searchFlags
	writer       writerFlags
	source, file string
	sheet        string
	all, dryRun  bool
	deleteMany   bool
}

func newDeleteCommand() *cobra.Command {
	var o deleteOptions
	cmd := &cobra.Command{
		Use:   "delete [WORD...]",
		Short: "Delete the records of a source, or the matches of a search, from a node's archive",
		Long: `Delete the records of a source, or the matches of a search, from a node's archive.

The words and conditions are those of 'tidewater search', and all must hold.
It first says how many records it will delete, and deletes no others.
A delete cannot be undone, so try it with --dry-run.`,
		Example: `  tidewater delete --token-file harbor/write.token --source log
  tidewater delete --token-file harbor/write.token --dry-run "test entry" --until 2019`,
		RunE: func(cmd *cobra.Command, words []string) error {
			if err := refuseEmpty(cmd, words); err != nil {
				return usagef("%w; nothing was deleted", err)
			}
			return runDelete(cmd.Context(), &o, words, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	o.writer.add(cmd)
	f.StringVar(&o.source, "source", "", "the record was imported with this source `name`")
	f.StringVar(&o.file, "file", "", "the record was imported from this `path`, without --source")
	f.StringVar(&o.sheet, "sheet", "", "with --file, it was imported with this sheet `name`")
	f.BoolVar(&o.all, "all", false, "with no other condition, delete every record of the archive")
	f.BoolVar(&o.deleteMany, "delete-many", false, "let the conditions take most of the archive")
	f.BoolVar(&o.dryRun, "dry-run", false, "list the records, and delete nothing")
	o.addConditions(cmd)
	cmd.MarkFlagsOneRequired("token", "token-file")
	cmd.MarkFlagsMutuallyExclusive("source", "file")
	return cmd
}

// refuseEmpty refuses a flag or word with an empty value, as by a shell variable
// that is not set. Taken for no condition, it would change more than was meant.
func refuseEmpty(cmd *cobra.Command, words []string) (err error) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		list, isList := f.Value.(pflag.SliceValue)
		if f.Value.String() == "" || isList && (len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")) {
			err = fmt.Errorf("--%s is empty", f.Name)
		}
	})
	if err == nil && slices.ContainsFunc(words, func(word string) bool { return strings.TrimSpace(word) == "" }) {
		err = errors.New("a word is empty")
	}
	return err
}

func runDelete(ctx context.Context, o *deleteOptions, words []string, out, errOut io.Writer) (err error) {
	if o.sheet != "" && o.file == "" {
		return usagef("--sheet needs --file; nothing was deleted")
	}
	if o.file != "" {
		if o.source, err = importer.SourceOf(o.file, o.sheet); err != nil {
			return err
		}
	}
	if err := o.writer.connect(ctx, warnTo(errOut)); err != nil {
		return err
	}
	chosen, err := o.selectOwn(ctx, &o.writer, o.source, words)
	if err != nil {
		return err
	}
	chosen.All = o.all
	var returning followedMatches
	err = chosen.list(ctx, errOut, func(held sources.Listed) {
		if returning.add(held); o.dryRun {
			printLeaving(out, held)
		}
	})
	if err != nil {
		return err
	}
	if returning.count > 0 {
		return returning.refusal()
	}
	leaving := chosen.listed
	archive, count := printable(o.writer.Archive), counted(len(leaving), "record")
	most, err := o.takesMost(ctx, chosen)
	switch {
	case err != nil:
		return err
	case len(leaving) == 0:
		if !o.dryRun {
			if _, err := o.writer.Delete(ctx, nil); err != nil {
				return err
			}
		}
		fmt.Fprintf(out, "No record of %s matches: 0 deleted.\n", archive)
		if o.dryRun {
			return nil
		}
		return o.writer.awaitSaved(ctx, warnTo(errOut))
	case o.dryRun:
		fmt.Fprintf(out, "\nNothing was changed. This would delete %s from %s.\n", count, archive)
		if most {
			fmt.Fprintln(out, "That is most of the archive, so it needs --delete-many.")
		}
		return nil
	case most:
		return fmt.Errorf("this would delete %s, which is most of %s, so nothing was deleted. Look at them with --dry-run, and if that is meant, add --delete-many", count, archive)
	}
	fmt.Fprintf(out, "Deleting %s from %s.\n", count, archive)
	done, err := o.writer.Delete(ctx, leaving)
	if err != nil {
		return fmt.Errorf("stopped with %s; it is safe to run the command again: %w", o.writer.soFar(done.Deleted, "deleted"), err)
	}
	unsaved := o.writer.awaitSaved(ctx, warnTo(errOut))
	fmt.Fprintf(out, "%s %s.\n", doneOrQueued("Deleted", "queued the delete of", unsaved != nil), counted(done.Deleted, "record"))
	if done.Changed > 0 {
		return fmt.Errorf("kept %s written again meanwhile; run the command again to delete those that still match", counted(done.Changed, "record"))
	}
	if unsaved != nil {
		return unsaved
	}
	return chosen.checkNoneLeft(ctx)
}

// takesMost reports whether conditions select over half of the archive, without the user's consent. Records that are
// named, by their ids or by nothing but their source, need none.
func (o *deleteOptions) takesMost(ctx context.Context, chosen *selection) (bool, error) {
	s, n := chosen.Search, len(chosen.listed)
	hasCondition := s.Q != "" || s.Filter != "" || s.Datetime != "" || len(s.BBox)+len(s.Intersects)+len(s.Within)+len(s.Instruments)+len(s.Keywords) > 0
	if o.deleteMany || n <= 2 || !hasCondition || len(s.IDs) > 0 {
		return false, nil
	}
	held, err := o.writer.CountUpTo(ctx, client.Selection{All: true}, 2*n)
	return held < 2*n, err
}
