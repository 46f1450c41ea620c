package sender

import (
	"context"
	"slices"

	"tidewater/internal/model/sources"
)

// An edit of a row with no id is a delete and a new record, which may come in that order. If a receiver of 0.5.0 hides the old
// record, it must still have that when the new one arrives, and be told that it is leaving. A later one names no record as hidden.

// holdBackHidden moves the batch's deletes of such records to state.Leaving, and returns the rest of its changes.
func (s *Sender) holdBackHidden(ctx context.Context) ([]change, error) {
	for {
		unasked := slices.DeleteFunc(slices.Clone(s.state.Unsent), func(c change) bool { return !c.Unasked })
		if len(unasked) == 0 {
			return s.state.Unsent, nil
		}
		ids := s.piece(unasked).Deleted
		reply, err := s.request(ctx, sources.Forward{DryRun: true, Leaving: ids})
		if err != nil {
			return nil, err
		}
		next := s.state
		next.Unsent = nil
		for _, c := range s.state.Unsent {
			if c.Unasked = c.Unasked && !slices.Contains(ids, c.ID); slices.Contains(reply.Hidden, c.ID) {
				next.Leaving = append(next.Leaving, c)
			} else {
				next.Unsent = append(next.Unsent, c)
			}
		}
		if err := s.keep(next); err != nil {
			return nil, err
		}
	}
}

// sendLeaving follows the last write so far.
func (s *Sender) sendLeaving(ctx context.Context) error {
	if err := s.keep(s.state.withBatch(s.state.Leaving)); err != nil {
		return err
	}
	return s.send(ctx, s.state.Unsent)
}
