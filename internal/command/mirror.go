package command

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

type mirrorInitOptions struct {
	dir, card, addr, listen string
	outboundOnly            bool
}

func newMirrorCommand() *cobra.Command {
	var o mirrorInitOptions
	cmd := &cobra.Command{
		Use: "init", Short: "Make the folder of a node's mirror, on a second machine", Args: cobra.NoArgs,
		Long: `A mirror stores each of a node's writes before it is acknowledged, so that the
loss of either disk loses nothing. That begins once it has been filled, when the
node logs "the mirror is in step". Until a steward has admitted it, every write
needs both machines. After that, either answers and takes writes without the other,
if the alliance has three members or more, and enough of them are up.`,
		Example: "  tidewater mirror init --dir harbor-mirror --card card.json --addr spare.example.org:7702",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runMirrorInit(o, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &o.dir, "the folder to make")
	requiredFlag(cmd, &o.card, "card", "a copy of "+steward.CardFile+" from the node's folder")
	cmd.Flags().StringVar(&o.addr, "addr", "", "HOST:PORT at which the node and the other members will reach the mirror")
	cmd.Flags().BoolVar(&o.outboundOnly, "outbound-only", false, "nobody can dial the mirror, so it dials its node, or the two meet through a relay")
	cmd.MarkFlagsOneRequired("addr", "outbound-only")
	cmd.MarkFlagsMutuallyExclusive("addr", "outbound-only")
	cmd.Flags().StringVar(&o.listen, "listen", "", "HOST:PORT at which to serve the same API as the node, such as 127.0.0.1:7703")
	card := &cobra.Command{
		Use: "card", Short: "Write the card by which a steward admits a mirror, for an older mirror or a new address", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := writeMirrorCard(o.dir, o.addr)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "Send %s to a steward, who runs: %s\n", filepath.Join(o.dir, steward.CardFile), admitMirror)
			}
			return err
		},
	}
	dirFlag(card, &o.dir, "the mirror's folder")
	requiredFlag(card, &o.addr, "addr", "HOST:PORT at which the members reach the mirror")
	return newGroupCommand("mirror", "Set up a mirror", cmd, card, newMirrorHostCommand(), newMirrorUseCommand())
}

const admitMirror = "tidewater steward admit-mirror " + steward.CardFile

func writeMirrorCard(dir, addr string) error {
	if err := roster.CheckAddr(addr); err != nil {
		return misuse(err)
	}
	m, err := config.LoadMirror(dir)
	if err != nil {
		return err
	}
	card := steward.Card{Archive: m.Archive, Key: m.NodeKey.Key(), Mirror: roster.Mirror{Key: m.Key.Public().(ed25519.PublicKey), Addr: addr}}
	if host, hosted := hostOf(finalFolder(dir)); hosted {
		if card.Host, err = nodeKeyIn(host); err != nil && !errors.Is(err, fs.ErrNotExist) { // the folder's name may be chance
			return err
		}
	}
	return card.Write(filepath.Join(dir, steward.CardFile))
}

// createMirror makes a mirror's folder and its card. One with no addr is outbound-only, and gets noAddr of its key. m.Listen may be left to follow from addr.
func createMirror(dir string, m config.Mirror, addr string, noAddr func(ed25519.PublicKey) string) (config.PublicKey, error) {
	m.Listen = cmp.Or(m.Listen, config.ListenFor(cmp.Or(addr, fmt.Sprint(":", config.DefaultPort+2))))
	key, err := config.CreateMirror(dir, m)
	if err != nil {
		return key, err
	}
	return key, writeMirrorCard(dir, cmp.Or(addr, noAddr(key.Key())))
}

func runMirrorInit(o mirrorInitOptions, out io.Writer) error {
	if err := roster.CheckAddr(o.addr); err != nil && !o.outboundOnly {
		return misuse(err)
	}
	card, err := steward.ReadCard(o.card)
	if err != nil {
		return err
	}
	key, err := initFolder(o.dir, config.MirrorKeyFile, config.MirrorSettingsFile, out, func(draft string) error {
		_, err := createMirror(draft, config.Mirror{Archive: card.Archive, ClientListen: o.listen, NodeKey: config.PublicKey(card.Key)}, o.addr, roster.NoAddr)
		return err
	})
	if err != nil {
		return err
	}
	first := "Run here"
	if o.outboundOnly {
		o.addr, first = roster.NoAddr(key.Key()), fmt.Sprintf("Copy %s from the node's folder into %s, and run here", config.RosterFile, o.dir)
	}
	_, err = fmt.Fprintf(out, `Made the mirror of %s.
Next:
  1. %s: tidewater serve --dir %s
  2. Set these in the node's %s, and restart the node:
mirror = %q
mirror_key = %q
  3. So that it answers searches, send %s to a steward, who runs: %s
`, card.Archive, first, o.dir, config.SettingsFile, o.addr, key, filepath.Join(o.dir, steward.CardFile), admitMirror)
	return err
}
