package api

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/port"
	"tidewater/internal/storage/store"
)

// writeAndEcho writes one record, and replies with it. The record is read from op once it has been written.
func (s *server) writeAndEcho(w http.ResponseWriter, r *http.Request, status int, b batch, op *store.Op) error {
	b.echo = s.node.Permits().Open(r)
	defer b.echo.Close()
	err := s.writeInTurn(w, r, b)
	if p, refused := errors.AsType[*problem](err); refused && p.status == http.StatusBadRequest { // it may quote the stored record
		port.SendRecords(w, r, b.echo, func() { s.fail(w, r, err) })
		return nil
	} else if err != nil {
		return err
	}
	if queuedBy(r.Context()) != nil { // another copy of the node may have deleted the record
		return sendWritten(w, r, status, 1)
	}
	rec := op.Record
	if w.Header().Set("ETag", record.ETag(rec.JSON)); status == http.StatusCreated {
		w.Header().Set("Location", collectionURL(baseURL(r), s.cfg.Archive)+"/items/"+record.EscapeID(rec.ID))
	}
	body, account := itemFor(r, rec.JSON, s.cfg.Archive, rec.ID), s.transit.Open()
	defer account.Release()
	if !account.Take(len(body) + len(rec.JSON)) { // it is too late to refuse
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(memory.Patience))
	}
	sendSlowly(w, account, func() { port.SendRecords(w, r, b.echo, func() { send(w, status, geoJSONType, body) }) })
	return nil
}

// putAndEcho is writeAndEcho for an op that reads nothing.
func (s *server) putAndEcho(w http.ResponseWriter, r *http.Request, status int, op store.Op) error {
	ops := []store.Op{op}
	return s.writeAndEcho(w, r, status, s.wholeRecords(ops), &ops[0])
}

func sendWritten(w http.ResponseWriter, r *http.Request, status, records int) error {
	if why := queuedBy(r.Context()); why != nil {
		return sendJSON(w, http.StatusAccepted, schema.Fate{Queued: records, Description: why.Error()})
	}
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
	rec, err := parseRecord(body)
	if err != nil {
		return badRequest("%v", err)
	}
	return s.putAndEcho(w, r, http.StatusCreated, store.Op{Kind: store.Insert, ID: rec.ID, Record: rec})
}

func (s *server) createAll(w http.ResponseWriter, r *http.Request, body []byte) error {
	collection, err := parseObject(body)
	if err == nil {
		err = checkSingle(collection, strings.Clone)
	}
	if err != nil {
		return err
	}
	for name, value := range collection.ForEach {
		if record.WishIn(name.Str, value.Raw) != "" {
			return badRequest("%.80q hides nothing on a FeatureCollection: put it in each feature's properties; nothing was written", name.Str)
		}
	}
	features := collection.Get("features")
	if !features.IsArray() {
		return badRequest(`a FeatureCollection needs a "features" list`)
	}
	var ops []store.Op
	for _, feature := range features.ForEach {
		rec, err := parseRecord([]byte(feature.Raw))
		if err != nil {
			return badRequest("feature %d: %v; nothing was written", len(ops)+1, err)
		}
		ops = append(ops, store.Op{Kind: store.Insert, ID: rec.ID, Record: rec})
	}
	if len(ops) == 0 {
		return badRequest("the FeatureCollection has no features")
	}
	if err := s.writeInTurn(w, r, s.wholeRecords(ops)); err != nil {
		return err
	}
	return sendWritten(w, r, http.StatusCreated, len(ops))
}

func (s *server) replace(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, new(bytes.Buffer), record.MaxWritten)
	if err != nil {
		return err
	}
	op, err := s.replacement(body, r.PathValue("id"), parseRecord)
	if err != nil {
		return err
	}
	op.If = precondition(r)
	return s.putAndEcho(w, r, http.StatusOK, op)
}

// replacement reads a record that has the given id, or none of its own. Ids repeat between
// archives, so one that was read from another must not take the place of its namesake here.
func (s *server) replacement(body []byte, id string, parse func([]byte) (*record.Record, error)) (store.Op, error) {
	if rest, ok := bytes.CutPrefix(bytes.TrimSpace(body), []byte("{")); ok && !gjson.GetBytes(body, "id").Exists() && bytes.Contains(rest, []byte(":")) {
		body = append(append(appendString([]byte(`{"id":`), id), ','), rest...)
	}
	rec, err := parse(body)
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
	op := store.Op{Kind: store.Delete, ID: r.PathValue("id"), If: precondition(r)}
	if err := s.noteDeleters(r, naming([]string{op.ID})); err != nil {
		return err
	}
	switch err := s.commit(w, r, op); {
	case err != nil:
		return err
	case queuedBy(r.Context()) != nil:
		return sendWritten(w, r, http.StatusAccepted, 1)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
