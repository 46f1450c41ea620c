package command

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/witness"
)

const endedUsage = "you have seen that every earlier process of this node has ended, so deletes need not wait out its home lease"

func newVouchCommand() *cobra.Command {
	var dir string
	var ended bool
	cmd := &cobra.Command{
		Use: "vouch", Short: "Tell a running node that it is the current copy, when the members cannot", Args: cobra.NoArgs,
		Long: `A node that starts asks its witnesses whether its disk is current, and stays in
recovery while too many of them are off. It also waits while an earlier process
with its key may still be running, as on a machine that failed. Run this beside
it to give your word instead: that its folder is the newest, that no other
process runs with its key or will start within 10 minutes, and that its mirror
takes no writes without it, and has taken none. If that is untrue, acknowledged
writes are lost and deleted records come back. It counts for this start alone,
and overrules no loss that the node or a witness knows of.

A running node that has lost touch with its witnesses stops answering too. This
command lets it answer, and export, until it hears from them again. It does not
if the node is paired, since its mirror may have taken writes meanwhile.

A node with a home lease still allows for an earlier process that is cut off and
answers its own clients, and only queues deletes for that long. --ended waives that.`,
		RunE: func(cmd *cobra.Command, _ []string) error { return runVouch(dir, ended, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &dir, "the node's folder")
	cmd.Flags().BoolVar(&ended, "ended", false, endedUsage)
	return cmd
}

func runVouch(dir string, ended bool, out io.Writer) error {
	settings, err := config.LoadSettings(dir)
	if err != nil {
		return err
	}
	release, err := config.Claim(dir)
	if err == nil {
		release()
		return fmt.Errorf("%s is not running: start it first, since your word counts for one start alone", settings.Archive)
	}
	if !errors.Is(err, config.ErrClaimed) {
		return err
	}
	if config.Opening(dir) {
		return fmt.Errorf("%s has not opened its data, so your word would have no effect: it may be waiting for its mirror, or copying from it. "+
			"See why with `tidewater status`, and vouch once that asks for it", settings.Archive)
	}
	if err := vouchFor(vfs.OS(dir), dataOf(dir), ended); err != nil {
		return err
	}
	if ended {
		fmt.Fprintln(out, "Within a few seconds its deletes no longer wait for any earlier process.")
	}
	_, err = fmt.Fprintf(out, "If %s is waiting for its disk to be confirmed, it goes on within a second. See: tidewater status\n", settings.Archive)
	return err
}

// vouchFor draws on the node's reserve, since a node whose disk is full may need the operator's word to start.
func vouchFor(home, data vfs.FS, ended bool) error {
	home, _ = datadir.Backed(home, data, vfs.NewReserve(data, datadir.ReserveFile))
	if ended {
		return witness.VouchEnded(home)
	}
	return witness.Vouch(home)
}
