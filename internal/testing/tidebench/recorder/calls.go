package recorder

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/history"
)

func (r *recorder) collection(archive int) string { return "/collections/" + r.archives[archive] }

func (r *recorder) write(ctx context.Context, w *history.Write) {
	var body []byte
	for _, record := range w.Records {
		body = append(body, encodeRecord(record, r.mark)...)
	}
	for _, record := range ballast(w) {
		body = append(body, encodeRecord(record, "ballast")...)
	}
	if w.Spoilt {
		body = append(body, `{"type": "Feature", "id": "timeless", "geometry": null, "properties": {}}`...)
	}
	method, path := http.MethodPost, "/bulk"
	switch w.Kind {
	case history.Insert:
		path = "/items"
	case history.Replace:
		method, path = http.MethodPut, "/items/"+w.Records[0].ID
	case history.Delete:
		method, path, body = http.MethodDelete, "/items/"+w.Records[0].ID, nil
	}
	if !w.Final {
		r.either(&w.Call)
	}
	header, _ := r.send(ctx, r.client, &w.Call, method, r.collection(w.Node)+path, body)
	if w.Token = header.Get("Tidewater-Write"); w.Status == http.StatusAccepted {
		queued := *w
		r.clients.Go(func() { r.awaitFate(ctx, &queued) })
	} else {
		r.log.Add(history.Event{Write: w})
	}
	if w.Kind != history.Delete && w.Failure != history.Unsent {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.written = append(r.written, w)
	}
}

// awaitFate asks until a queued write is acknowledged or lost, and then records it.
func (r *recorder) awaitFate(ctx context.Context, w *history.Write) {
	const patience = 3 * time.Minute
	for began := time.Now(); time.Since(began) < patience && clock.Sleep(ctx, 2*time.Second); {
		w.Fate = &history.Call{Node: w.Node}
		if r.send(ctx, r.client, w.Fate, http.MethodGet, r.collection(w.Node)+"/writes/"+w.Token, nil); w.Fate.OK() || w.Fate.Status/100 == 4 {
			break
		}
	}
	r.log.Add(history.Event{Write: w})
}

func (r *recorder) delete(ctx context.Context, archive int, id string) {
	r.write(ctx, &history.Write{Call: history.Call{Node: archive}, Kind: history.Delete, Records: []history.Record{{ID: id}}})
}

func (r *recorder) get(ctx context.Context, node int, anonymous bool, archive int, id string) {
	g := &history.Get{Call: history.Call{Node: node, Anonymous: anonymous}, Archive: archive, ID: id, Transit: history.Time(r.quickest[node].Load())}
	r.either(&g.Call)
	_, reply := r.send(ctx, r.client, &g.Call, http.MethodGet, r.collection(archive)+"/items/"+id, nil)
	if f := (feature{}); g.OK() && json.Unmarshal(reply, &f) == nil {
		g.Item = new(r.item(f))
	}
	r.log.Add(history.Event{Get: g})
}

// search asks for one page, and returns the body of the request for the next. A nil body asks for the first.
func (r *recorder) search(ctx context.Context, s *history.Search, body []byte) (next []byte) {
	if body == nil {
		body = r.encodeSearch(s.Query, s.Options)
	}
	if !s.Final {
		r.either(&s.Call)
	}
	s.Transit = history.Time(r.quickest[s.Node].Load())
	stalls := r.watch(ctx, s)
	_, reply := r.send(ctx, r.client, &s.Call, http.MethodPost, "/search", body)
	s.Stalls = stalls()
	var p page
	if json.Unmarshal(reply, &p) != nil {
		s.Problem, p = excerpt(reply), page{}
	}
	s.Coverage, s.Matched = p.Coverage, p.NumberMatched
	for _, f := range p.Features {
		s.Items = append(s.Items, r.item(f))
	}
	for _, link := range p.Links {
		if link.Rel == "next" {
			s.Next, next = true, link.Body
		}
	}
	r.log.Add(history.Event{Search: s})
	return next
}

// pages follows a search for at most n pages, each from the node that planner names, and returns the last.
func (r *recorder) pages(ctx context.Context, first history.Search, n int, planner func() int) (last *history.Search) {
	var body []byte
	for range n {
		s := first
		if s.Node = planner(); last != nil {
			s.Previous = &last.Items[len(last.Items)-1]
		}
		if body, last = r.search(ctx, &s, body), &s; body == nil || s.Items == nil {
			break
		}
	}
	return last
}
