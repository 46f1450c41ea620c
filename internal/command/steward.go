package command

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

type stewardOptions struct {
	dir      string
	node     client.Client
	patience time.Duration
	// for found
	name   string
	others []string
}

func newStewardCommand() *cobra.Command {
	var o stewardOptions
	command := func(use, short string, args cobra.PositionalArgs, run func(ctx context.Context, args []string, out io.Writer) error) *cobra.Command {
		cmd := &cobra.Command{
			Use: use, Short: short, Args: args,
			RunE: func(cmd *cobra.Command, args []string) error { return run(cmd.Context(), args, cmd.OutOrStdout()) },
		}
		dirFlag(cmd, &o.dir, "the steward's folder")
		return cmd
	}
	online := func(cmd *cobra.Command) *cobra.Command {
		o.onlineFlags(cmd)
		run := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			return steward.InTurn(cmd.Context(), o.dir, func() error {
				if err := run(cmd, args); err != nil {
					return err
				}
				return o.finishRemovals(cmd.Context(), cmd.OutOrStdout())
			})
		}
		return cmd
	}
	change := func(use, short string, action roster.Action, args int) *cobra.Command {
		return online(command(use, short, cobra.ExactArgs(args), func(ctx context.Context, args []string, out io.Writer) error {
			return o.change(ctx, action, args, out)
		}))
	}
	found := command("found CARD...", "Found an alliance of the nodes and mirrors whose cards are given", cobra.MinimumNArgs(1), o.found)
	requiredFlag(found, &o.name, "name", "the alliance's name")
	found.Flags().StringSliceVar(&o.others, "steward", nil, "public keys of further stewards")
	stewards := online(command("set-stewards [PUBLIC_KEY...]", "Make this folder's key, and the keys given, the only stewards", cobra.ArbitraryArgs, o.setStewards))
	stewards.Long = `Make this folder's key, and the keys given, the only stewards.

Signed by a steward, the step spreads like any other. If the stewards' keys are lost, or a
thief has used one, a new key can sign it. Each node's operator then accepts it, by
copying roster.pem into the node's folder and restarting the node.`
	ordinary := change("make-ordinary ARCHIVE", "Let searches rule out a member that was once alone, as they do any other", roster.MakeOrdinary, 1)
	ordinary.Long = `Let searches rule out a member that was once alone while it is down, as they do any other.

By this you give your word that no snapshot of its whole disk, from before the alliance had
three members, will ever be started. If one is, and no member reaches it, it takes writes
that complete answers lack. Copies of its folder and backups are harmless.`
	submit := online(command("submit", "Hand the roster file to a running node, and wait until it has spread; needs no key", cobra.NoArgs, o.submit))
	cobra.CheckErr(submit.MarkFlagRequired("url"))

	return newGroupCommand("steward", "Found an alliance and change its membership",
		command("init", "Make a steward's key", cobra.NoArgs, o.makeKey),
		found,
		newInviteCommand(&o),
		online(command("admit CARD", "Admit the node whose card is given", cobra.ExactArgs(1), o.admit)),
		online(command("admit-mirror CARD", "Let the mirror whose card is given answer for its archive, in place of any other", cobra.ExactArgs(1), o.admitMirror)),
		change("remove-mirror ARCHIVE", "Stop members asking an archive's mirror", roster.SetMirror, 1),
		change("move ARCHIVE HOST:PORT", "Give a member a new address", roster.Move, 2),
		change("remove ARCHIVE", "Remove a member, and bar its key for good", roster.Remove, 1),
		change("part-time ARCHIVE", "Mark a member as often off, so that the others never wait for it", roster.MakePartTime, 1),
		change("full-time ARCHIVE", "Take that mark away, so that the member is a witness again", roster.MakeFullTime, 1),
		ordinary,
		change("reset-witnesses ARCHIVE", "Let a member that has lost most of its witnesses choose new ones", roster.ResetWitnesses, 1),
		stewards,
		submit,
		command("list", "List the members in the folder's roster file", cobra.NoArgs, o.list),
	)
}

func (o *stewardOptions) onlineFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.node.URL, "url", "", "a running node through which to submit")
	cmd.Flags().StringVar(&o.node.Token, "token", "", "a reader token, if that node has any or is on another machine")
	cmd.Flags().DurationVar(&o.patience, "wait", time.Minute, "how long to wait for more than half of the members to store the roster")
}

func (o *stewardOptions) makeKey(_ context.Context, _ []string, out io.Writer) error {
	key, err := steward.Init(o.dir)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Made a steward's key in %s. Keep it offline, and keep a copy.\nIts public key is %s\n", o.dir, config.PublicKey(key))
	return err
}

func (o *stewardOptions) found(_ context.Context, paths []string, out io.Writer) (err error) {
	cards := make([]steward.Card, len(paths))
	for i, path := range paths {
		if cards[i], err = steward.ReadCard(path); err != nil {
			return err
		}
	}
	others, err := parseKeys(o.others)
	if err != nil {
		return err
	}
	book, err := steward.Found(o.dir, o.name, others, cards)
	if err != nil {
		return err
	}
	printIdleMarks(out, book.Roster)
	_, err = fmt.Fprintf(out, "Founded %s. Copy %s into the folder of each founding node.\nLater members give `node init` its id: --alliance %s\n",
		o.name, book.Path(), book.Roster.AllianceID())
	return err
}

func parseKeys(texts []string) (keys []ed25519.PublicKey, err error) {
	for _, text := range texts {
		key, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, usagef("%q is not a public key as `tidewater steward init` prints it", text)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func readStep(action roster.Action, args []string) (roster.Step, error) {
	if action == roster.Move {
		return roster.Step{Action: action, Archive: args[0], Addr: args[1]}, misuse(roster.CheckAddr(args[1]))
	}
	return roster.Step{Action: action, Archive: args[0]}, nil
}

func (o *stewardOptions) change(ctx context.Context, action roster.Action, args []string, out io.Writer) error {
	step, err := readStep(action, args)
	if err != nil {
		return err
	}
	book, err := steward.Open(o.dir)
	if err != nil {
		return err
	}
	if err := o.refresh(ctx, book, step); err != nil {
		return err
	}
	member, was := book.Roster.LastNamed(step.Archive)
	if was && action == roster.Remove {
		return o.remove(ctx, book, member, out)
	}
	return o.signRefreshed(ctx, book, step, out)
}

func (o *stewardOptions) admit(ctx context.Context, args []string, out io.Writer) error {
	card, err := steward.ReadCard(args[0])
	if err != nil {
		return err
	}
	if card.Mirror.Key != nil {
		return fmt.Errorf("%s is a mirror's card: admit its node's first, and then this one with `tidewater steward admit-mirror`", args[0])
	}
	book, err := steward.Open(o.dir)
	if err != nil {
		return err
	}
	if err := card.BindIfUnused(args[0], book.Roster.AllianceID()); err != nil {
		return fmt.Errorf("%s: %w. Admit a copy of the card", args[0], err)
	}
	step, err := card.Admission(book.Roster)
	if err != nil {
		return fmt.Errorf("%s: %w", args[0], err)
	}
	return o.sign(ctx, book, step, out)
}

func (o *stewardOptions) admitMirror(ctx context.Context, args []string, out io.Writer) error {
	card, err := steward.ReadCard(args[0])
	if err != nil {
		return err
	}
	book, err := steward.Open(o.dir)
	if err != nil {
		return err
	}
	if err := o.refresh(ctx, book, roster.Step{Action: roster.SetMirror}); err != nil {
		return err
	}
	step, err := card.MirrorAdmission(book.Roster)
	if err != nil {
		return fmt.Errorf("%s: %w", args[0], err)
	}
	if first, needed := card.HostStep(book.Roster); needed {
		if err := o.signRefreshed(ctx, book, first, out); err != nil || o.node.URL == "" {
			return errors.Join(err, errors.New("a hosted mirror with an address takes two steps: run this again once the first is settled"))
		}
	}
	return o.sign(ctx, book, step, out)
}

func (o *stewardOptions) setStewards(ctx context.Context, texts []string, out io.Writer) error {
	others, err := parseKeys(texts)
	if err != nil {
		return err
	}
	book, err := steward.Open(o.dir)
	if err != nil {
		return err
	}
	own, err := book.Key()
	if err != nil {
		return err
	}
	return o.sign(ctx, book, roster.Step{Action: roster.SetStewards, Stewards: append([]ed25519.PublicKey{own}, others...)}, out)
}

func (o *stewardOptions) sign(ctx context.Context, book *steward.Book, step roster.Step, out io.Writer) error {
	if err := o.refresh(ctx, book, step); err != nil {
		return err
	}
	return o.signRefreshed(ctx, book, step, out)
}

// refresh readies the book for a step, since another steward may have signed since it was saved.
func (o *stewardOptions) refresh(ctx context.Context, book *steward.Book, step roster.Step) (err error) {
	switch {
	case o.node.URL == "":
	case step.Action.Waits():
		err = book.Submit(ctx, o.node, o.patience)
	default:
		err = book.Exchange(ctx, o.node)
	}
	if err == nil && o.node.URL != "" && step.Action == roster.ResetWitnesses {
		err = checkReset(ctx, o.node, book.Roster, step.Archive)
	}
	if err == nil && o.node.URL != "" {
		err = checkMark(ctx, o.node, book.Roster, step)
	}
	return err
}

func (o *stewardOptions) signRefreshed(ctx context.Context, book *steward.Book, step roster.Step, out io.Writer) (err error) {
	if m, ok := book.Roster.ByArchive(step.Archive); ok && step.Action == roster.SetMirror && step.Key == nil && m.EverMirrored && m.Mirror().Key == nil {
		_, err = fmt.Fprintf(out, "The mirror of %s has been removed already.\n", step.Archive)
		return err
	}
	takeover := step.Action == roster.SetStewards && !book.Roster.IsSteward(step.Stewards[0])
	if err := book.Sign(step); err != nil {
		return err
	}
	fmt.Fprintf(out, "Signed roster %d.\n", book.Roster.Number)
	if takeover {
		_, err = fmt.Fprintf(out, "This key was no steward's, so every member must accept it. Each copies %s into its node's folder, and restarts the node.\n", book.Path())
		return err
	}
	if step.Action == roster.Admit {
		fmt.Fprintf(out, "Send %s to %s, whose key is %s\n", book.Path(), step.Archive, config.PublicKey(step.Key))
	}
	if step.Used {
		fmt.Fprintf(out, "%s may bring records, so no search of all archives is complete until it starts. "+
			"A new node avoids that with: tidewater node init --alliance %s\n", step.Archive, book.Roster.AllianceID())
	}
	if step.Action == roster.Admit && len(book.Roster.Members) == roster.LeastFullTime {
		printOnceAlone(out, book.Roster)
	}
	if step.PartTime || step.Action == roster.MakePartTime || step.Action == roster.Remove {
		printIdleMarks(out, book.Roster)
	}
	if o.node.URL != "" {
		return o.submit(ctx, nil, out)
	}
	_, err = fmt.Fprintf(out, "It takes effect with: tidewater steward submit --dir %s --url URL\n", o.dir)
	return err
}

func (o *stewardOptions) submit(ctx context.Context, _ []string, out io.Writer) error {
	book, err := steward.Open(o.dir)
	if err != nil {
		return err
	}
	if err := book.Submit(ctx, o.node, o.patience); err != nil {
		return err
	}
	printForks(out, book.Roster)
	_, err = fmt.Fprintf(out, "Roster %d is settled: enough members store it for another step to follow.\n", book.Roster.Number)
	return err
}

func (o *stewardOptions) list(_ context.Context, _ []string, out io.Writer) error {
	book, err := steward.Open(o.dir)
	if err != nil {
		return err
	}
	table := newTable(out)
	fmt.Fprintf(table, "%q, roster %d\nARCHIVE\tADDRESS\tSINCE ROSTER\tKEY\n", book.Roster.Name, book.Roster.Number)
	for _, m := range book.Roster.Members {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", m.Archive, describeAddr(m.Addr()), m.Admitted, config.PublicKey(m.Key))
		if m.PartTime {
			fmt.Fprint(table, "  part-time\t\t\t\n")
		}
		if m.Mirror().Key != nil {
			fmt.Fprintf(table, "  its mirror\t%s\t\t%s\n", m.Mirror().Addr(), config.PublicKey(m.Mirror().Key))
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintln(out, "Alliance id:", book.Roster.AllianceID())
	for _, key := range book.Roster.Stewards {
		fmt.Fprintln(out, "Steward:", config.PublicKey(key))
	}
	printForks(out, book.Roster)
	return nil
}

func printForks(out io.Writer, r *roster.Roster) {
	if r.Forks() > 0 {
		fmt.Fprintf(out, "Forks merged: %d. Steps that stewards signed at the same time were put in one order.\n", r.Forks())
	}
	for _, why := range r.Skipped {
		fmt.Fprintf(out, "  %s\n", why)
	}
}
