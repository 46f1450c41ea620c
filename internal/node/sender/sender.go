// Package sender forwards the changes of a node's archive to another archive, by the protocol of sources.Forward.
package sender

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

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

// fetchedAtOnce is how many records fit in a page of a search, however large they are.
const fetchedAtOnce = (64 << 20) / record.MaxSize

// FromNow is the value of Sender.From that skips all changes so far.
const FromNow = "now"

// ErrLost says that the sender cannot know what is left to send. It goes on only with a From.
var ErrLost = errors.New("forwarding has stopped")

func lost(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrLost, fmt.Sprintf(format, args...))
}

var errReceiverLost = lost("the receiving archive lacks changes that it has acknowledged, so it has lost data or was restored, or is another of the same name")

// Sender forwards one node's changes. No two may use the same Dir and receiver at once.
type Sender struct {
	Dir           vfs.FS // the node's folder
	Own, Receiver client.Client
	Archive       string // the node's own
	Source        string
	// From, if it is schema.FromStart or FromNow, gives up the saved place for that one.
	From string
	// Origins may be nil.
	Origins Origins
	// Note is told of each record that the receiver has left as it was.
	Note func(text string)

	// Written and Deleted count the changes that were acknowledged.
	Written, Deleted int
	// HeldBack counts those of the written records that the receiver hides, since it has hidden others of this source.
	HeldBack int
	// GivenUp counts the deletes that were not made, and may have been of this node's own records.
	GivenUp int
	// Skipped counts the records of a restored backup that FromNow has passed over, and that the receiver may lack.
	Skipped int

	receiver string // its archive, once the two have agreed on the last batch
	state    state
	queue    client.Queue
	queueing bool // the Receiver uses the queue
	bytes    int  // for the next request

	reviewed    time.Time
	reviewAfter time.Duration
}

// Refused counts the changes that the receiver has not taken so far.
func (s *Sender) Refused() int { return len(s.state.Refused) }

// CatchUp returns once all the changes so far are acknowledged or refused. After an error it may be called again.
func (s *Sender) CatchUp(ctx context.Context) (err error) {
	if s.receiver == "" {
		err = s.connect(ctx)
	}
	if err == nil && len(s.state.Unsent) > 0 {
		err = s.resume(ctx)
	}
	due, refused := time.Since(s.reviewed) >= s.reviewAfter, s.state.Refused
	if err == nil && due { // the receiver must still have what it acknowledged
		_, err = s.request(ctx, sources.Forward{After: s.state.Batch})
	}
	for more := true; more && err == nil; {
		more, err = s.next(ctx)
	}
	if err == nil && len(s.state.Leaving) > 0 {
		err = s.sendLeaving(ctx)
	}
	if err == nil && due {
		err = s.review(ctx, refused)
	}
	if err == nil {
		err = s.confirm(ctx)
	}
	return err
}

func (s *Sender) disagreement(theirs sources.Batch) error {
	if theirs.Number < s.state.Batch.Number && (len(s.state.Unsent) == 0 || theirs.Number < s.state.After.Number || theirs == s.state.After) {
		if s.state.Queued.Tokens != nil {
			return errQueuedLost
		}
		return errReceiverLost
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
	page, err := s.Own.WithThumbnails().Changes(ctx, s.own(), cursor)
	if _, forgotten := errors.AsType[*schema.Forgotten](err); forgotten {
		return nil, lost("this node cannot tell what has changed since it last forwarded: it was restored or purged, or has lost data")
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		return nil, lost("this node cannot go on from where it last forwarded (%s)", refusal.Description)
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
		writes = append(writes, change{ID: r.ID, ETag: record.ETag(r.JSON), feature: r.JSON})
	}
	return writes
}

// next sends the next page of changes as a batch.
func (s *Sender) next(ctx context.Context) (more bool, _ error) {
	page, err := s.read(ctx, s.state.Cursor)
	if err == nil {
		err = s.noteMet()
	}
	if err != nil {
		return false, err
	}
	changes := writesOf(page.Page)
	for _, d := range page.Deleted {
		changes = append(changes, change{ID: d.ID, Unasked: len(page.Features) > 0 || page.More})
	}
	next := s.state.withBatch(changes)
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
	unsent, err := s.stillCurrent(ctx, s.state.Unsent)
	if err != nil {
		return err
	}
	s.bytes = leastBytes // new changes wait for this batch, so even a short call must carry some of it
	return s.send(ctx, unsent)
}

// stillCurrent returns, with their records, those of some changes that no later one has replaced.
func (s *Sender) stillCurrent(ctx context.Context, changes []change) (current []change, _ error) {
	now := map[string]change{}
	for part := range slices.Chunk(changes, fetchedAtOnce) {
		search := s.own()
		for _, c := range part {
			search.IDs = append(search.IDs, c.ID)
		}
		page, err := s.Own.WithThumbnails().Search(ctx, search)
		if err != nil {
			return nil, err
		}
		if err := whole(page); err != nil {
			return nil, err
		}
		for _, c := range writesOf(page) {
			now[c.ID] = c
		}
	}
	// A search takes a token that has been replaced for none, and leaves out hidden records. A read of changes refuses it.
	if _, err := s.read(ctx, ""); err != nil {
		return nil, err
	}
	for _, c := range changes {
		if c.feature = now[c.ID].feature; c.ETag == now[c.ID].ETag {
			current = append(current, c)
		}
	}
	return current, nil
}

// send begins the state's batch, unless it has begun, and sends what is left of it.
func (s *Sender) send(ctx context.Context, unsent []change) error {
	for req := (sources.Forward{After: s.state.After}); ; req = s.piece(unsent) {
		reply, err := s.offer(ctx, req)
		if err != nil {
			return err
		}
		next, sent := s.state, unsent[:len(req.Features)+len(req.Deleted)]
		refused := s.report(req, reply)
		if len(req.Features) > 0 {
			s.count(&next, sent, len(req.Features)-len(reply.Conflicts)-len(reply.Invalid)-len(reply.Overtaken)-len(reply.Left), 0)
		} else {
			s.count(&next, sent, 0, len(req.Deleted)-len(reply.Overtaken)-len(reply.Left))
		}
		for _, c := range sent {
			if slices.Contains(refused, c.ID) {
				next.Refused = append(next.Refused, change{ID: c.ID, ETag: c.ETag})
			}
		}
		if len(sent) > 0 && reply.At != nil {
			next.Reached = *reply.At
		}
		unsent = unsent[len(sent):]
		next.Unsent, next.After = unsent, next.Batch
		if err := s.keep(next); err != nil {
			return err
		}
		if unsent, err = s.holdBackHidden(ctx); err != nil || len(unsent) == 0 {
			return err
		}
	}
}

// piece returns a request with the first of some changes, and those of its kind that follow and fit.
func (s *Sender) piece(unsent []change) (req sources.Forward) {
	room := s.bytes
	for i, c := range unsent {
		if room -= len(c.ID) + len(c.feature); i > 0 && (room < 0 || i == query.MaxLimit || (c.ETag == "") != (unsent[0].ETag == "")) {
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

// request returns a reply only if the receiver is at the state's batch, and has lost nothing.
func (s *Sender) request(ctx context.Context, req sources.Forward) (sources.Forwarded, error) {
	if req.Source, req.Batch, req.Reached = s.Source, s.state.Batch, s.state.Reached; len(req.Features) > 0 {
		for _, c := range s.state.Leaving[:min(len(s.state.Leaving), sources.MostLeaving)] {
			req.Leaving = append(req.Leaving, c.ID)
		}
	}
	reply, err := s.Receiver.Forward(ctx, s.receiver, req)
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case refusal != nil && refusal.Status == http.StatusGone:
		return reply, lost("a batch was cut short, and the receiving archive no longer knows which of its records it has changed since")
	case err != nil:
		s.bytes = max(s.bytes/2, leastBytes)
		return reply, err
	case reply.Lost:
		return reply, errReceiverLost
	case reply.Last != req.Batch:
		return reply, s.disagreement(reply.Last)
	case len(req.Features) > 0:
		s.bytes = min(s.bytes+s.bytes/4, mostBytes)
	}
	return reply, nil
}

// report tells of what the receiver has not taken, and returns the ids that were refused.
func (s *Sender) report(req sources.Forward, reply sources.Forwarded) (refused []string) {
	refused = s.noteLeft(reply.Left, req)
	s.HeldBack += reply.HeldBack
	for _, c := range reply.Conflicts {
		refused = append(refused, c.ID)
		s.Note(fmt.Sprintf("%q was not taken: %s has a different record with that id, which is not from this node", c.ID, s.receiver))
	}
	for _, id := range slices.Sorted(maps.Keys(reply.Invalid)) {
		refused = append(refused, id)
		s.Note(fmt.Sprintf("%q was not taken: %s", id, reply.Invalid[id]))
	}
	for _, id := range reply.Overtaken {
		s.Note(fmt.Sprintf("%q has since been written or deleted at %s, and stays so", id, s.receiver))
	}
	return refused
}
