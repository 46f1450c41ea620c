package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/files/importer"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/node/sender"
)

type forwardOptions struct {
	sender.Sender
	dir, tokenFile string
	follow         bool
	patience       time.Duration
}

func newForwardCommand() *cobra.Command {
	var o forwardOptions
	cmd := &cobra.Command{
		Use:   "forward",
		Short: "Send a running node's writes and deletes on to another archive",
		Long: `Send a running node's writes and deletes on to another archive.

It is for a lone node on a boat, or in an office with a poor line. It goes on from where it
last stopped, and the link may drop at any moment. The records arrive under a source of this
node's own, and it changes and deletes no others.

The exit code is 0 once all are acknowledged, 1 if any record was not taken, and 4
if the other archive is cut off and has only queued them.`,
		Example: `  tidewater forward --dir boat --to https://harbor.example.org --token-file harbor.token --follow`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runForward(cmd.Context(), &o, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	dirFlag(cmd, &o.dir, "the `folder` of the node whose changes are sent")
	requiredFlag(cmd, &o.Receiver.URL, "to", "the `URL` of the other archive's node, or of its node and its mirror with a comma between")
	f.StringVar(&o.Receiver.Token, "token", "", "that archive's write token")
	f.StringVar(&o.tokenFile, "token-file", "", "read the token from this `file`, out of sight of other users")
	f.BoolVar(&o.follow, "follow", false, "go on, and send later changes whenever there is a link")
	f.DurationVar(&o.patience, "retry-for", 30*time.Second, "without --follow, give up once nothing has got through for this long")
	f.StringVar(&o.From, "from", "", "give up the saved `place`: start sends every record again, and now skips all changes so far")
	cmd.MarkFlagsOneRequired("token", "token-file")
	cmd.MarkFlagsMutuallyExclusive("token", "token-file")
	return cmd
}

// open readies the sender.
func (o *forwardOptions) open() (err error) {
	if o.From != "" && o.From != schema.FromStart && o.From != sender.FromNow {
		return usagef("--from must be start or now")
	}
	if err := client.CheckURL(o.Receiver.URL); err != nil {
		return usagef("--to: %w", err)
	}
	if o.tokenFile != "" {
		if o.Receiver.Token, err = config.ReadToken(o.tokenFile); err != nil {
			return err
		}
	}
	cfg, err := config.Load(o.dir)
	if err != nil {
		return err
	}
	if cfg.WriteToken == o.Receiver.Token {
		return usagef("that is this node's own token; give the other archive's")
	}
	o.Dir, o.Own, o.Archive = vfs.OS(o.dir), client.Own(cfg.Listen, cfg.Certificate != nil), cfg.Archive
	o.Own.Token, o.Source = cfg.WriteToken, fmt.Sprintf("node:%s:%.6x", cfg.Archive, cfg.Key.Public())
	o.Origins = importer.OriginsOf(o.Archive, o.Own.Token)
	return nil
}

// lockForwarding gives its caller the folder's notes of what was forwarded, until the file is closed.
func lockForwarding(dir string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(dir, "forward.lock"), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another 'tidewater forward' is running for %s: %w", dir, err)
	}
	return lock, nil
}

// taken counts the changes that the receiver has acknowledged or queued.
func (o *forwardOptions) taken() int {
	written, deleted := o.Queued()
	return o.Written + o.Deleted + written + deleted
}

var errCaughtUp = errors.New("caught up")

func runForward(ctx context.Context, o *forwardOptions, out, notes io.Writer) error {
	if err := o.open(); err != nil {
		return err
	}
	lock, err := lockForwarding(o.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	o.Note = func(text string) { fmt.Fprintln(notes, printable(text)) }
	if o.From == sender.FromNow {
		if err := o.FixNow(ctx); err != nil {
			return printableError{err}
		}
	}
	progressed := time.Now()
	err = repeat(ctx, time.Second, notes, func(ctx context.Context) error {
		before := o.taken()
		err := o.CatchUp(ctx)
		if o.taken() > before {
			progressed = time.Now()
		}
		printHeldBack(notes, o.HeldBack, o.Source)
		o.HeldBack = 0
		switch {
		case errors.Is(err, sender.ErrLost):
			return fmt.Errorf("%w. Go on with --from now, which skips the changes so far but for those since a restore, or with --from start, which sends every record as it is here", err)
		case !o.follow && err == nil:
			return errCaughtUp
		case !o.follow && time.Since(progressed) >= o.patience:
			return err
		}
		return passing(err)
	})
	fmt.Fprintf(out, "Forwarded %s and %s, as the source %s.\n", counted(o.Written, "record"), counted(o.Deleted, "delete"), o.Source)
	if written, deleted := o.Queued(); written+deleted > 0 && !errors.Is(err, sender.ErrLost) {
		fmt.Fprintf(out, "NOT YET SAVED: %s and %s are only queued at the other archive. A later run counts them once it has acknowledged them.\n",
			counted(written, "record"), counted(deleted, "delete"))
	}
	switch _, waits := errors.AsType[client.StillQueued](err); {
	case waits && o.Refused()+o.GivenUp+o.Skipped == 0:
		return queuedError{printableError{err}}
	case !errors.Is(err, errCaughtUp):
		return printableError{err}
	case o.Refused() > 0:
		return fmt.Errorf("the other archive did not take %s, which each later run offers again", counted(o.Refused(), "record"))
	case o.Skipped > 0:
		return fmt.Errorf("the other archive may lack %s from before the restore, which no later run offers", counted(o.Skipped, "record"))
	case o.GivenUp > 0:
		return fmt.Errorf("the other archive did not take %s, which no later run offers again", counted(o.GivenUp, "delete"))
	}
	return nil
}
