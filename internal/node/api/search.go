package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/snippet"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/node"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// maxSearchSize has room for two geometries of the most vertices.
const maxSearchSize = 16 << 20

// search is one request for a page of records.
type search struct {
	planner.Request
	http        *http.Request
	body        gjson.Result        // of a POST
	fields      *fieldRules         // nil for whole records
	marker      *snippet.Marker     // nil unless snippets are wanted
	aggregation *aggregation        // nil unless counts are wanted in place of records
	expanded    map[string][]string // nil unless synonyms are wanted
	received    arrival.Receipt
	forGDAL     bool
	unplaced    *int64 // nil unless the matches with no footprint are to be counted
	thumbnails  bool   // are wanted in place of their addresses
	node        Node
	members     []node.Member // of that, once they are needed
	cursor      string        // of a request for changes, as it was given
	alliance    roster.Digest // whose cursors those are
	ends        []int         // of the hits in the part of the page that was made last
	lease       *permit.Lease // of the records found
}

func (s *server) search(w *port.Timed, r *http.Request) error {
	held := permit.NewLease(r, s.node, s.transit, s.log)
	defer held.Close()
	return s.serveSearch(w, r, s.node.Chain(), func(asked *search) (*planner.Result, error) {
		asked.lease, asked.node = held, s.node
		result := s.inTurn(r, asked.received, &asked.Request, func() planner.Result {
			held.Start(asked.received, &asked.Request)
			wanted, done := port.WhileWanted(r, asked.Deadline)
			defer done()
			if asked.unplaced == nil {
				return held.Search(wanted, asked.Request)
			}
			return s.searchWithUnplaced(wanted, asked)
		})
		if archive := r.PathValue("archive"); archive != "" && result.Coverage.Status == coverage.Complete && !s.isCollection(archive) {
			return nil, s.unknown(r, &result, archive)
		}
		return &result, s.checkSortable(asked, result.Hits)
	})
}

// serveSearch reads a search if there is room for it, and replies with what run makes of it.
func (s *server) serveSearch(w *port.Timed, r *http.Request, chain *roster.Chain, run func(*search) (*planner.Result, error)) error {
	r = r.WithContext(context.WithoutCancel(r.Context())) // a client that closes its sending half still listens
	account, buffer := s.transit.Open(), memory.TakeBuffer()
	defer account.Release()
	switch err := receive(w, r, account, buffer, maxSearchSize); {
	case errors.Is(err, errNoRoom):
		account.Release()
		refusal := &planner.Result{
			Coverage: coverage.NoneAsked(chain.Current().Archives(), archivesOfUnread(r, buffer.Bytes()), coverage.OverBudget, true), // explain may be in the body, which is not parsed
			Refusal:  err.Error() + "; try again shortly, or ask another node",
		}
		s.logRefusal(r, refusal)
		w.Header().Set("Connection", "close")
		status, page := (&search{http: r}).withoutRecords(refusal)
		sendEarly(w, r, status, contentType(r), page)
		return nil
	case err != nil:
		return err
	}
	defer memory.ReturnBuffer(buffer)
	received, body := port.ReceiptOf(r), bytes.TrimPrefix(buffer.Bytes(), []byte(byteOrderMark))
	start := bytes.Clone(body[:min(len(body), port.IntakeStep)]) // the buffer is used again
	w.Due(received, deadlineOfUnread(r, body), s.standby(r, contentType(r), func() (int, []byte) {
		return (&search{http: r}).withoutRecords(timedOut(chain.Current().Archives(), archivesOfUnread(r, start), 0, false))
	}))
	asked, err := parseSearch(r, chain, s.thesaurus, body)
	if err != nil {
		return err
	}
	asked.Memory, asked.received, asked.forGDAL, asked.HasToken = account, received, s.isGDAL(r), signedIn(r)
	if asked.Since != nil && !asked.HasToken && r.Header.Get("Authorization") != "" { // its cursor would pass hidden records for good
		return askForToken(w)
	}
	if asked.Since != nil {
		if err := asked.bindReader(s.cfg.Archive); err != nil {
			return err
		}
	}
	asked.Asked = new(atomic.Int32)
	w.Due(received, asked.Deadline, s.standby(r, contentType(r), func() (int, []byte) {
		unanswered := &search{http: r, Request: planner.Request{Since: asked.Since}, cursor: asked.cursor, expanded: asked.expanded}
		return unanswered.withoutRecords(timedOut(chain.Current().Archives(), asked.Archives, int(asked.Asked.Load()), asked.Explain))
	}))
	result, err := run(asked)
	if err != nil {
		return err
	}
	if c := result.Changes; c != nil && c.Dropped {
		return badRequest("%s may have passed records of a member whose admission new stewards have dropped. Discard the copy and any state file, and begin again", changesParam)
	} else if c != nil && c.Forgotten != nil {
		return asked.replyForgotten(w, c)
	}
	found := result
	w.Hold(s.standby(r, contentType(r), func() (int, []byte) { return asked.withoutRecords(found) }))
	if asked.Aggregate {
		asked.replyWithCounts(w, result)
	} else {
		result = asked.reply(w, result, buffer)
	}
	if result.Coverage.Status == coverage.Refused {
		s.logRefusal(r, result)
	}
	return nil
}

// archivesOfUnread returns the archives of a search that there is no room to parse, as far as its address and the start of its body tell.
func archivesOfUnread(r *http.Request, body []byte) (archives query.Archives) {
	start := string(body[:min(len(body), port.IntakeStep)])
	p, err := urlParams(r.URL)
	for _, name := range []string{"collections", "exclude_collections"} {
		if list := gjson.Get(start, name).Raw; err == nil && gjson.Valid(list) {
			err = p.addBody(gjson.Parse(`{"` + name + `":` + list + "}"))
		}
	}
	if err == nil && p.addPath(r) == nil {
		archives, _ = p.archives() // what a bad request covers does not matter
	}
	return archives
}

// addPath narrows a search to the archive that its path names, if any.
func (p params) addPath(r *http.Request) error {
	if archive := r.PathValue("archive"); archive != "" && archive != everyArchive {
		if named := archiveNames(p["collections"]); len(named) > 0 && !slices.Contains(named, archive) && !slices.Contains(named, everyArchive) {
			return badRequest("collections leaves out %.80q, which the path names", archive)
		}
		p["collections"] = []string{archive}
	}
	return nil
}

func parseSearch(r *http.Request, chain *roster.Chain, t *thesaurus.Thesaurus, body []byte) (*search, error) {
	s := &search{http: r}
	p, err := urlParams(r.URL)
	if err == nil && len(body) > 0 {
		if s.body, err = parseObject(body); err == nil {
			err = p.addBody(s.body)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := p.addPath(r); err != nil {
		return nil, err
	}
	if s.Request, err = p.options(); err != nil {
		return nil, err
	}
	if s.Query, s.expanded, err = p.query(t); err != nil {
		return nil, err
	}
	if s.Archives, err = p.archives(); err != nil {
		return nil, err
	}
	if err := s.parseSince(p, chain); err != nil {
		return nil, err
	}
	if err := s.parseUnplaced(p); err != nil {
		return nil, err
	}
	if s.Aggregate = isAggregation(r); s.Aggregate {
		s.aggregation, s.Page, err = p.aggregation()
		return s, err
	}
	for name := range p {
		if _, ok := aggregationForms[name]; ok {
			return nil, badRequest("%s belongs to /aggregate, and not to a search", name)
		}
	}
	if p.first("match") == string(query.AnyWord) && p["sortby"] == nil && s.Since == nil && s.Query.HasText() {
		p["sortby"] = []string{"-relevance"}
	}
	if s.Page, err = p.page(s.Query, s.Archives, s.synonymsHash()); err != nil {
		return nil, err
	}
	s.thumbnails = prefers(r, schema.InlineThumbnails) || mayBeOldCopier(r, s.body)
	s.Page.Brief = !s.thumbnails && s.Since == nil // changes always come whole
	if highlight, err := p.flag("highlight"); err != nil {
		return nil, err
	} else if highlight {
		s.marker = snippet.NewMarker(s.Query.Wanted(), s.Page.Limit)
	}
	s.fields, err = parseFields(p["fields"])
	return s, err
}
