package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

const mostRestrictedBytes = 4 << 20

// restrictSource gives a setting to some of the stored records of a source that have a laxer one. Its client repeats it until
// none is left. That last request waits until every earlier hiding could be acknowledged.
func (s *server) restrictSource(w http.ResponseWriter, r *http.Request) error {
	var asked sources.Restriction
	if err := readStrictly(w, r, maxSearchSize, &asked); err != nil {
		return err
	}
	given := sources.Access{Visibility: asked.Visibility, Embargo: asked.Embargo}
	if err := given.Check(visibilityParam, embargoParam); err != nil {
		return badRequest("%v; nothing was written", err)
	}
	if asked.Source == "" || given.Parsed() == (property.Access{}) {
		return badRequest("give a source, and a %s or an %s that hides it; nothing was written", visibilityParam, embargoParam)
	}
	if len(asked.IDs) > query.MaxLimit || asked.IDs != nil && len(asked.IDs) == 0 || slices.Contains(asked.IDs, "") {
		return badRequest("ids must list 1 to %d records; nothing was written", query.MaxLimit)
	} else if len(asked.IDs) > 0 {
		return s.hideNamed(w, r, asked, given.Hiding(0))
	}
	laxer, err := s.choose(func(snap *store.Snapshot) ([]store.Op, error) { return laxerThan(snap, asked.Source, given.Parsed()) })
	if err != nil {
		return err
	}
	reply := sources.Restricted{More: len(laxer) > 0}
	err = s.commitChosen(w, r, laxer, func(snap *store.Snapshot) (ops []store.Op, err error) {
		if len(laxer) == 0 { // only the snapshot of a plan is sure to have every acknowledged write
			ops, err = laxerThan(snap, asked.Source, given.Parsed())
			reply.More = len(ops) > 0
			return []store.Op{core.EarlierDeletes()}, err
		}
		ops, err = rewritten(snap, laxer, asked.Source, func(_ string, w sources.Write) []byte { return w.Restricted(given) })
		err = cmp.Or(err, s.markUnedited(snap, ops))
		if asked.MaxBytes > 0 {
			ops = firstBytes(ops, asked.MaxBytes)
		}
		reply.Restricted = len(ops)
		return ops, err
	})
	if err == nil {
		err = s.noteSetting(r, asked.Source, given)
	}
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, reply)
}

// laxerThan returns ops that name the first records of a source whose setting is laxer than another.
func laxerThan(snap *store.Snapshot, source string, given property.Access) (named []store.Op, _ error) {
	const mostRecords, mostBytes = 10_000, mostRestrictedBytes
	var tests []string
	if given.Visibility != property.Public {
		tests = append(tests, fmt.Sprintf(`%q IS NULL`, sources.VisibilityMark))
	}
	for laxer := range given.Visibility {
		tests = append(tests, fmt.Sprintf(`%q = '%v'`, sources.VisibilityMark, laxer))
	}
	if given.Embargo != 0 {
		tests = append(tests, fmt.Sprintf(`%[1]q IS NULL OR %[1]q < TIMESTAMP('%[2]v')`, sources.EmbargoMark, given.Embargo))
	}
	filter, err := cql2.Text(strings.Join(tests, " OR "))
	if err != nil {
		return nil, err
	}
	var found store.Result
	if err := snap.Search(&found, query.All(ofSource(source), filter), query.Page{Limit: mostRecords}, store.Fetch{}, nil); err != nil {
		return nil, notAcknowledged(err)
	}
	for i, size := 0, 0; i < len(found.Hits) && size < mostBytes; i++ {
		body, err := snap.FirstBody(found.Hits[i:], mostBytes)
		if err != nil {
			return nil, notAcknowledged(err)
		}
		named, size = append(named, store.Op{Kind: store.Delete, ID: strings.Clone(found.Hits[i].ID)}), size+len(body)
	}
	return named, nil
}

// hideNamed is restrictSource for the own values of some records.
func (s *server) hideNamed(w http.ResponseWriter, r *http.Request, asked sources.Restriction, own sources.Access) error {
	named := naming(asked.IDs)
	hidings := make([]store.Op, len(named))
	for i, op := range named {
		hidings[i] = core.HiddenAlready(op.ID)
	}
	var reply sources.Restricted
	err := s.commitChosen(w, r, hidings, func(snap *store.Snapshot) ([]store.Op, error) {
		ops, err := rewritten(snap, named, asked.Source, func(_ string, w sources.Write) []byte { return w.Hidden(own) })
		err = cmp.Or(err, s.markUnedited(snap, ops))
		ops = firstBytes(ops, cmp.Or(asked.MaxBytes, mostRestrictedBytes))
		reply = sources.Restricted{Restricted: len(ops), More: len(ops) > 0}
		return ops, err
	})
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, reply)
}

// naming returns ops that only name some records, each once.
func naming(ids []string) (named []store.Op) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		named = append(named, store.Op{Kind: store.Delete, ID: id})
	}
	return named
}

// rewritten returns writes of those of some records that a source still has, and whose patch is not nil. They are read as
// stored ones, so that no rule for new records keeps an old one public.
func rewritten(snap *store.Snapshot, named []store.Op, source string, patchFor func(id string, w sources.Write) []byte) (ops []store.Op, failed error) {
	err := snap.GetAll(named, func(i int, stored []byte) {
		if sources.Of(stored) != source || failed != nil {
			return
		}
		row := appendPatched(nil, gjson.ParseBytes(stored), gjson.Parse(sources.EditedPatch)) // which has no name twice
		patch := patchFor(named[i].ID, sources.Write{Row: row, Stored: stored})
		if patch == nil {
			return
		}
		rec, err := record.ParseStored(appendPatched(nil, gjson.ParseBytes(row), gjson.ParseBytes(patch)))
		if ops = append(ops, store.Op{Kind: store.Upsert, ID: named[i].ID, Record: rec}); err != nil {
			failed = badRequest("%.200q cannot be hidden: %v; nothing was written", named[i].ID, err)
		}
	})
	if err = cmp.Or(err, failed); err != nil {
		return nil, err
	}
	return ops, nil
}

// firstBytes returns the first op, and as many more as keep their records within a size.
func firstBytes(ops []store.Op, size int) []store.Op {
	over := slices.IndexFunc(ops, func(op store.Op) bool {
		size -= len(op.Record.JSON)
		return size < 0
	})
	if over < 0 {
		return ops
	}
	return ops[:max(over, 1)]
}
