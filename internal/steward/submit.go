package steward

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater/internal/roster"
)

// Node is a running member, through which a steward reaches the network.
type Node interface {
	// RosterFile returns the chain that the node holds.
	RosterFile(ctx context.Context) ([]byte, error)
	SubmitRoster(ctx context.Context, entry []byte) error
	// RosterNumbers returns, by archive, the highest roster that each member is known to store.
	RosterNumbers(ctx context.Context) (map[string]uint64, error)
}

const pollInterval = 200 * time.Millisecond

// Submit brings the book and the node to the longer of their chains, and then
// waits until its newest roster is settled. It is safe to repeat.
func (b *Book) Submit(ctx context.Context, node Node, patience time.Duration) error {
	if err := b.exchange(ctx, node); err != nil {
		return err
	}
	if b.settled {
		return nil
	}
	_, before, err := roster.ParseFile(roster.EncodeFile(b.entries[:len(b.entries)-1]...))
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(pollInterval) {
		numbers, err := node.RosterNumbers(ctx)
		if err != nil {
			return err
		}
		lagging, settled := roster.Tally(before, b.Roster, func(m roster.Member) bool { return numbers[m.Archive] >= b.Roster.Number })
		if settled {
			b.settled = true
			return b.save()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the node has roster %d, but it %w: submit again when more of these %d are running: %.300s",
				b.Roster.Number, roster.ErrUnsettled, len(lagging), strings.Join(lagging, ", "))
		}
	}
}

func (b *Book) exchange(ctx context.Context, node Node) error {
	file, err := node.RosterFile(ctx)
	if err != nil {
		return err
	}
	theirs, newest, err := roster.ParseFile(file)
	if err != nil {
		return fmt.Errorf("the node's roster: %w", err)
	}
	if newest.Alliance() != b.Roster.Alliance() {
		return errors.New("that node belongs to another alliance")
	}
	longer, err := roster.Longer(b.entries, theirs)
	if err != nil {
		return fmt.Errorf("the node's roster %w, so another step was signed under the same number: "+
			"if no node has yours, replace %s with the node's /roster and sign again", err, b.Path())
	}
	if newest.Number > b.Roster.Number {
		b.entries, b.Roster, b.settled = longer, newest, false
		return b.save()
	}
	for _, entry := range longer[len(theirs):] {
		if err := node.SubmitRoster(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}
