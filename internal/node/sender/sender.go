// Package sender forwards the changes of a node's archive to another archive, by the protocol of sources.Forward.
package sender

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// A request has about mostBytes of records. Each failure halves that, so that a line which keeps dropping still carries some.
const leastBytes, mostBytes = 8 << 10, 512 << 10

// FromNow is the value of Sender.From that skips all changes so far.
const FromNow = "now"

// ErrLost says that the sender cannot know what is left to send. It goes on only with a From.
var ErrLost = errors.New("forwarding has stopped")

func lost(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrLost, fmt.Sprintf(format, args...))
}

// Sender forwards one node's changes. No two may use the same Dir and receiver at once.
type Sender struct {
	Dir           vfs.FS // the node's folder
	Own, Receiver client.Client
	Archive       string // the node's own
	Source        string
	// From, if it is schema.FromStart or FromNow, gives up the saved place for that one.
	From string
	// Note is told of each record that the receiver has left as it was.
	Note func(text string)

	// Written and Deleted count the changes that were acknowledged, and Refused the records that were not taken.
	Written, Deleted, Refused int

	receiver string // its archive, once the two have agreed on the last batch
	state    state
	bytes    int // for the next request
}

// CatchUp returns once all the changes so far are acknowledged. After an error it may be called again.
func (s *Sender) CatchUp(ctx context.Context) (err error) {
	if s.receiver == "" {
		err = s.connect(ctx)
	}
	if err == nil && len(s.state.Unsent) > 0 {
		err = s.resume(ctx)
	}
	for more := true; more && err == nil; {
		more, err = s.next(ctx)
	}
	return err
}

// connect loads the state, and compares it with what the receiver remembers.
func (s *Sender) connect(ctx context.Context) error {
	if archive, err := s.Own.Archive(ctx); err != nil {
		return fmt.Errorf("the node of this folder must be running and ready: %w", err)
	} else if archive != s.Archive {
		return fmt.Errorf("the node of this folder must be running, but its address is that of %s", archive)
	}
	receiver, err := s.Receiver.Archive(ctx)
	if err != nil {
		return err
	}
	receiver = url.PathEscape(receiver)
	told, err := s.Receiver.Forward(ctx, receiver, sources.Forward{Source: s.Source})
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusNotFound {
		return fmt.Errorf("%s runs a release that takes no forwarded records, and must be upgraded: %w", receiver, err)
	}
	switch s.state = (state{Cursor: s.From, Batch: told.Last}); {
	case err != nil:
		return err
	case s.From == "":
		if s.state, err = loadState(s.Dir, receiver); err == nil && told.Last != s.state.Batch && (told.Last != s.state.After || len(s.state.Unsent) == 0) {
			err = s.disagreement(told.Last)
		}
	case s.From == FromNow:
		var now *client.Changes
		if now, err = s.read(ctx, ""); err != nil {
			return err
		}
		s.state.Cursor = now.Next
		fallthrough
	default:
		err = s.state.save(s.Dir, receiver)
	}
	if err == nil {
		s.receiver, s.bytes = receiver, mostBytes
	}
	return err
}

func (s *Sender) disagreement(theirs sources.Batch) error {
	if theirs.Number < s.state.Batch.Number && (len(s.state.Unsent) == 0 || theirs.Number < s.state.After.Number || theirs == s.state.After) {
		return lost("the receiving archive lacks batches that it has acknowledged, so it was restored, or is another of the same name")
	}
	return lost("the receiving archive has batches from this node that its folder does not know of, so that was restored or copied")
}

// own returns a search of the node's own archive.
func (s *Sender) own() client.Search {
	return client.Search{Collections: []string{s.Archive}, Limit: query.MaxLimit, MinCoverage: 1, DeadlineMS: ask.MaxDeadline.Milliseconds()}
}

func whole(page *client.Page) error {
	if page.Coverage.Status != coverage.Complete {
		return fmt.Errorf("the node of this folder does not answer for its records: %s", page.Refusal)
	}
	return nil
}

func (s *Sender) read(ctx context.Context, cursor string) (*client.Changes, error) {
	page, err := s.Own.Changes(ctx, s.own(), cursor)
	if _, forgotten := errors.AsType[*schema.Forgotten](err); forgotten {
		return nil, lost("this node cannot tell what has changed since it last forwarded: it was restored or purged, or has had writes on over 31 days since")
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		return nil, lost("this node has joined another alliance since it last forwarded")
	}
	if err != nil {
		return nil, fmt.Errorf("reading this node's changes: %w", err)
	}
	return page, whole(page.Page)
}

// writesOf returns the records of a page, without what their node added to them.
func writesOf(page *client.Page) (writes []change) {
	for _, feature := range page.Features {
		r, err := record.Parse(feature)
		if err != nil { // an earlier release stored it, and the receiver will say what is wrong
			r = &record.Record{ID: gjson.GetBytes(feature, "id").Str, JSON: feature}
		}
		writes = append(writes, change{r.ID, record.ETag(r.JSON), r.JSON})
	}
	return writes
}

// next sends the next page of changes as a batch.
func (s *Sender) next(ctx context.Context) (more bool, _ error) {
	page, err := s.read(ctx, s.state.Cursor)
	if err != nil {
		return false, err
	}
	next := s.state
	next.Unsent = writesOf(page.Page)
	for _, d := range page.Deleted {
		next.Unsent = append(next.Unsent, change{ID: d.ID})
	}
	if len(next.Unsent) > 0 {
		next.After, next.Batch = next.Batch, sources.Batch{Number: next.Batch.Number + 1, Name: rand.Uint64()} //nolint:gosec // not a secret
	}
	if next.Cursor = page.Next; next.Cursor != s.state.Cursor {
		err = s.keep(next)
	}
	if err == nil && len(next.Unsent) > 0 {
		err = s.send(ctx, next.Unsent)
	}
	return page.More, err
}

func (s *Sender) keep(next state) error {
	err := next.save(s.Dir, s.receiver)
	if err == nil {
		s.state = next
	}
	return err
}

// resume sends the rest of a batch that was cut short. A record that has changed here since is left to a later batch.
func (s *Sender) resume(ctx context.Context) error {
	search := s.own()
	for _, c := range s.state.Unsent {
		search.IDs = append(search.IDs, c.ID)
	}
	page, err := s.Own.Search(ctx, search)
	if err != nil {
		return err
	}
	if err := whole(page); err != nil {
		return err
	}
	// A search takes a token that has been replaced for none, and leaves out hidden records. A read of changes refuses it.
	if _, err := s.read(ctx, ""); err != nil {
		return err
	}
	now := map[string]change{}
	for _, c := range writesOf(page) {
		now[c.ID] = c
	}
	var unsent []change
	for _, c := range s.state.Unsent {
		if c.feature = now[c.ID].feature; c.ETag == now[c.ID].ETag {
			unsent = append(unsent, c)
		}
	}
	return s.send(ctx, unsent)
}

// send begins the state's batch, unless it has begun, and sends what is left of it.
func (s *Sender) send(ctx context.Context, unsent []change) error {
	for req := (sources.Forward{After: s.state.After}); ; req = s.piece(unsent) {
		if err := s.request(ctx, req); err != nil {
			return err
		}
		next, sent := s.state, len(req.Features)+len(req.Deleted)
		if unsent = unsent[sent:]; sent == 0 && len(unsent) > 0 {
			continue
		}
		next.Unsent = unsent
		if err := s.keep(next); err != nil || len(unsent) == 0 {
			return err
		}
	}
}

// piece returns a request with the first of some changes, and those of its kind that follow and fit.
func (s *Sender) piece(unsent []change) (req sources.Forward) {
	room := s.bytes
	for i, c := range unsent {
		if room -= len(c.ID) + len(c.feature); i > 0 && (room < 0 || (c.ETag == "") != (unsent[0].ETag == "")) {
			break
		}
		if c.ETag == "" {
			req.Deleted = append(req.Deleted, c.ID)
		} else {
			req.Features = append(req.Features, c.feature)
		}
	}
	return req
}

func (s *Sender) request(ctx context.Context, req sources.Forward) error {
	req.Source, req.Batch = s.Source, s.state.Batch
	reply, err := s.Receiver.Forward(ctx, s.receiver, req)
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case refusal != nil && refusal.Status == http.StatusGone:
		return lost("a batch was cut short, and the receiving archive no longer knows which of its records it has changed since")
	case err != nil:
		s.bytes = max(s.bytes/2, leastBytes)
		return err
	case reply.Last != req.Batch:
		return s.disagreement(reply.Last)
	case len(req.Features) > 0:
		s.bytes = min(s.bytes+s.bytes/4, mostBytes)
		s.Written += len(req.Features) - len(reply.Conflicts) - len(reply.Invalid) - len(reply.Overtaken) - len(reply.Left)
	default:
		s.Deleted += len(req.Deleted) - len(reply.Overtaken) - len(reply.Left)
	}
	s.noteLeft(reply.Left, len(req.Deleted) > 0)
	s.Refused += len(reply.Conflicts) + len(reply.Invalid)
	for _, c := range reply.Conflicts {
		s.Note(fmt.Sprintf("%q was not taken: %s has a different record with that id, which is not from this node", c.ID, s.receiver))
	}
	for _, id := range slices.Sorted(maps.Keys(reply.Invalid)) {
		s.Note(fmt.Sprintf("%q was not taken: %s", id, reply.Invalid[id]))
	}
	for _, id := range reply.Overtaken {
		s.Note(fmt.Sprintf("%q has since been written or deleted at %s, and stays so", id, s.receiver))
	}
	return nil
}
