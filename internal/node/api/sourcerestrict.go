package api

import (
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
	laxer, err := s.choose(func(snap *store.Snapshot) ([]store.Op, error) { return laxerThan(snap, asked.Source, given.Parsed()) })
	if err != nil {
		return err
	}
	reply := sources.Restricted{More: len(laxer) > 0}
	err = s.commitChosen(w, r, idsOf(laxer), func(snap *store.Snapshot) (ops []store.Op, err error) {
		if len(laxer) == 0 { // only the snapshot of a plan is sure to have every acknowledged write
			ops, err = laxerThan(snap, asked.Source, given.Parsed())
			reply.More = len(ops) > 0
			return []store.Op{core.EarlierDeletes()}, err
		}
		ops, err = restricted(snap, laxer, asked.Source, given)
		if asked.MaxBytes > 0 {
			ops = firstBytes(ops, asked.MaxBytes)
		}
		reply.Restricted = len(ops)
		return ops, err
	})
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, reply)
}

// laxerThan returns ops that name the first records of a source whose setting is laxer than another.
func laxerThan(snap *store.Snapshot, source string, given property.Access) (named []store.Op, _ error) {
	const mostRecords, mostBytes = 10_000, 4 << 20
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

// restricted returns writes of those of some records that a source still has. They are read as stored ones, so that no rule
// for new records keeps an old one public.
func restricted(snap *store.Snapshot, named []store.Op, source string, given sources.Access) (ops []store.Op, failed error) {
	err := snap.GetAll(named, func(i int, stored []byte) {
		if sources.Of(stored) != source || failed != nil {
			return
		}
		row := appendPatched(nil, gjson.ParseBytes(stored), gjson.Parse(`{"properties":{}}`)) // which has no name twice
		patch := sources.Write{Row: row, Stored: stored}.Restricted(given)
		if patch == nil {
			return
		}
		rec, err := record.ParseStored(appendPatched(nil, gjson.ParseBytes(row), gjson.ParseBytes(patch)))
		if ops = append(ops, store.Op{Kind: store.Upsert, ID: named[i].ID, Record: rec}); err != nil {
			failed = badRequest("%.200q cannot be hidden: %v; nothing was written", named[i].ID, err)
		}
	})
	if err != nil {
		return nil, err
	}
	return ops, failed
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
