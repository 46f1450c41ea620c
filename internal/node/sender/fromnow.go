package sender

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/schema"
)

const unmetPrefix = "@"

// unmet stands for the receiver's name, which is not known until it answers. The state under it holds only a place that FixNow took.
func (s *Sender) unmet() string {
	return fmt.Sprintf("%s%.6x", unmetPrefix, sha256.Sum256([]byte(s.Receiver.Token)))
}

// FixNow saves the place that FromNow stands for, which needs no link. It must come before CatchUp.
// A place that still awaits its link stays, since the command may only have been restarted, or given the right token.
func (s *Sender) FixNow(ctx context.Context) error {
	if err := s.checkOwn(ctx); err != nil {
		return err
	}
	others, err := s.othersUnmet()
	if err != nil {
		return err
	}
	earlier := slices.SortedFunc(maps.Values(others), func(a, b state) int { return cmp.Compare(changes.Furthest(a.Cursor), changes.Furthest(b.Cursor)) })
	if own, err := loadState(s.Dir, s.unmet()); err == nil && own.Cursor != schema.FromStart {
		earlier = slices.Insert(earlier, 0, own)
	}
	now, err := s.read(ctx, "")
	if err != nil {
		return err
	}
	chosen, err := s.choosePlaces(ctx, earlier, now.Next)
	if err != nil {
		return err
	}
	if len(earlier) > 0 && chosen.Cursor != now.Next {
		s.Note("An earlier --from now has had no link yet, so only the changes before that one are skipped, unless the archive has been forwarded to since. Its place is in " + statePrefix + unmetPrefix + "*")
	}
	if err := chosen.save(s.Dir, s.unmet()); err != nil {
		return err
	}
	return s.supersede(others)
}

// A jump is what FromNow means for one receiver. It holds only while that receiver's cursor is still From:
// after any other forward, going to To could send old versions over newer ones.
type jump struct{ From, To string }

// placeFor returns where a state of FixNow puts a receiver that has a cursor, or else the start.
func (s state) placeFor(receiver, cursor string) string {
	if j := cmp.Or(s.Jumps[receiver], jump{schema.FromStart, s.Cursor}); j.From == cursor {
		return j.To
	}
	return schema.FromStart
}

// choosePlaces returns a place for each receiver that the folder knows, and one for any other, since any may answer.
func (s *Sender) choosePlaces(ctx context.Context, earlier []state, now string) (state, error) {
	chosen := state{Jumps: map[string]jump{}}
	cursors, err := Cursors(s.Dir)
	if err != nil {
		return chosen, err
	}
	for name, cursor := range cursors {
		if receiver := strings.TrimPrefix(name, statePrefix); !strings.HasPrefix(receiver, unmetPrefix) {
			place, err := s.firstKnown(ctx, earlier, receiver, cursor)
			if err != nil {
				return chosen, err
			}
			chosen.Jumps[receiver] = jump{cursor, cmp.Or(place, now)}
		}
	}
	place, err := s.firstKnown(ctx, earlier, "", schema.FromStart)
	chosen.Cursor = cmp.Or(place, now)
	return chosen, err
}

// firstKnown returns the first of a receiver's earlier places from which the node can tell its changes, if there is one.
func (s *Sender) firstKnown(ctx context.Context, earlier []state, receiver, cursor string) (string, error) {
	for _, e := range earlier {
		if place := e.placeFor(receiver, cursor); place != schema.FromStart {
			if _, err := s.read(ctx, place); !errors.Is(err, ErrLost) {
				return place, err
			}
		}
	}
	return "", nil
}

// othersUnmet returns the places that await a link with another token, by what stands for their receivers.
func (s *Sender) othersUnmet() (map[string]state, error) {
	cursors, err := Cursors(s.Dir)
	others := map[string]state{}
	for name, cursor := range cursors {
		if receiver := strings.TrimPrefix(name, statePrefix); err == nil && strings.HasPrefix(receiver, unmetPrefix) && receiver != s.unmet() && cursor != schema.FromStart {
			others[receiver], err = loadState(s.Dir, receiver)
		}
	}
	return others, err
}

func (s *Sender) supersede(unmet map[string]state) (err error) {
	for receiver, place := range unmet {
		place.Superseded = true
		err = errors.Join(err, place.save(s.Dir, receiver))
	}
	return err
}

// dropUnmet removes the place that was taken with this token, if there is one.
func (s *Sender) dropUnmet() error {
	if err := s.Dir.Remove(stateName(s.unmet())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.Dir.SyncDir(".")
}
