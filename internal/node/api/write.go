package api

import (
	"bytes"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

// sendRecord replies with a record that has just been written.
func (s *server) sendRecord(w http.ResponseWriter, r *http.Request, status int, rec *record.Record) {
	w.Header().Set("ETag", record.ETag(rec.JSON))
	send(w, status, geoJSONType, record.AppendItem(nil, rec.JSON, s.cfg.Archive, rec.ID, baseURL(r)))
}

func sendWritten(w http.ResponseWriter, status, records int) error {
	return sendJSON(w, status, map[string]int{"written": records})
}

// create inserts one Feature, or all of a FeatureCollection.
func (s *server) create(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, new(bytes.Buffer), maxUploadSize)
	if err != nil {
		return err
	}
	if gjson.GetBytes(body, "type").Str == "FeatureCollection" {
		return s.createAll(w, r, body)
	}
	rec, err := record.Parse(body)
	if err != nil {
		return badRequest("%v", err)
	}
	if err := s.commit(w, r, store.Op{Kind: store.Insert, ID: rec.ID, Record: rec}); err != nil {
		return err
	}
	w.Header().Set("Location", collectionURL(baseURL(r), s.cfg.Archive)+"/items/"+record.EscapeID(rec.ID))
	s.sendRecord(w, r, http.StatusCreated, rec)
	return nil
}

func (s *server) createAll(w http.ResponseWriter, r *http.Request, body []byte) error {
	collection, err := parseObject(body)
	if err == nil {
		err = checkSingle(collection, strings.Clone)
	}
	if err != nil {
		return err
	}
	features := collection.Get("features")
	if !features.IsArray() {
		return badRequest(`a FeatureCollection needs a "features" list`)
	}
	var ops []store.Op
	for _, feature := range features.ForEach {
		rec, err := record.Parse([]byte(feature.Raw))
		if err != nil {
			return badRequest("feature %d: %v; nothing was written", len(ops)+1, err)
		}
		ops = append(ops, store.Op{Kind: store.Insert, ID: rec.ID, Record: rec})
	}
	if len(ops) == 0 {
		return badRequest("the FeatureCollection has no features")
	}
	if err := s.commit(w, r, ops...); err != nil {
		return err
	}
	return sendWritten(w, http.StatusCreated, len(ops))
}

func (s *server) replace(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, new(bytes.Buffer), record.MaxSize)
	if err != nil {
		return err
	}
	op, err := s.replacement(body, r.PathValue("id"))
	if err != nil {
		return err
	}
	op.If = precondition(r)
	if err := s.commit(w, r, op); err != nil {
		return err
	}
	s.sendRecord(w, r, http.StatusOK, op.Record)
	return nil
}

// replacement reads a record that has the given id, or none of its own. Ids repeat between
// archives, so one that was read from another must not take the place of its namesake here.
func (s *server) replacement(body []byte, id string) (store.Op, error) {
	if rest, ok := bytes.CutPrefix(bytes.TrimSpace(body), []byte("{")); ok && !gjson.GetBytes(body, "id").Exists() && bytes.Contains(rest, []byte(":")) {
		body = append(append(appendString([]byte(`{"id":`), id), ','), rest...)
	}
	rec, err := record.Parse(body)
	if err != nil {
		return store.Op{}, badRequest("%v", err)
	}
	if rec.ID != id {
		return store.Op{}, badRequest("the record's id %.200q is not the one in the path", rec.ID)
	}
	if from := gjson.GetBytes(body, "collection").Str; from != s.cfg.Archive && s.isCollection(from) {
		return store.Op{}, badRequest("the record's collection %q is not the archive in the path; leave it out to copy the record here", from)
	}
	return store.Op{Kind: store.Replace, ID: id, Record: rec}, nil
}

func (s *server) delete(w http.ResponseWriter, r *http.Request) error {
	err := s.commit(w, r, store.Op{Kind: store.Delete, ID: r.PathValue("id"), If: precondition(r)})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}
