package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/schema"
)

type statusOptions struct {
	node client.Client
	json bool
}

func newStatusCommand() *cobra.Command {
	var o statusOptions
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show whether a node is ready, and the members as it sees them",
		Long: `Show whether a node is ready, and the members as it sees them.

A silent member has not vouched for its manifest lately, so searches that could
concern it are partial. So are those that need an unreachable one. Neither holds
if its mirror answers. The exit code is 1 if the node itself is not ready.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runStatus(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	addNodeFlags(cmd, &o.node)
	cmd.Flags().BoolVar(&o.json, "json", false, "print the members as JSON")
	return cmd
}

func runStatus(ctx context.Context, o statusOptions, out io.Writer) error {
	network, err := o.node.Network(ctx)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		if why := o.node.Ready(ctx); why != nil { // it has not opened its disk, so it knows no members
			return fmt.Errorf("the node is not ready: %w", why)
		}
	}
	if err != nil {
		return err
	}
	problems := memberProblems(ctx, o.node, network)
	if !o.json {
		printNetwork(out, network, silentMirrors(ctx, o.node, network))
		printProblems(out, problems)
		printHarm(out, network)
		printPair(out, network)
		printLocal(out, network)
		printShelves(out, network.Shelves)
		printSources(out, network.Sources)
	} else if text, err := json.Marshal(statusJSON(network, problems)); err != nil {
		return err
	} else if _, err := fmt.Fprintf(out, "%s\n", printableJSON(text)); err != nil {
		return err
	}
	if err := o.node.Ready(ctx); err != nil {
		return fmt.Errorf("%s is not ready: %w", printable(network.Archive), err)
	}
	if !o.json {
		fmt.Fprintf(out, "%s is ready.\n", printable(network.Archive))
	}
	return nil
}

// silentMirrors returns the archives whose node is out of reach, and whose mirror has a link but does not answer in its place.
func silentMirrors(ctx context.Context, node client.Client, network schema.Network) (silent []string) {
	var suspects []string
	for _, m := range network.Members {
		if m.Link == "down" && describeMirror(m.Mirror) == "answers" {
			suspects = append(suspects, m.Archive)
		}
	}
	if suspects == nil {
		return nil
	}
	page, err := askEach(ctx, node, suspects)
	if err != nil {
		return suspects
	}
	for _, missing := range page.Coverage.Missing {
		silent = append(silent, missing.Archive)
	}
	return silent
}

func printNetwork(out io.Writer, network schema.Network, silentMirrors []string) {
	table := newTable(out)
	printRow(table, "ARCHIVE", "STATE", "RECORDS", "PLEDGE", "LINK", "MIRROR", "VERSION", "LAST VOUCHED", "ROUND TRIP")
	var fresh, forked, records int64
	var apart, unsearched, onceAlone []string
	for _, m := range network.Members {
		state, vouched := "SILENT", "never"
		switch {
		case m.Unsupported:
			state = "UNSUPPORTED"
		case !m.Fresh && m.PartTime:
			state = "off (part-time)"
		case !m.Fresh:
		case m.Link == "down":
			state = "UNREACHABLE"
		case m.Forked:
			forked, state = forked+1, "FORKED"
		case !m.Synced:
			fresh, state = fresh+1, "syncing"
		default:
			fresh, state = fresh+1, "fresh"
		}
		mirror := describeMirror(m.Mirror)
		if slices.Contains(silentMirrors, m.Archive) {
			mirror = "NO ANSWER"
		}
		if m.AgeMS != nil {
			vouched = fmt.Sprintf("%d s ago", *m.AgeMS/1000)
		}
		if records += m.Records; m.Unreachable {
			if apart = append(apart, printable(m.Archive)); mirror != "answers" {
				unsearched = append(unsearched, printable(m.Archive))
			}
		}
		if m.OnceAlone && len(network.Members) > pledge.MinWitnesses && mirror != "answers" {
			onceAlone = append(onceAlone, printable(m.Archive))
		}
		printRow(table, m.Archive, state, strconv.FormatInt(m.Records, 10), m.Pledge, m.Link, mirror, m.Version, vouched, describeRoundTrip(m))
	}
	table.Flush()
	fmt.Fprintf(out, "\n%d of %d members are fresh. Their manifests count %d records.\n", fresh, len(network.Members), records)
	printPartTime(out, network)
	printLinks(out, network)
	if len(apart) > 0 {
		fmt.Fprintf(out, "%s has no link to these members, though they are running: %s.\n", printable(network.Archive), strings.Join(apart, ", "))
	}
	if len(unsearched) > 0 {
		fmt.Fprintf(out, "It cannot search %s. Open the peer port at either end, or give the member a mirror.\n", strings.Join(unsearched, ", "))
	}
	for _, archive := range onceAlone {
		fmt.Fprintf(out, onceAloneAdvice, archive)
	}
	if forked > 0 {
		fmt.Fprintf(out, "The roster has forked: %d members hold steps that conflict with this node's. Nodes merge a fork within seconds.\n"+
			"If it lasts, one side has changed the stewards: copy the rightful steward's roster.pem into the folders of the other, and restart them.\n", forked)
	}
	if network.ForksMerged > 0 {
		fmt.Fprintf(out, "Roster forks merged: %d.\n", network.ForksMerged)
	}
}

func describeMirror(m *schema.Mirror) string {
	switch {
	case m == nil:
		return "none"
	case m.Link == "down":
		return "DOWN"
	case !m.Named:
		return "not in use"
	}
	return "answers"
}

// statusJSON returns what --json prints. Scripts read it, so it keeps its own names, which are not all those of /network.
func statusJSON(network schema.Network, problems map[string]string) any {
	type mirror struct {
		Named bool   `json:"named"`
		Link  string `json:"link"`
	}
	type member struct {
		Archive               string
		Fresh, Synced         bool
		Roster                uint64
		RosterVersion         uint64 `json:"roster_version,string"`
		Forked                bool   `json:"forked,omitzero"`
		Records               int64
		AgeMS                 *int64 `json:"age_ms"`
		Pledge, Link, Version string
		Unsupported           bool
		Unreachable           bool    `json:"unreachable,omitzero"`
		Mirror                *mirror `json:"mirror,omitzero"`
		RoundTripMS           float64 `json:"round_trip_ms,omitzero"`
		schema.Line
		schema.Harm
		Problem string `json:"problem,omitzero"`
	}
	members := make([]member, len(network.Members))
	for i, m := range network.Members {
		members[i] = member{m.Archive, m.Fresh, m.Synced, m.Roster, m.RosterVersion, m.Forked, m.Records, m.AgeMS, m.Pledge, m.Link, m.Version, m.Unsupported, m.Unreachable, nil, m.RoundTripMS, m.Line, m.Harm, problems[m.Archive]}
		if m.Mirror != nil {
			members[i].Mirror = &mirror{m.Mirror.Named, m.Mirror.Link}
		}
	}
	return struct {
		Archive     string
		ForksMerged int `json:"forks_merged,omitzero"`
		Members     []member
		Local       schema.Local    `json:"local,omitzero"`
		Shelves     *schema.Shelves `json:"shelves,omitzero"`
		Sources     []schema.Source `json:"sources,omitzero"`
	}{network.Archive, network.ForksMerged, members, network.Local, network.Shelves, network.Sources}
}
