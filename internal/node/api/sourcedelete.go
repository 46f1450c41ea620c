package api

import (
	"net/http"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

// deleteListed deletes, in one write, those of the given records that have not been written since they were listed.
// With no records, it waits until every earlier delete could be acknowledged.
func (s *server) deleteListed(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		Records []sources.Version `json:"records"`
	}
	if err := readStrictly(w, r, maxUploadSize, &asked); err != nil {
		return err
	}
	if slices.ContainsFunc(asked.Records, func(v sources.Version) bool { return v.ID == "" || v.ETag == "" }) {
		return badRequest("each of the records needs an id and an etag; nothing was deleted")
	}
	marks := map[string]listMark{}
	for _, v := range asked.Records {
		if _, ok := marks[v.Listed]; !ok && v.Listed != "" {
			if marks[v.Listed], ok = parseListMark(v.Listed); !ok {
				return badRequest("listed: %.80q is not from a listing; nothing was deleted", v.Listed)
			}
		}
	}
	// One that is gone may have been deleted by an earlier attempt, whose wait for searches this one must share.
	deletes := make([]store.Op, len(asked.Records))
	for i, v := range asked.Records {
		deletes[i] = store.Op{Kind: store.Delete, ID: v.ID, MayBeAbsent: true}
	}
	if len(deletes) == 0 {
		s.node.Permits().AwaitDeletes()
	}
	if err := s.noteDeleters(r, deletes); err != nil {
		return err
	}
	var result sources.Deletion
	err := s.commitChosen(w, r, deletes, func(snap *store.Snapshot) (ops []store.Op, _ error) {
		changed, epoch := make([]bool, len(deletes)), s.epoch()
		if err := snap.GetAll(deletes, func(i int, stored []byte) {
			v := asked.Records[i]
			changed[i] = record.ETag(stored) != v.ETag || v.Listed != "" && s.rewrites.since(marks[v.Listed], v.ID, epoch)
		}); err != nil {
			return nil, err
		}
		for i, op := range deletes {
			if !changed[i] {
				ops = append(ops, op)
			}
		}
		result = sources.Deletion{Deleted: len(ops), Changed: len(asked.Records) - len(ops)}
		if len(deletes) == 0 {
			ops = []store.Op{core.EarlierDeletes()}
		}
		return ops, nil
	})
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, result)
}
