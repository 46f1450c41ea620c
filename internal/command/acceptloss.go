package command

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/node/sender"
	"tidewater/internal/node/steward"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/salvage"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

func newAcceptLossCommand() *cobra.Command {
	var dir string
	var withoutMirror, ended bool
	cmd := &cobra.Command{
		Use: "accept-loss", Short: "Let a stopped node go on from whatever its disk holds", Args: cobra.NoArgs,
		Long: `A node whose data lacks writes that it acknowledged stays in recovery. If no
newer copy exists, stop it and run this: its next start goes on from the disk
as it is. The missing records stay lost, and records deleted since come back.

It gives up only the writes that the folder knows of: those that the node has
acknowledged there, or has reported as lacking. So start the node first, and run
this once it asks for it.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAcceptLoss(dir, withoutMirror, ended, cmd.OutOrStdout())
		},
	}
	dirFlag(cmd, &dir, "the node's folder")
	cmd.Flags().BoolVar(&withoutMirror, "without-mirror", false, "if no witness can tell, as under a new key or charter: also give up whatever only its mirror has")
	cmd.Flags().BoolVar(&ended, "ended", false, endedUsage)
	return cmd
}

// checkNotForeign refuses data whose mirror may have taken writes that no witness of this node can report.
func checkNotForeign(f *folder) error {
	if !f.hasOpenRegister() {
		return nil
	}
	if isAbsent(filepath.Join(f.dir, config.RosterFile)) { // a node that has yet to join
		return mirror.ErrForeign
	}
	cfg, members, err := loadMember(f.dir)
	if err == nil && core.HasForeignLog(dataOf(f.dir), cfg.Key, members) { // a start checks again, and reports any error
		return mirror.ErrForeign
	}
	return nil
}

func runAcceptLoss(dir string, withoutMirror, ended bool, out io.Writer) error {
	if _, err := config.LoadSettings(dir); err != nil { // a mirror has none
		return err
	}
	f, err := openFolder(dir, toHold)
	if err != nil {
		return err
	}
	defer f.close()
	if err := checkNotForeign(f); err != nil && !withoutMirror {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := steward.NoteUse(dir); err != nil {
		return err
	}
	data := filepath.Join(dir, config.DataDir)
	shelves, hangUp := accessFor(dir)
	defer hangUp()
	damage, err := salvage.AcceptLoss(vfs.OS(dir), vfs.OS(data), shelves, rand.Reader)
	if err == nil && withoutMirror {
		err = witness.AcceptLossOfMirror(vfs.OS(dir))
	}
	if err == nil && ended {
		err = witness.AcceptEnded(vfs.OS(dir))
	}
	if errors.Is(err, vfs.ErrCorrupt) {
		return fmt.Errorf("%w; restore a backup, or move %s away and run this again to start empty", err, data)
	} else if err != nil {
		return fmt.Errorf("%w; run this again once that is put right", err)
	}
	for _, cause := range damage {
		fmt.Fprintln(out, "Set aside:", cause)
	}
	held, _ := store.LastWrite(storeOf(dir)) // the start reports a store that cannot be read
	last, err := witness.GivenUp(vfs.OS(dir))
	if err = cmp.Or(err, sender.NoteRestore(vfs.OS(dir), held)); err != nil {
		return err
	}
	named := "It knows of no write that it lacks. If another machine shows one, it asks for this command again."
	if last > held {
		named = fmt.Sprintf("It gives up the writes after %d, up to %d, and no later one.", held, last)
	} else if last > 0 {
		named = fmt.Sprintf("It gives up whatever it lacks up to write %d, and no later one.", last)
	}
	_, err = fmt.Fprintf(out, "At its next start, %s goes on from what its disk holds. %s\n", f.archive, named)
	return err
}
