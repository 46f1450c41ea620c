package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
	"tidewater/internal/model/suggest"
	"tidewater/internal/node"
	"tidewater/internal/node/permit"
	"tidewater/internal/search/planner"
)

const canary = "zimmerhoff"

// canaryNode makes everything that a search can ask for of one record. Once it lapses, every permit has ended by the time of a reply.
type canaryNode struct {
	*fakeNode
	lapsed atomic.Bool
}

func (n *canaryNode) Search(ctx context.Context, req planner.Request) planner.Result {
	result := n.fakeNode.Search(ctx, req)
	for _, g := range req.Page.Groupings {
		key := bucket.Key{Text: canary}
		result.Counts.Tables = append(result.Counts.Tables, bucket.TableOf(map[bucket.Key]int64{key: 1}, g.Limit))
	}
	result.Suggestions.Found = suggest.NewFound(req.Typed)
	for _, found := range result.Suggestions.Found {
		found.Add(suggest.Candidate{Word: canary, Records: 1})
	}
	if req.Since != nil {
		result.Changes = new(planner.Changes)
	}
	if n.lapsed.Load() {
		time.Sleep(req.Deadline + permit.LeaveWithin + time.Millisecond)
	}
	return result
}

// Members has a manifest that leaves out some properties, so that a schema asks for them.
func (n *canaryNode) Members() []node.Member {
	members := n.fakeNode.Members()
	members[0].Properties = property.Census{More: true}.Pack()
	return members
}

// probe is a request to a route, and whether its reply has text of the record.
type probe struct {
	path, body string
	tells      bool
}

const (
	ownPath      = "/collections/a0000"
	byTitle      = "/aggregate?aggregations=properties.title_frequency"
	canaryRecord = `{"type":"Feature","id":"r0","geometry":null,"assets":{"thumbnail":{"href":"data:image/jpeg;tidewater=thumbnail;base64,/9j/emltbWVyaG9mZg=="}},` +
		`"properties":{"datetime":"2000-01-01T00:00:00Z","title":"` + canary + `","tidewater:source":"log"}}`
)

// probes has the request of each route and method that is likeliest to get the record's text. A route that is missing gets a plain one.
var probes = map[string]probe{
	"GET /search": {"/search", "", true}, "POST /search": {"/search", "{}", true},
	"GET /changes": {"/changes?cursor=start", "", true}, "POST /changes": {"/changes", `{"cursor":"start"}`, true},
	"GET /aggregate": {byTitle, "", true}, "POST /aggregate": {byTitle, "{}", true},
	"GET /collections/{archive}/aggregate":          {ownPath + byTitle, "", true},
	"POST /collections/{archive}/aggregate":         {ownPath + byTitle, "{}", true},
	"GET /collections/{archive}/schema":             {ownPath + "/schema", "", true},
	"GET /collections/{archive}/items":              {ownPath + "/items", "", true},
	"POST /collections/{archive}/items":             {ownPath + "/items", strings.Replace(canaryRecord, "r0", "r1", 1), true},
	"GET /collections/{archive}/items/{id...}":      {ownPath + "/items/r0", "", true},
	"PUT /collections/{archive}/items/{id...}":      {ownPath + "/items/r0", canaryRecord, true},
	"PATCH /collections/{archive}/items/{id...}":    {ownPath + "/items/r0", "{}", true},
	"GET /collections/{archive}/thumbnails/{id...}": {ownPath + "/thumbnails/r0", "", true},
	"POST /collections/{archive}/list":              {ownPath + "/list", `{"all":true}`, true},
	"GET /suggest":                                  {"/suggest?q=zimmer", "", true},
	"POST /collections/{archive}/bulk":              {ownPath + "/bulk", canaryRecord, false},
	"POST /collections/{archive}/import":            {ownPath + "/import?keep=true", strings.Replace(canaryRecord, canary, "other", 1), false},
	"POST /collections/{archive}/restrict":          {ownPath + "/restrict", `{"source":"log","visibility":"own"}`, false},
	"POST /collections/{archive}/publish":           {ownPath + "/publish", `{"source":"log","ids":["r0"]}`, false},
	"POST /collections/{archive}/delete":            {ownPath + "/delete", `{"records":[{"id":"r0","etag":"stale"}]}`, false},
}

func TestNoRouteSendsARecordsTextWithoutAPermit(t *testing.T) {
	t.Parallel()
	plain, tried := strings.NewReplacer("{archive}", "a0000", "{id...}", "r0", "{$}", "", "{", "", "}", ""), 0
	for pattern, methods := range new(server).routes() {
		for method := range methods {
			p, listed := probes[method+" "+pattern]
			if listed {
				tried++
			} else {
				p.path = plain.Replace(pattern)
			}
			if got := replyWith(t, canaryRecord, method, p, false); strings.Contains(got, canary) != p.tells {
				t.Errorf("%s %s: want the text to be there: %v, and got %.300s", method, pattern, p.tells, got)
			}
			t.Run(method+" "+pattern, func(t *testing.T) {
				t.Parallel()
				if got := replyWith(t, canaryRecord, method, p, true); strings.Contains(got, canary) {
					t.Errorf("with no permit it sends %.300s", got)
				}
			})
		}
	}
	if tried != len(probes) {
		t.Errorf("%d of the probes are for no route", len(probes)-tried)
	}
}

// replyWith returns as much as arrives of the reply of a new node with one record.
func replyWith(t *testing.T, stored, method string, p probe, lapsed bool) string {
	f := start(t)
	f.call(200, bulk, stored)
	n := &canaryNode{fakeNode: f.fakeNode}
	if n.lapsed.Store(lapsed); lapsed {
		n.permits.Watch = func() func() error { return func() error { return errors.New("no lease") } }
	}
	srv := unstarted(t, Handler(f.cfg, n, slog.New(slog.DiscardHandler)), memory.NewBudget(transitBudget))
	srv.Start()
	path := p.path
	if !lapsed && (searching.MatchString(method+" "+path) || strings.Contains(path, "/suggest") || strings.Contains(path, "/thumbnails")) {
		path, params, _ := strings.Cut(path, "?")
		p.path = strings.TrimSuffix(path+"?deadline_ms=8000&"+params, "&")
	}
	req := httptest.NewRequest(method, srv.URL+p.path, strings.NewReader(p.body))
	req.RequestURI = ""
	req.Header.Set("Authorization", "Bearer secret")
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body) // a reply may be cut off
	return string(text)
}

// counting is a node whose one table is larger than a slow client's room.
type counting struct {
	*fakeNode
	keys, newer atomic.Int64 // it has so many buckets of one record, and so many larger ones
}

func (n *counting) Search(ctx context.Context, req planner.Request) planner.Result {
	result, wanted := n.fakeNode.Search(ctx, req), req.Page.Groupings[0]
	wanted.Limit = bucket.MaxBuckets
	counter := bucket.Counter{Grouping: &wanted}
	for i := range n.keys.Load() {
		counter.Add(bucket.Key{Text: fmt.Sprintf("%0250d", i)}, 1)
	}
	for i := range n.newer.Load() {
		counter.Add(bucket.Key{Text: fmt.Sprint("newer", i)}, 2)
	}
	result.Counts.Tables = []bucket.Table{counter.Table()}
	return result
}

func TestSlowCountsAreCutOffOnlyIfABucketHasLostARecord(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ lost, newer int64 }{{0, 0}, {1, 0}, {0, 3}, {1, 3}} {
		f := start(t)
		f.call(200, bulk, feature(0))
		n := &counting{fakeNode: f.fakeNode}
		n.keys.Store(bucket.MaxBuckets)
		f.pause(Handler(f.cfg, n, slog.New(slog.DiscardHandler)))()
		rest := f.slowly("GET "+byTitle+"&deadline_ms=3000", "")
		time.Sleep(slowDeadline + permit.LeaveWithin)
		n.keys.Add(-c.lost)
		n.newer.Add(c.newer)
		if text, err := rest(); (err != nil) != (c.lost > 0) {
			t.Errorf("with %+v came %d bytes, and %v", c, len(text), err)
		}
	}
}

func TestARefusalThatQuotesARecordNeedsAPermitToo(t *testing.T) {
	const stored = "1987-06-05"
	spanned := strings.Replace(canaryRecord, `"datetime":"2000-01-01T00:00:00Z"`, `"datetime":null,"start_datetime":"`+stored+`T00:00:00Z","end_datetime":"1988-01-01T00:00:00Z"`, 1)
	for _, lapsed := range []bool{false, true} {
		got := replyWith(t, spanned, http.MethodPatch, probe{path: ownPath + "/items/r0", body: `{"properties":{"datetime":"2001-01-01T00:00:00Z"}}`}, lapsed)
		if strings.Contains(got, stored) == lapsed {
			t.Errorf("with its permit lapsed %v: %s", lapsed, got)
		}
	}
}
