package sender

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
)

// Origins knows which of the node's records are copies of another archive's.
type Origins interface {
	// Any reports whether any may be.
	Any() bool
	// CopiedFrom is given the sources of some records by id, and returns the ids of the copies whose originals this node has not deleted.
	CopiedFrom(archive string, sourceOf map[string]string) ([]string, error)
	// Deleted is told that this node's deletes have removed some records from an archive, and Sent that it has sent some there.
	Deleted(archive string, ids []string) error
	Sent(archive string, ids []string) error
}

// offer is request for some changes. It leaves out, as Invalid, the copies of records that the receiver has deleted.
// One that it deletes after this look is safe too, since the batch has begun by then.
func (s *Sender) offer(ctx context.Context, req sources.Forward) (sources.Forwarded, error) {
	if s.Origins == nil || !s.Origins.Any() {
		return s.request(ctx, req)
	} else if len(req.Deleted) > 0 && !req.DryRun {
		return s.offerDeletes(ctx, req)
	}
	stale, err := s.staleCopies(ctx, req.Features)
	if err != nil {
		return sources.Forwarded{}, err
	}
	req.Features = slices.DeleteFunc(slices.Clone(req.Features), func(f json.RawMessage) bool { return stale[gjson.GetBytes(f, "id").Str] != "" })
	reply, err := s.request(ctx, req)
	maps.Copy(stale, reply.Invalid)
	if reply.Invalid = stale; err != nil || req.DryRun || len(req.Features) == 0 {
		return reply, err
	}
	ids := make([]string, len(req.Features))
	for i, f := range req.Features {
		ids[i] = gjson.GetBytes(f, "id").Str
	}
	return reply, s.Origins.Sent(s.receiver, ids)
}

// offerDeletes notes those that remove a record, so that they do not pass for the receiver's own deletes.
func (s *Sender) offerDeletes(ctx context.Context, req sources.Forward) (sources.Forwarded, error) {
	var held []string
	if err := VisitHeld(ctx, s.Receiver, s.receiver, client.Selection{Source: s.Source}, req.Deleted, func(id string) { held = append(held, id) }); err != nil {
		s.bytes = max(s.bytes/2, leastBytes)
		return sources.Forwarded{}, err
	}
	reply, err := s.request(ctx, req)
	if err == nil {
		_ = s.Origins.Deleted(s.receiver, slices.DeleteFunc(held, func(id string) bool { // without the note a copy is refused
			return slices.Contains(reply.Overtaken, id) || slices.ContainsFunc(reply.Left, func(c sources.Conflict) bool { return c.ID == id })
		}))
	}
	return reply, err
}

// staleCopies says, by id, why each such copy among some records is not sent.
func (s *Sender) staleCopies(ctx context.Context, features []json.RawMessage) (map[string]string, error) {
	stale, sourceOf := map[string]string{}, map[string]string{}
	if len(features) == 0 || s.From == schema.FromStart {
		return stale, nil
	}
	for _, f := range features {
		sourceOf[gjson.GetBytes(f, "id").Str] = sources.Of(f)
	}
	ids, err := s.Origins.CopiedFrom(s.receiver, sourceOf)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		stale[id] = "it is a copy of a record that " + s.receiver + " no longer has. Delete it here too, or bring it back with --from start"
	}
	if err := VisitHeld(ctx, s.Receiver, s.receiver, client.Selection{}, ids, func(id string) { delete(stale, id) }); err != nil {
		s.bytes = max(s.bytes/2, leastBytes)
		return nil, err
	}
	return stale, nil
}

// VisitHeld visits those of some ids that have a record in a selection of a node's own archive.
func VisitHeld(ctx context.Context, node client.Client, archive string, held client.Selection, ids []string, visit func(id string)) error {
	held.IDsOnly = true
	for held.Search.IDs = range slices.Chunk(ids, query.MaxLimit) {
		for more := true; more; more = held.Cursor != "" {
			page, err := node.List(ctx, archive, held)
			if err != nil {
				return err
			}
			for _, r := range page.Records {
				visit(r.ID)
			}
			held.Cursor = page.Next
		}
	}
	return nil
}
