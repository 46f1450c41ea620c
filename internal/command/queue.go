package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/model/schema"
)

// queuedError is that of a command which has done all its work, at a node that could only queue it.
type queuedError struct{ error }

// queued reports whether the node has only queued some of the command's requests.
func (o *writerFlags) queued() bool { return o.queue != nil && len(o.queue.Tokens()) > 0 }

// soFar says what has become of some records, when a command fails.
func (o *writerFlags) soFar(records int, done string) string {
	if o.queued() {
		done = "only queued"
	}
	return counted(records, "record") + " " + done
}

// awaitSaved returns nil once all that the command has written is acknowledged.
func (o *writerFlags) awaitSaved(ctx context.Context, warn func(string)) error {
	if !o.queued() {
		return nil
	}
	giveUp := time.Now().Add(o.Patience)
	for first := true; ; first = false {
		err := o.Node.Confirm(ctx, o.Archive, o.queue)
		_, waits := errors.AsType[client.StillQueued](err)
		switch {
		case err == nil:
			return nil
		case client.IsLost(err):
			return fmt.Errorf("the changes were queued, and the node has lost them since; run the command again: %w", err)
		case !waits && !client.MayPass(err, true):
			return fmt.Errorf("the changes were queued, and may not be saved; run the command again: %w", err)
		case first && o.Patience > 0:
			warn(fmt.Sprintf("The changes are %v. Waiting up to %v for them to be saved; they stay queued if you interrupt this.", err, o.Patience))
		}
		if !time.Now().Before(giveUp) || !clock.Sleep(ctx, time.Second) {
			return queuedError{fmt.Errorf("the changes are queued, and not yet saved. %s saves them by itself as soon as it can. "+
				"They are sure once this command, run again, exits with 0", printable(o.Archive))}
		}
	}
}

// doneOrQueued returns the verb for what a command has done, or has only queued.
func doneOrQueued(done, otherwise string, queued bool) string {
	if queued {
		return "NOT YET SAVED: " + otherwise
	}
	return done
}

func warnTo(errOut io.Writer) func(string) {
	return func(text string) { fmt.Fprintln(errOut, printable(text)) }
}

// printLocal says what the node has done for its own clients that the alliance has not confirmed.
func printLocal(out io.Writer, network schema.Network) {
	l, archive := network.Local, printable(network.Archive)
	if l.CutOff && l.UnconfirmedSince.IsZero() {
		fmt.Fprintf(out, "%s is cut off from its witnesses. It queues writes, and shows none of its records, since it has no home lease.\n", archive)
	}
	if !l.UnconfirmedSince.IsZero() {
		fmt.Fprintf(out, "UNCONFIRMED: %s has been cut off from its witnesses since %s. It queues writes, and answers its own clients until %s.\n",
			archive, moment(l.UnconfirmedSince), moment(l.HomeLeaseEnds))
	}
	if until := "until the witnesses that it had at its vouch or accept-loss are back"; l.OwesDeletes {
		if l.OwedSeconds > 0 {
			until = fmt.Sprintf("for another %v of running", time.Duration(l.OwedSeconds)*time.Second)
		}
		fmt.Fprintf(out, "Deletes and hidings take effect at once, but are only queued %s: an earlier process of %s was not seen to end, and may still answer its own clients.\n"+
			"If you know that it has ended, run `tidewater vouch --ended --dir NODE_DIR`.\n", until, archive)
	}
	if l.Queued > 0 {
		fmt.Fprintf(out, "NOT YET SAVED: %s, queued since %s. They are on this node's disk alone until its witnesses are back.\n", counted(l.Queued, "change"), moment(l.QueuedSince))
	}
}

func moment(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 MST") }
