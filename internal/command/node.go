package command

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

type nodeInitOptions struct {
	dir, addr, alliance    string
	outboundOnly, partTime bool
	settings               config.Settings
}

func newNodeCommand() *cobra.Command {
	o := nodeInitOptions{settings: config.Defaults()}
	cmd := &cobra.Command{
		Use: "init", Short: "Make the folder of a new node: its key, write token, settings and card", Args: cobra.NoArgs,
		Example: "  tidewater node init --dir harbor --archive harbor --addr harbor.example.org:7701\n  tidewater node init --dir skiff --archive skiff --outbound-only --part-time",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runNodeInit(o, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &o.dir, "the folder to make")
	requiredFlag(cmd, &o.settings.Archive, "archive", "the archive's name, which cannot change later")
	o.addrFlags(cmd)
	cmd.Flags().StringVar(&o.alliance, "alliance", "", "the id of the alliance that it will join, from a steward; members then know it to be empty until it starts")
	o.settingsFlags(cmd)
	card := &cobra.Command{
		Use: "card", Short: "Write a node's card again, for a mirror or a new charter", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runNodeCard(o, cmd.OutOrStdout()) },
	}
	dirFlag(card, &o.dir, "the node's folder")
	o.addrFlags(card)
	return newGroupCommand("node", "Set up a node", cmd, card)
}

func (o *nodeInitOptions) addrFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.addr, "addr", "", "HOST:PORT at which other members reach the node (required, unless it is --outbound-only)")
	cmd.Flags().BoolVar(&o.outboundOnly, "outbound-only", false, "nobody can dial the node, so it has no address")
	cmd.Flags().BoolVar(&o.partTime, "part-time", false, "the node is often off, as in an office or on a boat, so the others never wait for it")
}

func (o *nodeInitOptions) settingsFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.settings.Listen, "listen", o.settings.Listen, "HOST:PORT for clients")
	cmd.Flags().StringVar(&o.settings.PeerListen, "peer-listen", "", "HOST:PORT for other members (default: the port of --addr)")
	cmd.Flags().StringVar(&o.settings.Pledge, "pledge", o.settings.Pledge, "manifest, or sealed for an archive that takes only deletes")
}

func (o *nodeInitOptions) checkAddr() error {
	switch {
	case o.outboundOnly == (o.addr != ""):
		return errors.New("give either --addr, or --outbound-only for a node that nobody can dial")
	case o.outboundOnly:
		return nil
	}
	return roster.CheckAddr(o.addr)
}

// runNodeCard never calls the node unused, since nothing shows that it has not run.
func runNodeCard(o nodeInitOptions, out io.Writer) error {
	dir := o.dir
	if err := o.checkAddr(); err != nil {
		return misuse(err)
	}
	settings, err := config.LoadSettings(dir)
	if err = cmp.Or(err, refuseRoot(dir)); err != nil {
		return err
	}
	key, err := config.ReadKey(filepath.Join(dir, config.KeyFile))
	if err != nil {
		return err
	}
	path, public := filepath.Join(dir, steward.CardFile), key.Public().(ed25519.PublicKey)
	if err := (steward.Card{Archive: settings.Archive, Key: public, Addr: cmp.Or(o.addr, roster.NoAddr(public)), PartTime: o.partTime}).Write(path); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Wrote %s. It holds no secret.\n", path)
	return err
}

func runNodeInit(o nodeInitOptions, out io.Writer) error {
	o.settings.PeerListen = cmp.Or(o.settings.PeerListen, config.ListenFor(cmp.Or(o.addr, ":0"))) // any free port serves a node that is not dialled
	if err := cmp.Or(o.checkAddr(), o.settings.Check(), o.settings.CheckNewPledge()); err != nil {
		return misuse(err)
	}
	alliance, err := roster.ParseAllianceID(o.alliance)
	if o.alliance != "" && err != nil {
		return misuse(err)
	}
	key, err := initFolder(o.dir, config.KeyFile, config.SettingsFile, out, func(draft string) error {
		key, _, err := config.Create(draft, o.settings)
		if err != nil {
			return err
		}
		card := steward.Card{Archive: o.settings.Archive, Key: key, Addr: cmp.Or(o.addr, roster.NoAddr(key)), Unused: true, PartTime: o.partTime}
		if alliance != "" {
			return card.Bind(draft, alliance)
		}
		return card.Write(filepath.Join(draft, steward.CardFile))
	})
	if err != nil {
		return err
	}
	if notice := o.settings.PledgeNotice(); notice != "" {
		fmt.Fprintln(out, notice)
	}
	_, err = fmt.Fprintf(out, `Made %s, with the key %s
Next:
  1. Send %s to a steward of the alliance. It holds no secret.
  2. Save the roster that they send back as %s
  3. Run: tidewater serve --dir %s
`, o.settings.Archive, key, filepath.Join(o.dir, steward.CardFile), filepath.Join(o.dir, config.RosterFile), o.dir)
	return err
}
