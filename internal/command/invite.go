package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/invite"
	"tidewater/internal/node/steward"
)

// invitation is one run of `steward invite`.
type invitation struct {
	*stewardOptions
	addr, listen, dial string
	mirror             bool
	lasts              time.Duration
	out                io.Writer
	signed             bool // an admission that the code's holder has yet to take up
}

func newInviteCommand(o *stewardOptions) *cobra.Command {
	v := invitation{stewardOptions: o}
	cmd := &cobra.Command{
		Use: "invite NAME", Short: "Print a code with which one newcomer joins, and admit it when it does", Args: cobra.ExactArgs(1),
		Long: `Print a code for "tidewater join", wait for its holder, and sign the admission. The code
admits one machine under that name, and is void once this command has ended.

The two commands talk to each other directly. Give --addr if the newcomer can reach this
machine, or else --dial with the newcomer's address. If neither can reach the other, use
a tunnel, or "node init" and "steward admit".`,
		Example: "  tidewater steward invite crew --dir steward --url http://127.0.0.1:7700 --addr harbor.example.org:7709\n" +
			"  tidewater steward invite crew --dir steward --url https://harbor.example.org --dial crew.example.org:7701",
		RunE: func(cmd *cobra.Command, args []string) error {
			v.out = cmd.OutOrStdout()
			return v.run(cmd.Context(), args[0])
		},
	}
	dirFlag(cmd, &o.dir, "the steward's folder")
	o.onlineFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("url"))
	cmd.Flags().StringVar(&v.addr, "addr", "", "HOST:PORT at which the newcomer reaches this command; port 0 takes any free one")
	cmd.Flags().StringVar(&v.listen, "listen", "", "HOST:PORT to bind, behind a tunnel or a forwarded port (default: the port of --addr)")
	cmd.Flags().StringVar(&v.dial, "dial", "", "HOST:PORT that the newcomer will have as a member, for this command to call")
	cmd.MarkFlagsOneRequired("addr", "dial")
	cmd.MarkFlagsMutuallyExclusive("addr", "dial")
	cmd.MarkFlagsMutuallyExclusive("listen", "dial")
	cmd.Flags().BoolVar(&v.mirror, "mirror", false, "invite a mirror for the member NAME, in place of any other")
	cmd.Flags().DurationVar(&v.lasts, "expires", time.Hour, "how long the code lasts")
	return cmd
}

func (v *invitation) check(archive string) error {
	addr := cmp.Or(v.dial, v.addr)
	if host, anyPort := strings.CutSuffix(v.addr, ":0"); anyPort {
		addr = host + ":1"
	}
	if v.lasts <= 0 {
		return usagef("--expires must be above 0")
	}
	return misuse(cmp.Or(roster.CheckArchive(archive), roster.CheckAddr(addr)))
}

func (v *invitation) run(ctx context.Context, archive string) error {
	if err := v.check(archive); err != nil {
		return err
	}
	members, err := v.withBook(ctx, func(book *steward.Book) error {
		if err := book.Exchange(ctx, v.node); err != nil {
			return err
		}
		return book.CheckSteward()
	})
	if err != nil {
		return err
	}
	offer, err := v.offer(ctx, members, archive)
	if err != nil {
		return err
	}
	terms := invite.Terms{
		Alliance: members.AllianceID(), Archive: archive, Mirror: v.mirror, Expires: time.Now().Add(v.lasts),
		Addr: cmp.Or(v.dial, v.addr), StewardDials: v.dial != "",
	}
	host, err := invite.Open(terms, cmp.Or(v.listen, config.ListenFor(v.addr)))
	if err != nil {
		return err
	}
	flags := ", adding --addr HOST:PORT or --outbound-only"
	if terms.StewardDials {
		flags = " at " + v.dial
	}
	fmt.Fprintf(v.out, "Send this in private to the operator of %s, who runs it%s:\n\ntidewater join %s\n\nIt works once, until %s, and only while this command runs. Waiting.\n",
		terms.Newcomer(), flags, host.Code, terms.Expires.Format(time.RFC1123))
	err = host.Serve(ctx, offer, v.admit, func(err error) { fmt.Fprintf(v.out, "An attempt failed: %v\nStill waiting.\n", err) })
	switch {
	case err == nil:
		_, err = fmt.Fprintf(v.out, "Done: %s has joined.\n", terms.Newcomer())
		return err
	case v.signed:
		return fmt.Errorf("%w: %s is admitted, but may lack the roster. Invite it again, and have it join with the same folder; or else remove it", err, terms.Newcomer())
	}
	return fmt.Errorf("%w: nobody was admitted, and the code is void", err)
}

// withBook reads the roster file anew, since other commands may have signed, and returns its roster as use leaves it.
func (v *invitation) withBook(ctx context.Context, use func(*steward.Book) error) (members *roster.Roster, err error) {
	err = steward.InTurn(ctx, v.dir, func() error {
		book, err := steward.Open(v.dir)
		if err == nil {
			err = use(book)
			members = book.Roster
		}
		return err
	})
	return members, err
}

func (v *invitation) offer(ctx context.Context, members *roster.Roster, archive string) (offer invite.Offer, err error) {
	switch m, isMember := members.ByArchive(archive); {
	case v.mirror && !isMember:
		return offer, fmt.Errorf("%s is not a member: invite its node before its mirror", archive)
	case v.mirror:
		if offer.NodeKey = m.Key; m.Mirror().Key != nil {
			fmt.Fprintf(v.out, "%s has a mirror. Any other that joins takes its place.\n", archive)
		}
	case isMember:
		versions, err := v.node.RosterVersions(ctx)
		if err != nil || versions[archive] != 0 {
			return offer, cmp.Or(err, fmt.Errorf("%s is already a member: choose another name, or give --mirror to invite its mirror", archive))
		}
		offer.Holder, v.signed = m.Key, true
		fmt.Fprintf(v.out, "%s is admitted, and has not been heard from. This code works only for the folder that was admitted.\n", archive)
	}
	offer.Barred = members.RemovedKeys(archive)
	places, err := v.node.Places(ctx)
	if err != nil || len(places) > invite.MaxPlaces {
		fmt.Fprintf(v.out, "The node's named places are not passed on: %v.\n", cmp.Or(err, fmt.Errorf("they take over %d MiB", invite.MaxPlaces>>20)))
	} else if gjson.GetBytes(places, "features.0").Exists() {
		offer.Places = places
	}
	terms, err := v.node.Thesaurus(ctx)
	if err != nil || len(offer.Places)+len(terms) > invite.MaxPlaces {
		fmt.Fprintf(v.out, "The node's thesaurus is not passed on: %v.\n", cmp.Or(err, fmt.Errorf("with the places it takes over %d MiB", invite.MaxPlaces>>20)))
	} else if len(terms) > 0 {
		offer.Thesaurus = terms
	}
	return offer, nil
}

func (v *invitation) admit(ctx context.Context, card steward.Card) (*roster.Roster, error) {
	return v.withBook(ctx, func(book *steward.Book) error {
		if err := book.Submit(ctx, v.node, v.patience); err != nil || card.IsIn(book.Roster) {
			return err
		}
		step, err := v.step(ctx, book.Roster, card)
		if err == nil {
			err = book.Sign(step)
		}
		if err != nil {
			return err
		}
		v.signed = true
		fmt.Fprintf(v.out, "Signed roster %d, which admits the key %s. Address: %s\n", book.Roster.Number, config.PublicKey(step.Key), describeAddr(step.Addr))
		if step.Used {
			fmt.Fprintf(v.out, "%s may bring records, so no search of all archives is complete until it starts.\n", step.Archive)
		}
		if !v.mirror && len(book.Roster.Members) == roster.LeastFullTime {
			printOnceAlone(v.out, book.Roster)
		}
		return book.Submit(ctx, v.node, v.patience)
	})
}

func (v *invitation) step(ctx context.Context, members *roster.Roster, card steward.Card) (roster.Step, error) {
	if v.mirror {
		return card.MirrorAdmission(members)
	}
	step, err := card.Admission(members)
	if err == nil {
		err = checkMark(ctx, v.node, members, step)
	}
	if err == nil {
		err = awaitRoom(ctx, v.node, members, v.patience)
	}
	return step, err
}
