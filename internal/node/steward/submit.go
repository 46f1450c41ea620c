package steward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/membership/roster"
)

// Node is a running member, through which a steward reaches the network.
type Node interface {
	// RosterFile returns the chain that the node holds.
	RosterFile(ctx context.Context) ([]byte, error)
	SubmitRoster(ctx context.Context, entry []byte) error
	// RosterVersions returns, by archive, the version of the roster that each member is known to store.
	RosterVersions(ctx context.Context) (map[string]uint64, error)
}

const pollInterval = 200 * time.Millisecond

// Submit exchanges steps with the node, and then waits until their roster is settled. If the
// node merges a fork meanwhile, it waits for the merged roster. It is safe to repeat.
func (b *Book) Submit(ctx context.Context, node Node, patience time.Duration) error {
	if err := b.Exchange(ctx, node); err != nil {
		return err
	}
	for deadline := time.Now().Add(patience); !b.settled; time.Sleep(pollInterval) {
		// A node that has merged a fork may restart, so an error is final only at the deadline.
		err := b.tally(ctx, node)
		if err == nil {
			b.settled = true
			return b.save()
		}
		if errors.Is(err, roster.ErrFork) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
	return nil
}

// tally returns nil if the roster is settled. Only a member that shows the very same entries counts.
func (b *Book) tally(ctx context.Context, node Node) error {
	if err := b.Exchange(ctx, node); err != nil {
		return err
	}
	versions, err := node.RosterVersions(ctx)
	if err != nil && !errors.Is(err, roster.ErrRemovedNode) {
		return err
	}
	lagging, settled := b.Roster.Tally(func(m *roster.Member) uint64 { return versions[m.Archive] })
	if settled {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("the node has roster %d, but it %w: submit again when more of these %d are ready, or remove those that are gone for good: %.300s",
		b.Roster.Number, roster.ErrUnsettled, len(lagging), strings.Join(lagging, ", "))
}

// Exchange gives the book and the node each other's steps.
func (b *Book) Exchange(ctx context.Context, node Node) error {
	file, err := node.RosterFile(ctx)
	if err != nil {
		return err
	}
	theirs, err := roster.SplitFile(file)
	if err != nil {
		return fmt.Errorf("the node's roster: %w", err)
	}
	ours := b.Roster.Entries(0)
	if !bytes.Equal(ours[0], theirs[0]) {
		return errors.New("that node belongs to another alliance")
	}
	unsent := slices.DeleteFunc(ours, func(entry []byte) bool {
		return slices.ContainsFunc(theirs, func(other []byte) bool { return bytes.Equal(entry, other) })
	})
	if int(b.Roster.Number)-len(unsent) < len(theirs) {
		return b.follow(theirs, unsent)
	}
	for _, entry := range unsent {
		if err := node.SubmitRoster(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

// follow takes the roster of a node that has steps which the book lacks. The book's unsent steps would
// start a fork, so they are dropped. If one has reached another node after all, the nodes merge it.
func (b *Book) follow(theirs, unsent [][]byte) error {
	if slices.ContainsFunc(unsent, func(entry []byte) bool { return roster.ActionOf(entry) == roster.SetStewards }) {
		return fmt.Errorf("this folder's change of stewards %w: the node has steps that it lacks. To keep them, replace %s with the node's /roster "+
			"and sign again. To drop them, copy this file into the folder of every node and restart it", roster.ErrFork, b.Path())
	}
	base := b.Roster
	if len(unsent) > 0 {
		base = base.At(uint64(slices.IndexFunc(base.Entries(0), func(entry []byte) bool { return bytes.Equal(entry, unsent[0]) })))
	}
	newest, err := base.With(theirs...)
	if err != nil {
		return fmt.Errorf("the node's roster: %w", err)
	}
	b.Roster, b.settled = newest, false
	if err := b.save(); err != nil || len(unsent) == 0 {
		return err
	}
	var dropped []string
	for _, entry := range unsent {
		dropped = append(dropped, roster.Describe(entry))
	}
	return fmt.Errorf("what this folder has signed %w, since another steward signed first. %s now has the node's roster %d. "+
		"Run the command of each step that was dropped again: %s", roster.ErrFork, b.Path(), newest.Number, strings.Join(dropped, ", "))
}
