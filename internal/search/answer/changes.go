package answer

import (
	"errors"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// readChanges is read for a search with Since.
func (a *Answerer) readChanges(j *job, req *ask.Search, q *query.Query, began time.Duration, s *scratch) (handed bool, err error) {
	snap := a.cfg.Store.Snapshot()
	defer snap.Release()
	reached := req.Since.Seq
	if req.Since.Open != nil {
		reached = req.Since.Open.End.Seq
	}
	// The other machine may have shown that write first. A mirror that is not paired may not even have it.
	isMirror := a.cfg.Incarnation == nil
	if snap.Seq() < reached && (isMirror || reached <= a.cfg.Store.Last()) {
		return false, errNotCurrent
	}
	var page store.Changes
	reply := ask.Changes{Outcome: ask.Whole}
	wanted := store.ChangeRequest{From: *req.Since, Reader: a.readerOf(j), Query: q, Limit: req.Page.Limit, Patience: a.patience(j, began, s.trip)}
	if req.Bodies < wanted.Limit {
		page, err = a.cfg.Store.Changes(snap, &s.result, wanted)
	}
	if size := len(page.Matches) + len(page.Deleted); size > req.Bodies {
		reply.Outcome = ask.Sized
	} else if len(page.Matches) > 0 || 0 < wanted.Limit && wanted.Limit <= req.Bodies {
		wanted.Fetch = store.Fetch{Hits: wanted.Limit, Bytes: req.Room()}
		page, err = a.cfg.Store.Changes(snap, &s.result, wanted)
	}
	if errors.Is(err, store.ErrForgotten) {
		if isMirror && wanted.From != *req.Since { // the node knows better whether that start was misplaced
			return false, errNotCurrent
		}
		reply.Outcome = ask.Forgotten
	}
	if reply.Outcome == ask.Forgotten || wanted.Limit == 0 {
		page.End, err = snap.Point(wanted.Reader)
		page.Next = changes.Place{Point: page.End.AsNow()}
	}
	if err != nil {
		return false, err
	}
	reply.Size, reply.More, reply.Behind = len(page.Matches)+len(page.Deleted), page.Next.Open != nil, page.End.Seq < snap.Seq()
	if reply.Outcome != ask.Sized {
		reply.Deleted, reply.Next = page.Deleted, page.Next
	} else if page.Matches, reply.Next = nil, wanted.From; reply.Next.Open == nil {
		reply.Next.Open = &changes.Open{End: page.End}
	}
	s.readAt, s.payload, s.handed = snap.Seq(), reply.Append(s.payload[:0]), s.handed[:0]
	for _, hit := range page.Matches {
		s.payload, s.handed = ask.AppendHit(s.payload, hit.Rank, hit.ID, hit.Body), append(s.handed, hashID(hit.ID))
	}
	return a.handouts.hand(s.handed, snap.Seq(), a.cfg.Clock().Mono, j), nil
}
