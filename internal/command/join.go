package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/invite"
	"tidewater/internal/node/steward"
)

// Where a newcomer keeps the named places and the thesaurus that came with its invitation.
const placesFile, thesaurusFile = "places.geojson", "thesaurus.csv"

// joiner is one run of `tidewater join`.
type joiner struct {
	nodeInitOptions
	code invite.Code
	card steward.Card // of the folder, once that is made
	// saysHours says that --part-time was given, true or false.
	saysHours bool
}

func newJoinCommand() *cobra.Command {
	j := joiner{nodeInitOptions: nodeInitOptions{settings: config.Defaults()}}
	cmd := &cobra.Command{
		Use: "join CODE", Short: "Make a node or a mirror, and have it admitted, by a steward's code", Args: cobra.MinimumNArgs(1),
		Long: `Make the folder of a node or a mirror, and have it admitted, by the code that
"tidewater steward invite" printed. If this is cut short, run it again with the same folder,
which keeps the settings that it was made with.`,
		Example: "  tidewater join CODE --addr crew.example.org:7701\n  tidewater join CODE --outbound-only --part-time",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if j.code, err = invite.ParseCode(strings.Join(args, "")); err != nil {
				return misuse(err)
			}
			if j.code.Mirror && cmd.Flags().Changed("pledge") {
				return usagef("the code is for a mirror, which has no --pledge")
			}
			if j.saysHours = cmd.Flags().Changed("part-time"); j.code.Mirror && j.partTime {
				return usagef("the code is for a mirror, and only a node can be --part-time")
			}
			if err := j.settings.CheckNewPledge(); err != nil {
				return misuse(err)
			}
			if j.code.Mirror && !cmd.Flags().Changed("listen") {
				j.settings.Listen = ""
			}
			return j.run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&j.dir, "dir", "", "the folder to make (default: the archive's name, or NAME-mirror)")
	cobra.CheckErr(cmd.MarkFlagDirname("dir"))
	j.addrFlags(cmd)
	j.settingsFlags(cmd)
	return cmd
}

func (j *joiner) run(ctx context.Context, out io.Writer) error {
	if j.settings.Archive, j.alliance = j.code.Archive, string(j.code.Alliance); j.code.Mirror {
		j.dir = cmp.Or(j.dir, j.code.Archive+"-mirror")
	}
	if j.dir = cmp.Or(j.dir, j.code.Archive); j.code.StewardDials && !j.outboundOnly {
		j.addr = cmp.Or(j.addr, j.code.Addr)
	}
	if err := cmp.Or(misuse(j.checkAddr()), refuseRoot(j.dir)); err != nil {
		return err
	}
	joined, err := j.hasJoined()
	if err == nil && !joined {
		err = invite.Guest{
			Code: j.code, Listen: cmp.Or(j.settings.PeerListen, config.ListenFor(j.code.Addr)), Prepare: j.prepare, Store: j.store,
		}.Join(ctx)
	}
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("%w: to finish joining, run the same command again", err)
	} else if err != nil {
		return err
	}
	if notice := j.settings.PledgeNotice(); notice != "" {
		fmt.Fprintln(out, notice)
	}
	j.notePartTime(out)
	fmt.Fprintf(out, "Done: %s has joined, with the key %s\nStart it now: tidewater serve --dir %s\n", j.code.Newcomer(), config.PublicKey(j.card.MachineKey()), j.dir)
	if j.code.Mirror {
		fmt.Fprintf(out, "Then let it have the records. On the node's machine, run:\ntidewater mirror use %s --dir NODE_DIR\n", config.PublicKey(j.card.MachineKey()))
	}
	return nil
}

// joinedByFile holds the Name of the code by which a folder got its roster.
const joinedByFile = "joined-by"

func (j *joiner) store(r *roster.Roster) error {
	if err := vfs.WriteFile(vfs.OS(j.dir), config.RosterFile, r.File()); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS(j.dir), joinedByFile, []byte(j.code.Name()))
}

// hasJoined reports whether an earlier run with this code has finished. After one with another, the folder may have been
// removed, which only the steward can tell. It refuses a folder with any other roster.
func (j *joiner) hasJoined() (bool, error) {
	file, err := os.ReadFile(filepath.Join(j.dir, config.RosterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	members, err := roster.ParseFile(file)
	if err != nil || members.AllianceID() != j.code.Alliance || j.readCard(invite.Offer{}) != nil || !j.card.IsIn(members) || !isAbsent(filepath.Join(j.dir, config.DataDir)) {
		return false, fmt.Errorf("%s already belongs to an alliance, since it has a %s: start it with `tidewater serve`, or give another --dir", j.dir, config.RosterFile)
	}
	by, _ := os.ReadFile(filepath.Join(j.dir, joinedByFile))
	return string(by) == j.code.Name(), nil
}

// prepare makes the folder, unless an earlier run or `node init` has.
func (j *joiner) prepare(offer invite.Offer) (steward.Card, error) {
	_, err := fillOnce(j.dir, steward.CardFile, func(draft string) error { return j.create(draft, offer) })
	if err == nil {
		err = j.readCard(offer)
	}
	if err == nil {
		err = j.card.BindIfUnused(filepath.Join(j.dir, steward.CardFile), j.code.Alliance)
	}
	if err == nil && j.saysHours && j.partTime != j.card.PartTime { // the folder was made otherwise
		j.card.PartTime = j.partTime
		err = j.card.Write(filepath.Join(j.dir, steward.CardFile))
	}
	return j.card, err
}

func (j *joiner) readCard(offer invite.Offer) (err error) {
	if j.card, err = steward.ReadCard(filepath.Join(j.dir, steward.CardFile)); err != nil {
		return err
	}
	if has := cmp.Or(j.card.Mirror.Addr, j.card.Addr); has != cmp.Or(j.addr, roster.NoAddr(j.card.MachineKey())) {
		err = fmt.Errorf("%s was made with another address (%s), and may have been admitted with it. Join with that, and have a steward change it afterwards", j.dir, describeAddr(has))
	}
	return cmp.Or(j.code.Allows(offer, j.card), err)
}

func (j *joiner) create(dir string, offer invite.Offer) error {
	if offer.Holder != nil {
		return invite.ErrUsed
	}
	o := j.nodeInitOptions
	if o.dir = dir; offer.Places != nil {
		o.settings.Places = placesFile
		if err := vfs.WriteFile(vfs.OS(dir), placesFile, offer.Places); err != nil {
			return err
		}
	}
	if offer.Thesaurus != nil {
		o.settings.Thesaurus = thesaurusFile
		if err := vfs.WriteFile(vfs.OS(dir), thesaurusFile, offer.Thesaurus); err != nil {
			return err
		}
	}
	if !j.code.Mirror {
		return runNodeInit(o, io.Discard)
	}
	m := config.Mirror{Archive: j.code.Archive, Listen: o.settings.PeerListen, ClientListen: o.settings.Listen, Places: o.settings.Places, Thesaurus: o.settings.Thesaurus}
	copy(m.NodeKey[:], offer.NodeKey)
	_, err := createMirror(dir, m, o.addr, roster.NoAddr)
	return err
}
