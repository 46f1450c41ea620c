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

// offer is request for some changes. It leaves out, as Invalid, the copies of records that the receiver has deleted.
// One that it deletes after this look is safe too, since the batch has begun by then.
func (s *Sender) offer(ctx context.Context, req sources.Forward) (sources.Forwarded, error) {
	stale, err := s.staleCopies(ctx, req.Features)
	if err != nil {
		return sources.Forwarded{}, err
	}
	req.Features = slices.DeleteFunc(slices.Clone(req.Features), func(f json.RawMessage) bool { return stale[gjson.GetBytes(f, "id").Str] != "" })
	reply, err := s.request(ctx, req)
	maps.Copy(stale, reply.Invalid)
	reply.Invalid = stale
	return reply, err
}

// staleCopies says, by id, why each such copy among some records is not sent.
func (s *Sender) staleCopies(ctx context.Context, features []json.RawMessage) (map[string]string, error) {
	stale, sourceOf := map[string]string{}, map[string]string{}
	if len(features) == 0 || s.CopiedFrom == nil || s.From == schema.FromStart {
		return stale, nil
	}
	for _, f := range features {
		sourceOf[gjson.GetBytes(f, "id").Str] = sources.Of(f)
	}
	ids, err := s.CopiedFrom(s.receiver, sourceOf)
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
