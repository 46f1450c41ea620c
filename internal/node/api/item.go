package api

import (
	"context"
	"errors"
	"net/http"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

func (s *server) item(w *port.Timed, r *http.Request) error {
	if s.isGDAL(r) || mayBeGDAL(r) && namesQGIS(r) {
		return errGDALByID
	}
	return s.sendOne(w, r, geoJSONType, func(hit planner.Hit) ([]byte, error) {
		w.Header().Set("ETag", record.ETag(hit.Body))
		w.Header().Add("Vary", "Prefer")
		if record.HoldsPicture(hit.Body) && !keepsPictures(s.node.Members(), hit.Archive) {
			return record.AppendItem(nil, hit.Body, hit.Archive, hit.ID, baseURL(r)), nil
		}
		return itemFor(r, hit.Body, hit.Archive, hit.ID), nil
	})
}

// sendOne replies with what render makes of the record that a request's path names.
func (s *server) sendOne(w *port.Timed, r *http.Request, contentType string, render func(planner.Hit) ([]byte, error)) error {
	received := port.ReceiptOf(r)
	p, err := urlParams(r.URL)
	if err != nil {
		return err
	}
	req, err := p.options()
	if err != nil {
		return err
	}
	w.Due(received, req.Deadline, s.standby(r, jsonType, refuseAsLate))
	held := permit.NewLease(r, s.node, s.transit, s.log)
	defer held.Close()
	req.Memory, req.HasToken = s.transit.Open(), signedIn(r)
	defer req.Memory.Release()
	hit, err := s.find(req, r.PathValue("archive"), r.PathValue("id"), func(req planner.Request) planner.Result {
		return s.inTurn(r, received, &req, func() planner.Result {
			held.Start(received, &req)
			return held.Search(context.WithoutCancel(r.Context()), req)
		})
	})
	if errors.Is(err, errUnlisted) {
		err = s.unlisted(r, r.PathValue("archive"))
	}
	if err != nil {
		return err
	}
	body, err := render(hit)
	if err != nil {
		return err
	}
	held.Cover([]planner.Hit{hit})
	// It is not compressed, since the ETag is that of these bytes.
	sendSlowly(w, req.Memory, func() { port.SendRecords(w, r, held, func() { send(w, http.StatusOK, contentType, body) }) })
	return nil
}

var errUnlisted = errors.New("the roster has no such archive")

// find reads one record from its owner. A manifest may lag a write, so it is no
// proof of absence: a token for no write at all makes the planner ask anyway.
func (s *server) find(req planner.Request, archive, id string, search func(planner.Request) planner.Result) (planner.Hit, error) {
	req.Query = query.AnyID(id)
	req.Page, req.MinCoverage = query.Page{Limit: 1}, 1
	asked, known := s.node.Chain().Current(), s.isCollection(archive)
	if archive == everyArchive {
		req.Page.Limit = 2 // an id is unique only within its archive
		req.After = append(req.After, askingEvery(asked)...)
	} else if req.Archives.Only = []string{archive}; known {
		req.After = append(req.After, planner.Token{Archive: archive})
	}
	switch result := search(req); {
	case result.Refusal == overShare:
		return planner.Hit{}, problemf(http.StatusTooManyRequests, overShare)
	case len(result.Hits) > 1:
		return planner.Hit{}, problemf(http.StatusConflict, "%s and %s each have a record %.200q; name the archive, or search with ids",
			result.Hits[0].Archive, result.Hits[1].Archive, id)
	case len(result.Hits) > 0:
		return result.Hits[0], nil
	case archive == everyArchive && s.coversNewcomers(&result) && s.node.Chain().Current() == asked,
		archive != everyArchive && known && result.Coverage.Status == coverage.Complete:
		return planner.Hit{}, noRecord(archive, id)
	case !known && result.Coverage.Status == coverage.Complete:
		return planner.Hit{}, errUnlisted
	case len(result.Coverage.Missing) > 0:
		m := result.Coverage.Missing[0]
		return planner.Hit{}, problemf(http.StatusServiceUnavailable, "%s did not answer (%s); try again", m.Archive, m.Reason)
	default:
		return planner.Hit{}, cannotSay(&result)
	}
}

func noRecord(archive, id string) error {
	return problemf(http.StatusNotFound, "%.80s has no record %.200q", archive, id)
}
