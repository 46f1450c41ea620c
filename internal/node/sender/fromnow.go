package sender

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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
	earlier := slices.SortedFunc(maps.Values(others), func(a, b string) int { return cmp.Compare(changes.Furthest(a), changes.Furthest(b)) })
	if own, err := loadState(s.Dir, s.unmet()); err == nil && own.Cursor != schema.FromStart {
		earlier = slices.Insert(earlier, 0, own.Cursor)
	}
	cursor, err := s.firstKnownOrNow(ctx, earlier)
	if err != nil {
		return err
	}
	if err := (state{Cursor: cursor}).save(s.Dir, s.unmet()); err != nil {
		return err
	}
	return s.supersede(others)
}

// firstKnownOrNow returns the first of some cursors from which the node can tell its changes, or else one for now.
func (s *Sender) firstKnownOrNow(ctx context.Context, cursors []string) (string, error) {
	for _, cursor := range cursors {
		if _, err := s.read(ctx, cursor); !errors.Is(err, ErrLost) {
			s.Note("An earlier --from now has had no link yet, so only the changes before that one are skipped. Its place is in " + statePrefix + unmetPrefix + "*")
			return cursor, err
		}
	}
	now, err := s.read(ctx, "")
	if err != nil {
		return "", err
	}
	return now.Next, nil
}

// othersUnmet returns the cursors that await a link with another token, by what stands for their receivers.
func (s *Sender) othersUnmet() (map[string]string, error) {
	cursors, err := Cursors(s.Dir)
	others := map[string]string{}
	for name, cursor := range cursors {
		if receiver := strings.TrimPrefix(name, statePrefix); strings.HasPrefix(receiver, unmetPrefix) && receiver != s.unmet() && cursor != schema.FromStart {
			others[receiver] = cursor
		}
	}
	return others, err
}

func (s *Sender) supersede(unmet map[string]string) (err error) {
	for receiver, cursor := range unmet {
		err = errors.Join(err, state{Cursor: cursor, Superseded: true}.save(s.Dir, receiver))
	}
	return err
}
