package command

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
)

// changesDeadline is the time that a command allows for a page of changes.
const changesDeadline = 5 * time.Second

type watchOptions struct {
	searchFlags
	state, command                       string
	every                                time.Duration
	json, once, fromStart, skipForgotten bool
}

func newWatchCommand() *cobra.Command {
	var o watchOptions
	cmd := &cobra.Command{
		Use:   "watch [WORD...]",
		Short: "Print new, changed and deleted matches as they come, or run a command for them",
		Long: `Print new, changed and deleted matches as they come, or run a command for them.

It takes the conditions of 'tidewater search', and begins now. With --state it goes on from
where it last stopped. An archive that is down is caught up with once it is back.

The command gets up to 1,000 changes on its standard input, one JSON object a line. If it
fails, it is run again for the same changes.

Exit codes with --once: 0 if every archive was covered, 3 if not, 1 for an error.`,
		Example: `  tidewater watch '"oil sheen"' --place "Chesapeake Bay"
  tidewater watch erosion --state erosion.cursor --exec 'mail -s Erosion crew@example.org'`,
		RunE: func(cmd *cobra.Command, words []string) error {
			return searchError(runWatch(cmd.Context(), &o, words, cmd.OutOrStdout(), cmd.ErrOrStderr()))
		},
	}
	o.add(cmd)
	f := cmd.Flags()
	f.StringVar(&o.state, "state", "", "keep the place in this `file`, so that a later run skips nothing")
	f.StringVar(&o.command, "exec", "", "run this shell `command` for each batch of changes, and do not print them")
	f.DurationVar(&o.every, "every", 5*time.Second, "look this often")
	f.BoolVar(&o.json, "json", false, "print one JSON object for each change")
	f.BoolVar(&o.once, "once", false, "stop after the changes so far")
	f.BoolVar(&o.fromStart, "from-start", false, "begin with every record that matches now, unless --state has a place")
	f.BoolVar(&o.skipForgotten, "skip-forgotten", false, "go on, with a warning, if an archive cannot tell what has changed")
	return cmd
}

// watcher is one run of watch.
type watcher struct {
	*watchOptions
	words      []string
	search     client.Search
	place      *watchPlace // nil until it has begun
	turn       *os.File    // held during a round that runs commands and keeps a state
	out, notes io.Writer
}

func runWatch(ctx context.Context, o *watchOptions, words []string, out, notes io.Writer) error {
	switch {
	case o.every < 100*time.Millisecond:
		return usagef("--every must be at least 100ms")
	case o.once && o.state == "" && !o.fromStart:
		return usagef("--once needs --state or --from-start")
	}
	w := watcher{watchOptions: o, words: words, out: out, notes: notes}
	if o.once {
		return w.round(ctx)
	}
	return repeat(ctx, o.every, notes, w.round)
}

func (w *watcher) round(ctx context.Context) (err error) {
	if w.command != "" && w.state != "" {
		if w.turn, err = takeTurn(w.state); err != nil {
			return err
		}
		defer endTurn(ctx, w.turn)
	}
	if w.place == nil {
		if err := w.begin(ctx); err != nil {
			return err
		}
	}
	return w.catchUp(ctx)
}

func (w *watcher) begin(ctx context.Context) error {
	place, err := loadWatchPlace(w.state)
	if err != nil {
		return err
	}
	if place.cursor == "" && w.fromStart {
		place.cursor = schema.FromStart
	}
	w.search, err = w.build(ctx, w.words)
	if unanswered, mayPass := errors.AsType[passingError](err); mayPass && place.cursor == "" {
		return notBegun(unanswered.error)
	} else if err != nil {
		return err
	}
	w.search.Limit, w.search.DeadlineMS = query.MaxLimit, cmp.Or(w.search.DeadlineMS, changesDeadline.Milliseconds())
	w.place = &place
	return nil
}

// notBegun ends a watch that has no place yet, since waiting would skip what other archives write meanwhile.
func notBegun(err error) error { return fmt.Errorf("watching has not begun: %w", err) }

// passingError is one that a later try may not meet.
type passingError struct{ error }

func (e passingError) Unwrap() error { return e.error }

// passing marks the error of a request, if that is worth repeating.
func passing(err error) error {
	if err != nil && client.MayPass(err, true) {
		return passingError{err}
	}
	return err
}

// repeat calls round until it fails for good. It reports a passingError when that begins, and when it ends.
func repeat(ctx context.Context, pause time.Duration, notes io.Writer, round func(context.Context) error) error {
	const remindAfter = 10 * time.Minute
	var reported time.Time
	for ; ctx.Err() == nil; clock.Sleep(ctx, pause) {
		err := round(ctx)
		switch _, mayPass := errors.AsType[passingError](err); {
		case ctx.Err() != nil:
		case err != nil && !mayPass:
			return err
		case err != nil && time.Since(reported) > remindAfter:
			fmt.Fprintf(notes, "Waiting, and skipping nothing: %s\n", printable(err.Error()))
			reported = time.Now()
		case err == nil && !reported.IsZero():
			fmt.Fprintln(notes, "Caught up.")
			reported = time.Time{}
		}
	}
	return ctx.Err()
}

// catchUp delivers the changes so far. It moves the cursor only past those that were delivered.
func (w *watcher) catchUp(ctx context.Context) error {
	for {
		page, err := w.node.Changes(ctx, w.search, w.place.cursor)
		forgotten, _ := errors.AsType[*schema.Forgotten](err)
		switch {
		case forgotten != nil && !w.skipForgotten:
			return fmt.Errorf("%w. Search there for what you may have missed, and go on with --skip-forgotten", err)
		case forgotten != nil:
			fmt.Fprintf(w.notes, "Changes were skipped: %s.\n", printable(forgotten.Description))
			*w.place = w.place.skipping(forgotten.Archives)
			page = &client.Changes{Page: &client.Page{Next: forgotten.Cursor}, More: true}
		case w.place.cursor == "" && (err != nil || page.Coverage.Status == coverage.Refused):
			if err == nil {
				err = outcome(page.Page)
			}
			return notBegun(err)
		case err != nil:
			return passing(err)
		case page.Coverage.Status == coverage.Refused:
			return passingError{outcome(page.Page)}
		}
		if err := w.handOver(ctx, page); err != nil {
			return err
		}
		if !page.More {
			return cmp.Or(w.handOverGone(ctx, &page.Coverage), uncovered(&page.Coverage))
		}
	}
}

func (w *watcher) handOver(ctx context.Context, page *client.Changes) error {
	if err := w.moveTo(w.place.offering(page)); err != nil {
		return err
	}
	if err := w.deliver(ctx, page); err != nil {
		return err
	}
	return w.moveTo(w.place.past(page))
}

func (w *watcher) handOverGone(ctx context.Context, last *coverage.Report) (err error) {
	for gone := w.place.gone(last); err == nil && len(gone) > 0; gone = w.place.gone(last) {
		err = w.handOver(ctx, &client.Changes{Page: &client.Page{Next: w.place.cursor}, Deleted: gone})
	}
	return err
}

func uncovered(c *coverage.Report) error {
	if c.Status == coverage.Complete {
		return nil
	}
	var missing []string
	for _, m := range c.Missing {
		missing = append(missing, fmt.Sprintf("%s (%s)", m.Archive, m.Reason))
	}
	return passingError{fmt.Errorf("%w: %s", errPartial, cmp.Or(shorten(strings.Join(missing, ", "), 400), "the roster is in doubt"))}
}

func (w *watcher) moveTo(next watchPlace) error {
	moved := next.cursor != w.place.cursor || !slices.Equal(next.unconfirmed, w.place.unconfirmed)
	if *w.place = next; !moved || w.state == "" {
		return nil
	}
	return replaceFile(w.state, next.write)
}

// changeLine is one change, as watch prints it.
type changeLine struct {
	Change     string          `json:"change"` // "written" or "deleted"
	Collection string          `json:"collection"`
	ID         string          `json:"id"`
	Feature    json.RawMessage `json:"feature,omitzero"`
}

func (w *watcher) deliver(ctx context.Context, page *client.Changes) error {
	var text bytes.Buffer
	add := func(c changeLine) {
		if w.json || w.command != "" {
			line, _ := json.Marshal(c) // the reply was valid
			fmt.Fprintf(&text, "%s\n", printableJSON(line))
		} else {
			printRow(&text, c.Change, c.Collection, c.ID, gjson.GetBytes(c.Feature, "properties.title").Str)
		}
	}
	for _, d := range page.Deleted {
		add(changeLine{"deleted", d.Collection, d.ID, nil})
	}
	for _, f := range page.Features {
		add(changeLine{"written", gjson.GetBytes(f, "collection").Str, gjson.GetBytes(f, "id").Str, f})
	}
	if w.command == "" || text.Len() == 0 {
		_, err := text.WriteTo(w.out)
		return err
	}
	return w.run(ctx, &text)
}
