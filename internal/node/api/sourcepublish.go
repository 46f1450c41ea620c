package api

import (
	"cmp"
	"net/http"
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// publish serves a sources.Publication.
func (s *server) publish(w http.ResponseWriter, r *http.Request) error {
	var asked sources.Publication
	switch err := readStrictly(w, r, maxSearchSize, &asked); {
	case err != nil:
		return err
	case asked.Source == "" || len(asked.Source) > record.MaxSourceSize:
		return badRequest("source must have 1 to %d bytes; nothing was written", record.MaxSourceSize)
	case len(asked.IDs) > query.MaxLimit || slices.Contains(asked.IDs, ""):
		return badRequest("ids must list at most %d records; nothing was written", query.MaxLimit)
	case len(asked.ETags) > 0 && len(asked.ETags) != len(asked.IDs):
		return badRequest("etags must have one for each of ids; nothing was written")
	case !slices.Contains([]string{"", sources.NewRowsPublic, sources.NewRowsHeld}, asked.NewRows):
		return badRequest("new_rows must be %s or %s; nothing was written", sources.NewRowsPublic, sources.NewRowsHeld)
	}
	if asked.NewRows != "" {
		turn := store.GuardOp(asked.Source, func(g sources.Guard) sources.Guard {
			g.Off = asked.NewRows == sources.NewRowsPublic
			return g
		})
		if err := s.note(r.Context(), []store.Op{turn}); err != nil {
			return s.refusal(r, err)
		}
	}
	if asked.Succeeds != "" {
		if err := s.succeed(r, asked.Source, asked.Succeeds); err != nil {
			return s.refusal(r, err)
		}
	}
	s.imported.noteAsked(asked.Source)
	named := naming(asked.IDs)
	var reply sources.Published
	err := s.commitChosen(w, r, named, func(snap *store.Snapshot) ([]store.Op, error) {
		all, errGuards := s.guardsIn(snap)
		held, changed := map[string]bool{}, 0
		ops, err := rewritten(snap, named, asked.Source, func(id string, w sources.Write) []byte {
			held[id] = sources.IsHeld(w.Stored)
			if len(asked.ETags) == 0 || asked.ETags[slices.Index(asked.IDs, id)] == record.ETag(w.Stored) {
				return w.Published()
			}
			if held[id] { // and so not published by an earlier attempt
				changed++
			}
			return nil
		})
		err = cmp.Or(errGuards, err, s.markUnedited(snap, ops))
		first := firstBytes(ops, cmp.Or(asked.MaxBytes, mostRestrictedBytes))
		reply = all.report(snap, asked.Source)
		reply.Published, reply.Changed, reply.More = countHeld(first, held), changed, len(first) < len(ops)
		return first, err
	})
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, reply)
}

// report returns what a reply says of the guards.
func (all guards) report(snap *store.Snapshot, source string) sources.Published {
	source = snap.NotedAs(source)
	reply := sources.Published{HoldsBack: all.of(snap, source).OfNewRows(snap.Clock()) != sources.Access{}, HasHidden: all[source].Hides(snap.Clock())}
	for name, g := range all {
		reply.OthersHave = reply.OthersHave || name != source && g.Hides(snap.Clock())
	}
	return reply
}

// succeed gives a source the guard by which another holds back new rows.
func (s *server) succeed(r *http.Request, source, former string) error {
	var own property.Access
	_, err := s.choose(func(snap *store.Snapshot) ([]store.Op, error) {
		all, err := s.guardsIn(snap)
		own = all.of(snap, former).OfNewRows(snap.Clock()).Parsed()
		return nil, err
	})
	if err != nil || own == (property.Access{}) {
		return err
	}
	return s.writeGuards(r.Context(), guards{source: {Own: own, Any: own}})
}
