package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/property"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/core"
	"tidewater/internal/node/permit"
	"tidewater/internal/storage/store"
)

// Snapshot returns the archive's records, which the caller releases. Only a Write that follows shows that they were current.
//
// Writers plan by it, and their writes follow the whole log. So unlike a read, it waits for the leader's own pending
// entries too: one whose client has had a 503 would otherwise take effect over a plan that found nothing to change.
func (n *host) Snapshot() (*store.Snapshot, error) {
	records, err := n.awaitShown()
	if err == nil {
		records, err = n.awaitShownUpTo(context.Background(), records.Last())
	}
	if err != nil {
		return nil, fmt.Errorf("this node cannot answer for its records: %w", err)
	}
	return records.Snapshot(), nil
}

// NoteInStep calls inStep each second in which a paired machine leads or follows the other, and holds every write that either has
// acknowledged, until ctx ends.
func (n *host) NoteInStep(ctx context.Context, inStep func(lastWrite uint64)) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, clock.UntilTick(time.Second)) {
		if pair := n.Pairing(); pair == nil || !pair.InStep && !pair.State.Leads() {
			continue
		}
		if records, err := n.awaitShown(); err == nil {
			inStep(records.Seq())
		}
	}
}

// awaitShown returns the store once it shows all that any of the archive's machines has shown.
func (n *host) awaitShown() (*store.Store, error) { return n.awaitShownUpTo(context.Background(), 0) }

// awaitShownUpTo also waits until the entries up to a sequence are shown or dropped.
func (n *host) awaitShownUpTo(ctx context.Context, seq uint64) (*store.Store, error) {
	const poll = 2 * time.Millisecond
	records, pending, err := n.archive.Readable()
	for began := time.Now(); err == nil && records.Seq() < min(max(pending, seq), records.Last()); records, _, err = n.archive.Readable() {
		if time.Since(began) > core.WriteWait || ctx.Err() != nil {
			return nil, errors.New("a write is still in doubt")
		}
		time.Sleep(poll)
	}
	return records, err
}

// Keeps, GiveUp and Local are as for a core.Archive.
func (n *host) GiveUp(name, seq uint64) bool { return n.archive.GiveUp(name, seq) }
func (n *host) Keeps(name, seq uint64) bool  { return n.archive.Keeps(name, seq) }
func (n *host) Local() schema.Local          { return n.archive.Local() }

// Permits returns those of the replies that carry records straight from the archive's store.
func (n *host) Permits() *permit.Registry { return &n.permits }

// watchDeletes is their Watch. A store that has been refilled has shown none of the deletes that it missed.
func (n *host) watchDeletes() (check func() error) {
	member, isNode := n.archive.(*core.Member)
	first, _, _ := n.archive.Readable()
	return func() error {
		if isNode && n.Pairing() == nil {
			return member.Shows()
		}
		records, err := n.awaitShown()
		if err == nil && records != first {
			return errors.New("this machine has just been refilled")
		}
		return err
	}
}

// ChangedSince is store.Store.ChangedSince, for a snapshot from Snapshot.
func (n *host) ChangedSince(snap *store.Snapshot, seq uint64, ids []string) (map[string]bool, error) {
	records, err := n.awaitShown()
	if err != nil {
		return nil, err
	}
	return records.ChangedSince(snap, seq, ids)
}

func (n *host) LastAudiences(ids []string) (map[string]property.Audience, error) {
	records, err := n.awaitShown()
	if err != nil {
		return nil, err
	}
	return records.LastAudiences(ids)
}

func (n *host) LastHidden(ids []string) (map[string]store.GoneHidden, error) {
	records, err := n.awaitShown()
	if err != nil {
		return nil, err
	}
	return records.LastHidden(ids)
}
