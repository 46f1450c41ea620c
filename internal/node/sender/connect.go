package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"tidewater/internal/client"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
)

func (s *Sender) checkOwn(ctx context.Context) error {
	if archive, err := s.Own.Archive(ctx); err != nil {
		return fmt.Errorf("the node of this folder must be running and ready: %w", err)
	} else if archive != s.Archive {
		return fmt.Errorf("the node of this folder must be running, but its address is that of %s", archive)
	}
	return nil
}

// connect learns the receiver's name and last batch, and settles the state.
func (s *Sender) connect(ctx context.Context) error {
	if err := s.checkOwn(ctx); err != nil {
		return err
	}
	if !s.queueing {
		s.Receiver, s.queueing = s.Receiver.Queueing(&s.queue), true
	}
	receiver, err := s.receiverName(ctx)
	if err != nil {
		return err
	}
	receiver = url.PathEscape(receiver)
	told, err := s.Receiver.Forward(ctx, receiver, sources.Forward{Source: s.Source})
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusNotFound || err == nil && told.At == nil {
		return errors.Join(fmt.Errorf("%s runs a release before 0.5.0, and must be upgraded to take forwarded records", receiver), err)
	}
	if err == nil {
		s.state, err = s.firstState(ctx, receiver, told.Last)
	}
	if err == nil {
		s.receiver, s.bytes = receiver, mostBytes
		for _, token := range s.state.Queued.Tokens {
			s.queue.Add(token)
		}
		if !slices.Contains(s.state.Sources, s.Source) {
			s.state.Sources = append(s.state.Sources, s.Source)
		}
	}
	return err
}

// firstState returns the saved state if that agrees with the receiver's last batch, or a new one if the operator has chosen a place.
func (s *Sender) firstState(ctx context.Context, receiver string, last sources.Batch) (state, error) {
	saved, unread := loadState(s.Dir, receiver)
	others, err := s.othersUnmet()
	if err != nil {
		return saved, err
	}
	chosen, err := loadState(s.Dir, s.unmet())
	if err == nil && chosen.Cursor != schema.FromStart {
		if chosen = (state{Cursor: chosen.placeFor(receiver, cmp.Or(saved.Cursor, schema.FromStart))}); chosen.Cursor == schema.FromStart {
			err = s.dropUnmet()
		}
	}
	switch {
	case s.From == schema.FromStart: // the node may have forgotten the deletes that are noted here
		chosen = state{Cursor: s.From, Refused: slices.DeleteFunc(slices.Concat(saved.Refused, saved.Queued.Deletes, saved.Unsent), change.isWrite), Leaving: saved.Leaving}
	case err != nil:
		return chosen, err
	case chosen.Cursor != schema.FromStart && last.Number > 0:
		if chosen.Cursor, err = s.backToRestore(ctx, receiver, cmp.Or(saved.Cursor, schema.FromStart), chosen.Cursor); err != nil {
			return chosen, err
		}
	case chosen.Cursor != schema.FromStart:
	case saved.Cursor == schema.FromStart && len(others) > 0:
		return saved, lost("a --from now with another token has had no link yet, and may have been meant for this archive. Given again, it skips only what that one did")
	case unread == nil && last != saved.Batch && (last != saved.After || len(saved.Unsent) == 0):
		s.state = saved
		return saved, s.disagreement(last)
	default:
		return saved, unread
	}
	if s.From == schema.FromStart && saved.Cursor == schema.FromStart {
		if err := s.supersede(others); err != nil {
			return chosen, err
		}
	}
	chosen.Batch, chosen.Sources = last, saved.Sources
	if err := chosen.save(s.Dir, receiver); err != nil {
		return chosen, err
	}
	return chosen, s.dropUnmet()
}
