package api

import (
	"errors"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// markUnedited marks each of some writes that only changes who may see a forwarded record.
// A batch of its sender that is under way would otherwise take it for an edit, and give way.
func (s *server) markUnedited(snap *store.Snapshot, ops []store.Op) error {
	var writes []store.Op
	for _, op := range ops {
		if op.Record == nil {
			continue
		}
		if _, begunAt := snap.LastBatch(op.Record.Source()); begunAt != 0 {
			writes = append(writes, op)
		}
	}
	if len(writes) == 0 {
		return nil
	}
	since, err := s.uneditedSince(snap, writes)
	if err != nil {
		return err
	}
	for i, op := range ops {
		if seq, ok := since[op.Record]; ok {
			rec, err := record.ParseStored(appendPatched(nil, gjson.ParseBytes(op.Record.JSON), gjson.ParseBytes(sources.UneditedPatch(seq))))
			if err == nil { // one that has no room for the mark must still be hidden
				ops[i].Record = rec
			}
		}
	}
	return nil
}

// uneditedSince returns, for the record of each such write, a sequence since which it has had no other.
func (s *server) uneditedSince(snap *store.Snapshot, writes []store.Op) (map[*record.Record]uint64, error) {
	since, unmarked := map[*record.Record]uint64{}, map[string][]*record.Record{}
	err := snap.GetAll(writes, func(i int, stored []byte) {
		rec := writes[i].Record
		if !sources.ChangesOnlyAccess(rec.JSON, stored) {
			return
		}
		if seq, isMarked := sources.UneditedSince(stored); isMarked {
			since[rec] = seq
		} else {
			unmarked[rec.Source()] = append(unmarked[rec.Source()], rec)
		}
	})
	if err != nil {
		return nil, err
	}
	for source, records := range unmarked {
		ids := make([]string, len(records))
		for i, rec := range records {
			ids[i] = rec.ID
		}
		_, begunAt := snap.LastBatch(source)
		edited, err := s.node.ChangedSince(snap, begunAt, ids)
		if err != nil && !errors.Is(err, store.ErrForgotten) {
			return nil, notAcknowledged(err)
		}
		for _, rec := range records {
			if since[rec] = begunAt; err != nil || edited[rec.ID] {
				since[rec] = snap.Seq()
			}
		}
	}
	return since, nil
}
