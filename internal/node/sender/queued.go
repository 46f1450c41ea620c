package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/client"
)

// A receiver that is cut off from its witnesses only queues what it is sent. The sender goes on, since its link may not be there
// when the receiver's is back. But it counts nothing as forwarded, and forgets no delete, until the receiver has acknowledged it.

var (
	errQueuedLost   = lost("the receiving archive has lost changes that it had only queued, and perhaps earlier ones")
	errQueuedUntold = lost("the receiving archive has had a new key or lost records, and cannot tell whether it has the changes that it had only queued")
)

// queued is the part of a state that the receiver has not acknowledged.
type queued struct {
	// Tokens are those of a client.Queue.
	Tokens []string
	// Deletes are kept for --from start, since the node may forget them.
	Deletes []change `json:",omitempty"`
	// Written and Deleted are to be added to the Sender's.
	Written, Deleted int
}

// Queued counts the records and the deletes that the receiver has only queued.
func (s *Sender) Queued() (written, deleted int) {
	return s.state.Queued.Written, s.state.Queued.Deleted
}

// count adds what the receiver has taken of some changes to the Sender's counts, or else to what a state has as queued.
func (s *Sender) count(next *state, sent []change, written, deleted int) {
	tokens := s.queue.Tokens()
	if len(tokens) == 0 || len(sent) == 0 {
		s.Written, s.Deleted = s.Written+written, s.Deleted+deleted
		return
	}
	q := &next.Queued
	q.Tokens, q.Written, q.Deleted = tokens, q.Written+written, q.Deleted+deleted
	q.Deletes = slices.DeleteFunc(slices.Concat(q.Deletes, sent), change.isWrite)
}

// receiverName takes a receiver that is not ready only if it queues.
func (s *Sender) receiverName(ctx context.Context) (string, error) {
	name, err := s.Receiver.Archive(ctx)
	if client.MayPass(err, false) {
		if network, _ := s.Receiver.Network(ctx); network.Local.CutOff {
			return network.Archive, nil
		}
	}
	return name, err
}

// confirm returns nil once nothing is queued at the receiver.
func (s *Sender) confirm(ctx context.Context) error {
	err := s.Receiver.Confirm(ctx, s.receiver, &s.queue)
	if why, waits := errors.AsType[client.StillQueued](err); waits {
		return fmt.Errorf("at %s the changes are %w", s.receiver, why)
	}
	switch sent := s.state.Queued.Tokens != nil; {
	case client.IsLost(err) && sent:
		return errQueuedLost
	case client.IsUntold(err) && sent:
		return errQueuedUntold
	case client.IsLost(err), client.IsUntold(err): // those were other writers'
		s.queue = client.Queue{}
		return err
	case err != nil || !sent:
		return err
	}
	next, q := s.state, s.state.Queued
	next.Queued = queued{}
	if err := s.keep(next); err != nil {
		return err
	}
	s.Written, s.Deleted = s.Written+q.Written, s.Deleted+q.Deleted
	return nil
}
