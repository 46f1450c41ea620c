package api

import (
	"errors"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// forwarded is a sources.Forward that is being served.
type forwarded struct {
	sources.Forward
	server *server
	rows   []store.Op
	reply  sources.Forwarded
	// stated is who may see each record at its sender.
	stated map[string]sources.Access
	// held has the ids of the rows that are held back.
	held map[string]bool
}

// takeForwarded serves another node's tidewater forward.
func (s *server) takeForwarded(w http.ResponseWriter, r *http.Request) error {
	f := forwarded{server: s}
	switch err := readStrictly(w, r, maxSearchSize, &f.Forward); {
	case err != nil:
		return err
	case f.Source == "" || len(f.Source) > record.MaxSourceSize:
		return badRequest("source must have 1 to %d bytes; nothing was written", record.MaxSourceSize)
	case len(f.Features) > 0 && len(f.Deleted) > 0, len(f.Features)+len(f.Deleted) > query.MaxLimit, slices.Contains(f.Deleted, ""):
		return badRequest("give either features or the ids of deleted ones, and at most %d; nothing was written", query.MaxLimit)
	case f.Batch.Number == 0 && !f.DryRun && len(f.Features)+len(f.Deleted) > 0:
		return badRequest("changes need a batch; nothing was written")
	}
	if err := f.readRows(); err != nil {
		return err
	}
	written := f.rows
	if f.DryRun {
		written = nil
	} else if err := s.noteSetting(r, f.Source, sources.Access{}); err != nil {
		return err
	}
	if len(f.Deleted) > 0 {
		if err := s.noteDeleters(r, written); err != nil {
			return err
		}
	}
	if err := s.commitChosen(w, r, written, f.plan); err != nil {
		return err
	}
	snap, err := s.node.Snapshot()
	if err != nil {
		return notAcknowledged(err)
	}
	at := snap.Position()
	snap.Release()
	f.reply.At = &sources.Position{Epoch: at.Epoch, Process: at.Process, Seq: at.Seq}
	return s.sendLargeJSON(w, r, f.reply)
}

// readRows gives each record the sender's source, in place of any that it had there.
func (f *forwarded) readRows() error {
	patch := gjson.ParseBytes(append(appendString([]byte(`{"properties":{"`+record.SourceProperty+`":`), f.Source), "}}"...))
	f.reply.Invalid, f.stated = map[string]string{}, map[string]sources.Access{}
	for _, text := range f.Features {
		feature := gjson.ParseBytes(text)
		if rec, err := parseForwarded(text, appendPatched(nil, feature, patch)); err != nil {
			f.reply.Invalid[feature.Get("id").String()] = err.Error()
		} else {
			f.rows = append(f.rows, store.Op{Kind: store.Upsert, ID: rec.ID, Record: rec})
			f.stated[rec.ID] = sources.Stated(rec.JSON)
		}
	}
	err := checkImport(f.rows)
	for _, id := range f.Deleted {
		f.rows = append(f.rows, store.Op{Kind: store.Delete, ID: id, MayBeAbsent: true})
	}
	return err
}

// parseForwarded reads a row that was made of a sent record. If that is hidden, no name in it may keep it from replacing a public version.
func parseForwarded(sent, row []byte) (*record.Record, error) {
	// The row has only the last of a name that is doubled.
	if stated := sources.Stated(sent); stated.Parsed() == (property.Access{}) || stated != sources.Stated(row) {
		if _, err := parseRecord(sent); err != nil {
			return nil, err
		}
	}
	return parseRewritten(row)
}

func (f *forwarded) plan(snap *store.Snapshot) (ops []store.Op, err error) {
	last, begunAt := snap.LastBatch(f.Source)
	f.reply.Lost = !snap.Keeps(store.Position{Epoch: f.Reached.Epoch, Process: f.Reached.Process, Seq: f.Reached.Seq})
	switch f.reply.Last = last; {
	case f.reply.Lost:
		return nil, nil
	case !f.DryRun && last == f.After && f.Batch.Number > last.Number && len(f.Features)+len(f.Deleted) == 0:
		f.reply.Last = f.Batch
		return []store.Op{store.BatchOp(f.Source, f.Batch, last)}, nil
	case last != f.Batch, len(f.rows) == 0:
		return nil, nil
	}
	plan := f.planWrites
	if len(f.Deleted) > 0 {
		plan = f.planDeletes
	}
	ops, changing, err := plan(snap)
	if err != nil || f.DryRun {
		return nil, err
	}
	changed, err := f.server.node.ChangedSince(snap, begunAt, changing)
	if errors.Is(err, store.ErrForgotten) {
		return nil, problemf(http.StatusGone, "the archive no longer knows what has changed since this batch began; nothing was written")
	} else if err != nil {
		return nil, notAcknowledged(err)
	}
	var overtaken []store.Op
	stated := map[string]sources.Access{}
	written := slices.DeleteFunc(slices.Clone(f.rows), func(op store.Op) bool { return !changed[op.ID] })
	err = snap.GetAll(written, func(i int, stored []byte) {
		if since, ok := sources.UneditedSince(stored); ok && since <= begunAt {
			delete(changed, written[i].ID)
		} else if hides := f.stated[written[i].ID].Hiding(0); hides != (sources.Access{}) {
			overtaken, stated[written[i].ID] = append(overtaken, written[i]), hides
		}
	})
	if err == nil { // a record that stays as it is here is still hidden as it is at its sender
		overtaken, err = rewritten(snap, overtaken, f.Source, func(id string, w sources.Write) []byte { return w.HiddenBySender(stated[id]) })
	}
	f.reply.Conflicts = slices.DeleteFunc(f.reply.Conflicts, func(c sources.Conflict) bool { return changed[c.ID] })
	f.reply.Overtaken = slices.DeleteFunc(changing, func(id string) bool { return !changed[id] })
	ops = slices.DeleteFunc(ops, func(op store.Op) bool { return changed[op.ID] })
	f.reply.HeldBack = countHeld(ops, f.held)
	return append(overtaken, ops...), err
}

// planWrites returns the ops of an import, and the ids whose records those would change.
func (f *forwarded) planWrites(snap *store.Snapshot) (ops []store.Op, changing []string, _ error) {
	if err := f.server.keepThumbnails(snap, f.rows); err != nil {
		return nil, nil, err
	}
	if err := restrictForwarded(snap, f.Source, f.rows); err != nil {
		return nil, nil, err
	}
	held, err := f.server.holdBack(snap, f.rows, false, sources.Write.HeldBackFromSender)
	if f.held = held; err != nil {
		return nil, nil, err
	}
	ops, result, err := planImport(snap, f.rows, sources.Intent{Forward: true})
	for _, op := range ops {
		if op.Record != nil {
			changing = append(changing, op.ID)
		}
	}
	for _, c := range result.Conflicts { // a later write may be what made it one
		changing = append(changing, c.ID)
	}
	f.reply.Conflicts, f.reply.Left = result.Conflicts, result.Left
	return ops, changing, err
}

// planDeletes leaves the records of other sources. One that is gone keeps its op, to share an earlier attempt's wait for searches.
func (f *forwarded) planDeletes(snap *store.Snapshot) (ops []store.Op, changing []string, _ error) {
	foreign := map[string]bool{}
	f.reply.Left = nil
	err := snap.GetAll(f.rows, func(i int, stored []byte) {
		if id := f.rows[i].ID; sources.Of(stored) == f.Source {
			changing = append(changing, id)
		} else {
			foreign[id] = true
			f.reply.Left = append(f.reply.Left, sources.Conflict{ID: id, Source: sources.Of(stored)})
		}
	})
	return slices.DeleteFunc(slices.Clone(f.rows), func(op store.Op) bool { return foreign[op.ID] }), changing, err
}
