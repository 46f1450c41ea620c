package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/storage/store"
)

type shelfOptions struct {
	dir, card, addr, key, site, statusListen string
	despiteRestore                           bool
}

func newShelfCommand() *cobra.Command {
	var o shelfOptions
	create := &cobra.Command{
		Use: "init", Short: "Make the folder of a shelf, on another machine", Args: cobra.NoArgs,
		Long: `A shelf stores and searches some of an archive's older records, so that the archive
can outgrow its node's machine. Each record is on two shelves, so an archive needs
two at least. The alliance still sees one member.`,
		Example: "  tidewater shelf init --dir harbor-shelf --card card.json --addr rack1.example.org:7704",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runShelfInit(o, cmd.OutOrStdout()) },
	}
	dirFlag(create, &o.dir, "the folder to make")
	requiredFlag(create, &o.card, "card", "a copy of "+steward.CardFile+" from the folder of the node or its mirror")
	create.Flags().StringVar(&o.statusListen, "status-listen", "", "HOST:PORT for /readyz, /metrics and profiles (default none)")
	add := &cobra.Command{
		Use: "add", Short: "Give a node's archive a shelf, or a shelf a new address", Args: cobra.NoArgs,
		Long: "The node need not restart. Segments move to the shelf in the background, until all shelves have about as many.",
		RunE: func(cmd *cobra.Command, _ []string) error { return runShelfAdd(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	requiredFlag(add, &o.key, "key", "the shelf's public key, as init printed it")
	add.Flags().StringVar(&o.site, "site", "", "a name for where it stands; the copies of a segment go to different sites")
	retire := &cobra.Command{
		Use: "retire", Short: "Move all segments off a shelf, for good", Args: cobra.NoArgs,
		Long: "Keep the shelf running until `tidewater status` shows it as retired. It is then empty, unless it was down.",
		RunE: func(cmd *cobra.Command, _ []string) error { return runShelfRetire(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	acceptLoss := &cobra.Command{
		Use: "accept-loss", Short: "Give up the segments that no shelf has", Args: cobra.NoArgs,
		Long: `While no shelf has some segment, the searches and writes that could concern it fail.
This gives up its records for good, but for any that a damaged copy still has.
Every shelf must be running or retired. Try a restore first: it puts a backup's
segments on the shelves.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runShelfAcceptLoss(cmd.Context(), o, cmd.OutOrStdout())
		},
	}
	acceptLoss.Flags().BoolVar(&o.despiteRestore, "despite-restore", false, "go on though the shelves have a restored backup that the mirror's log does not use")
	for _, cmd := range []*cobra.Command{add, retire, acceptLoss} {
		dirFlag(cmd, &o.dir, "the node's folder")
	}
	for _, cmd := range []*cobra.Command{create, add, retire} {
		requiredFlag(cmd, &o.addr, "addr", "HOST:PORT at which the node, its mirror and the other shelves reach the shelf")
	}
	return newGroupCommand("shelf", "Spread an archive over several machines", create, add, retire, acceptLoss)
}

func runShelfInit(o shelfOptions, out io.Writer) error {
	if err := roster.CheckAddr(o.addr); err != nil {
		return misuse(err)
	}
	card, err := steward.ReadCard(o.card)
	if err != nil {
		return err
	}
	s := config.Shelf{Archive: card.Archive, Listen: config.ListenFor(o.addr), StatusListen: o.statusListen, NodeKey: config.PublicKey(card.Key)}
	copy(s.MirrorKey[:], card.Mirror.Key)
	key, err := initFolder(o.dir, config.ShelfKeyFile, config.ShelfSettingsFile, out, func(draft string) error {
		_, err := config.CreateShelf(draft, s)
		return err
	})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, `Made a shelf of %s.
Next:
  1. Run here: tidewater serve --dir %s
  2. Run on the node's machine: tidewater shelf add --dir NODE_DIR --addr %s --key %s
`, card.Archive, o.dir, o.addr, key)
	return err
}

// changeShelves rewrites the settings of the shelves in the folder of a node or its mirror.
func changeShelves(dir string, change func(*shelver.Settings) error) error {
	_, err := archiveOf(dir)
	if err = cmp.Or(err, refuseRoot(dir)); err != nil {
		return err
	}
	unlock, err := config.LockSettings(dir)
	if err != nil {
		return err
	}
	defer unlock()
	settings, err := shelver.LoadSettings(vfs.OS(dir))
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing {
		return err
	}
	if placed, _ := placementIn(dir); placed != nil && (missing || settings.Edition < placed.Edition) {
		settings.Adopt(placed.Setup) // they were last changed at the other machine
	} else if placed != nil {
		all, _ := settings.Over(placed.Setup) // a restored log may have shelves that the settings lack
		settings.Adopt(all)
	}
	if err := change(&settings); err != nil {
		return err
	}
	return settings.Save(vfs.OS(dir))
}

// errNotLeading ends a command whose change has not reached the log.
var errNotLeading = errors.New("the change is saved, but takes effect only once this machine leads the archive and can write: see `tidewater status`. " +
	"If the other machine leads, run this there instead")

// changeSetup makes a new edition of the settings. If a process is running in dir, it waits until that has logged it.
func changeSetup(ctx context.Context, dir string, out io.Writer, change func(*shelver.Settings) error) error {
	var edition uint64
	err := changeShelves(dir, func(s *shelver.Settings) error {
		s.Edition = max(s.Edition+1, uint64(time.Now().UnixMilli())) // so that it also follows one which the other machine has not logged
		edition = s.Edition
		return change(s)
	})
	if err != nil {
		return err
	}
	if pid, _ := config.Running(dir); pid == 0 {
		_, err := fmt.Fprintf(out, "Nothing is running in %s, so this takes effect only once that machine leads the archive.\n", dir)
		return err
	}
	if awaitPlacement(ctx, dir, func(p *layout.Placement) bool { return p.Edition >= edition }) {
		return nil
	}
	return cmp.Or(ctx.Err(), errNotLeading)
}

// awaitPlacement reports whether the log in dir shows a change in the time that a machine needs to take the lead and make it.
func awaitPlacement(ctx context.Context, dir string, changed func(*layout.Placement) bool) bool {
	const patience = 15 * time.Second
	for began := time.Now(); time.Since(began) < patience && clock.Sleep(ctx, time.Second/4); {
		if shown, err := store.Placements(storeOf(dir)); err == nil && changed(shown[0]) {
			return true
		}
	}
	return false
}

func runShelfAdd(ctx context.Context, o shelfOptions, out io.Writer) error {
	added := shelver.Listed{Addr: o.addr, Site: o.site}
	if err := cmp.Or(roster.CheckAddr(o.addr), added.Key.UnmarshalText([]byte(o.key))); err != nil {
		return misuse(err)
	}
	err := changeSetup(ctx, o.dir, out, func(s *shelver.Settings) error {
		if slices.ContainsFunc(s.Shelves, func(l shelver.Listed) bool { return l.Addr == o.addr && l.Key != added.Key && !l.Retired }) {
			return fmt.Errorf("a shelf with another key is at %s: retire that first", o.addr)
		}
		switch at := slices.IndexFunc(s.Shelves, func(l shelver.Listed) bool { return l.Key == added.Key }); {
		case at < 0:
			s.Shelves = append(s.Shelves, added)
		case s.Shelves[at].Retired:
			return errors.New("that shelf is retired, which is for good: make a new one with `tidewater shelf init`")
		default:
			s.Shelves[at].Addr, s.Shelves[at].Site = o.addr, cmp.Or(o.site, s.Shelves[at].Site)
		}
		return nil
	})
	if err == nil {
		_, err = fmt.Fprintf(out, "Added the shelf at %s. `tidewater status` shows its state.\n", o.addr)
	}
	return err
}

// answers reports whether a shelf is running under its key.
func answers(ctx context.Context, dir string, l shelver.Listed) bool {
	host, hangUp := callerFor(dir)
	defer hangUp()
	return shelf.TakeCensus(host, []layout.Shelf{{Key: l.Key, Addr: l.Addr}}, func() bool { return ctx.Err() != nil }).Problems[0] == nil || ctx.Err() != nil
}

func runShelfRetire(ctx context.Context, o shelfOptions, out io.Writer) error {
	err := changeSetup(ctx, o.dir, out, func(s *shelver.Settings) error {
		active := slices.DeleteFunc(slices.Clone(s.Shelves), func(l shelver.Listed) bool { return l.Retired })
		at := slices.IndexFunc(s.Shelves, func(l shelver.Listed) bool { return l.Addr == o.addr && !l.Retired })
		switch {
		case at < 0:
			return fmt.Errorf("the archive has no shelf in use at %s: `tidewater status` lists them", o.addr)
		case len(active) <= s.Copies && answers(ctx, o.dir, s.Shelves[at]): // one that is dead may have to make way for its successor
			return fmt.Errorf("each segment is to be on %d shelves, and only %d would be left: add another first", s.Copies, len(active)-1)
		}
		s.Shelves[at].Retired = true
		return nil
	})
	if err == nil {
		_, err = fmt.Fprintf(out, "Retiring the shelf at %s. Keep it running until `tidewater status` shows it as retired.\n", o.addr)
	}
	return err
}
