package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/planner"
	"tidewater/internal/record"
	"tidewater/internal/roster"
)

// search is one request for a page of records.
type search struct {
	planner.Request
	http    *http.Request
	body    gjson.Result // of a POST
	fields  *fieldTree   // nil for whole records
	expires time.Time    // of the records found
}

func (s *server) search(w http.ResponseWriter, r *http.Request) error {
	arrived := arrival(r)
	return s.serveSearch(w, r, s.node.Chain(), func(asked *search) (*planner.Result, error) {
		asked.expires = countFrom(arrived, &asked.Request)
		result := s.node.Search(r.Context(), asked.Request)
		if archive := r.PathValue("archive"); archive != "" && s.provesUnknown(&result, archive) {
			return nil, noCollection(archive)
		}
		return &result, nil
	})
}

// serveSearch reads a search if there is room for it, and replies with what run makes of it.
func (s *server) serveSearch(w http.ResponseWriter, r *http.Request, chain *roster.Chain, run func(*search) (*planner.Result, error)) error {
	r = r.WithContext(context.WithoutCancel(r.Context())) // a client that closes its sending half still listens
	leave, err := s.searches.enter(r)
	if errors.Is(err, errNoRoom) {
		refusal := nobodyAsked(chain.Current(), planner.OverBudget, err.Error()+"; try again shortly, or ask another node")
		listEligible(&refusal.Coverage) // explain may be in the body, which is not read
		sendEarly(w, r, http.StatusServiceUnavailable, geoJSONType, (&search{http: r}).appendPage(nil, refusal))
		return nil
	}
	if err != nil {
		return err
	}
	defer leave()
	buffer := takeBuffer()
	defer returnBuffer(buffer)
	asked, err := parseSearch(w, r, buffer)
	if err != nil {
		return err
	}
	result, err := run(asked)
	if err == nil {
		asked.reply(w, result, buffer)
	}
	return err
}

func parseSearch(w http.ResponseWriter, r *http.Request, buffer *bytes.Buffer) (*search, error) {
	s := &search{http: r}
	p, err := urlParams(r.URL)
	if err != nil {
		return nil, err
	}
	if r.Method == http.MethodPost {
		body, err := readBody(w, r, buffer, maxSearchSize)
		if err == nil && len(body) > 0 {
			s.body, err = parseObject(body)
		}
		if err == nil {
			err = p.addBody(s.body)
		}
		if err != nil {
			return nil, err
		}
	}
	if archive := r.PathValue("archive"); archive != "" && archive != everyArchive {
		if named := p["collections"]; named != nil && !slices.Contains(named, archive) && !slices.Contains(named, everyArchive) {
			return nil, badRequest("collections leaves out %.80q, which the path names", archive)
		}
		p["collections"] = []string{archive}
	}
	if s.Request, err = p.options(); err != nil {
		return nil, err
	}
	if s.Query, err = p.query(); err != nil {
		return nil, err
	}
	if s.Archives, err = p.archives(); err != nil {
		return nil, err
	}
	if s.Page, err = p.page(s.Query, s.Archives); err != nil {
		return nil, err
	}
	s.fields, err = parseFields(p["fields"])
	return s, err
}

// itemOverhead is about what record.AppendItem adds to a body.
const itemOverhead = 640

func (s *search) reply(w http.ResponseWriter, result *planner.Result, buffer *bytes.Buffer) {
	size := len(result.Coverage.Missing)*missingSize + len(s.body.Raw) + 2*len(s.http.URL.RawQuery) + 2*itemOverhead
	for _, hit := range result.Hits {
		size += len(hit.Body) + itemOverhead
	}
	buffer.Reset()
	buffer.Grow(size)
	switch page := s.appendPage(buffer.AvailableBuffer(), result); {
	case len(result.Hits) > 0 && time.Now().After(s.expires): // a refusal tells more than hanging up would
		s.reply(w, result.Withheld(), buffer)
	case len(result.Hits) > 0:
		sendRecords(w, s.http, s.expires, page)
	case result.Coverage.Status == planner.Refused:
		send(w, http.StatusServiceUnavailable, geoJSONType, page)
	default:
		send(w, http.StatusOK, geoJSONType, page)
	}
}

// appendPage splices the stored bodies into a page. Only fields makes it parse them.
func (s *search) appendPage(b []byte, result *planner.Result) []byte {
	base := baseURL(s.http)
	b = append(b, `{"type":"FeatureCollection",`...)
	switch {
	case result.Coverage.Status == planner.Refused:
		b = append(appendString(append(b, `"code":"Refused","description":`...), result.Refusal), ',')
	case s.Page.Count:
		b = append(strconv.AppendInt(append(b, `"numberMatched":`...), result.Count, 10), ',')
	}
	b = strconv.AppendInt(append(b, `"numberReturned":`...), int64(len(result.Hits)), 10)
	b = appendCoverage(append(b, `,"coverage":`...), &result.Coverage)
	b = append(b, `,"features":[`...)
	for i, hit := range result.Hits {
		if i > 0 {
			b = append(b, ',')
		}
		b = s.appendHit(b, hit, base)
	}
	b = s.appendLinks(append(b, `],"links":[`...), result, base)
	return append(b, "]}"...)
}

func (s *search) appendHit(b []byte, hit planner.Hit, base string) []byte {
	start := len(b)
	b = record.AppendItem(b, hit.Body, hit.Archive, hit.ID, base)
	if s.fields != nil {
		b = s.fields.appendObject(b[:start], gjson.ParseBytes(b[start:]), s.fields.keep)
	}
	return b
}

func (s *search) appendLinks(b []byte, result *planner.Result, base string) []byte {
	r := s.http
	b = append(append(append(b, `{"rel":"root","type":"`+jsonType+`","href":"`...), base...), `/"}`...)
	if r.Method != http.MethodPost {
		b = append(appendString(append(b, `,{"rel":"self","type":"`+geoJSONType+`","href":`...), base+r.URL.RequestURI()), '}')
	}
	if archive := r.PathValue("archive"); archive != "" {
		b = append(appendString(append(b, `,{"rel":"collection","type":"`+jsonType+`","href":`...), collectionURL(base, archive)), '}')
	}
	if !result.More || len(result.Hits) == 0 {
		return b
	}
	cursor := encodeCursor(s.Page.Order, result.Weights, result.Hits[len(result.Hits)-1].Position)
	b = append(b, `,{"rel":"next","type":"`+geoJSONType+`","href":`...)
	if r.Method != http.MethodPost {
		return append(appendString(b, withCursor(r, cursor)), `,"method":"GET"}`...)
	}
	// The body is given whole, since not every client can merge one.
	b = append(appendString(b, withCursor(r, "")), `,"method":"POST","body":{`...)
	for key, value := range s.body.ForEach {
		if key.Str != cursorParam {
			b = append(append(appendKey(b, key), value.Raw...), ',')
		}
	}
	return append(append(append(b, `"`+cursorParam+`":"`...), cursor...), `"}}`...)
}

// withCursor is the URL of r with another cursor, or with none.
func withCursor(r *http.Request, cursor string) string {
	values := r.URL.Query()
	for name := range values { // clients add their standing parameters to every link again
		values[name] = distinct(values[name])
	}
	if values.Del(cursorParam); cursor != "" {
		values.Set(cursorParam, cursor)
	}
	if len(values) == 0 {
		return baseURL(r) + r.URL.EscapedPath()
	}
	return baseURL(r) + r.URL.EscapedPath() + "?" + values.Encode()
}

func appendString(b []byte, s string) []byte { return gjson.AppendJSONString(b, s) }
