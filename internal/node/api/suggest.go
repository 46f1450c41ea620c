package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/suggest"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	keys "tidewater/internal/summary/entry"
)

const (
	// A sample of archives is asked first, about as many as a search asks. Each later round asks fewer.
	sampled, routed = 32, 8
	// maxTyped is the most bytes of q.
	maxTyped = 1 << 10
)

func (s *server) suggest(w *port.Timed, r *http.Request) error {
	received := port.ReceiptOf(r)
	p, err := urlParams(r.URL)
	if err != nil {
		return err
	}
	for name := range p {
		if !slices.Contains([]string{"q", "collections", "exclude_collections", "deadline_ms", "f"}, name) {
			return badRequest("%s belongs to a search, and not to /suggest", name)
		}
	}
	if len(p.first("q")) > maxTyped {
		return badRequest("q: longer than %d bytes", maxTyped)
	}
	req, err := p.options()
	if err == nil {
		req.Archives, err = p.archives()
	}
	if err != nil {
		return err
	}
	w.Due(received, req.Deadline, s.standby(r, jsonType, refuseAsLate))
	text := suggest.ReadText(p.first("q"))
	req.Typed, req.Memory, req.HasToken = text.Typed, s.transit.Open(), signedIn(r)
	defer req.Memory.Release()
	held := permit.NewLease(r, s.node, s.transit, s.log)
	defer held.Close()
	var result planner.Result
	if len(req.Typed) > 0 {
		result = s.inTurn(r, received, &req, func() planner.Result {
			held.Start(received, &req)
			return s.gatherWords(context.WithoutCancel(r.Context()), held, req)
		})
	}
	if result.Refusal != "" {
		return problemf(refusalStatus(&result), "%s", result.Refusal)
	}
	got := result.Suggestions
	reply := schema.Suggestions{Suggestions: []schema.Suggestion{}, Asked: len(got.Asked), Missing: map[string]string{}}
	for _, m := range got.Missing {
		reply.Missing[m.Archive] = string(m.Reason)
	}
	for _, suggestion := range text.Suggestions(got.Found) {
		reply.Suggestions = append(reply.Suggestions, schema.Suggestion{Text: suggestion})
	}
	if len(reply.Suggestions) == 0 {
		return sendJSON(w, http.StatusOK, reply)
	}
	sendHeld(w, r, held, refuseAsLate, func() { err = sendJSON(w, http.StatusOK, reply) })
	return err
}

// gatherWords asks a sample of the archives. If none has a convincing word, a rare one may have been meant.
// The word filters then choose further archives, round by round, until one has.
func (s *server) gatherWords(ctx context.Context, held *permit.Lease, req planner.Request) planner.Result {
	all, ends := planner.Suggestions{Found: suggest.NewFound(req.Typed)}, time.Now().Add(req.Deadline)
	req.Page, req.MinCoverage = query.Page{Count: true}, 0
	round := func(q *query.Query, most int) planner.Result {
		req.Query, req.MaxFanout, req.Deadline = q, most, max(time.Until(ends), 0)
		result := held.Search(ctx, req)
		got := result.Suggestions
		all.Found.Add(got.Found)
		all.Asked, all.Missing = append(all.Asked, got.Asked...), append(all.Missing, got.Missing...)
		req.Archives.Except = distinct(slices.Concat(req.Archives.Except, got.Asked))
		return result
	}
	req.After = []planner.Token{{Archive: s.cfg.Archive}} // so that it is in the sample
	first := round(query.All(), sampled)
	if req.After = nil; first.Coverage.Status == coverage.Refused {
		return first
	}
	for i, typed := range slices.Backward(req.Typed) {
		for _, q := range routesFor(typed.Word) {
			if slices.ContainsFunc(all.Found[i].Ranked(), suggest.Candidate.IsConvincing) || len(all.Asked) >= min(first.Coverage.Eligible, 2*sampled) || time.Now().After(ends) {
				break
			}
			round(q, routed)
		}
	}
	return planner.Result{Suggestions: all}
}

// routesFor returns searches that an archive with the word that was meant may match. Those for the same start, of ever fewer
// letters, take one key each. That for the commonest slips within the start takes many, and so comes last.
func routesFor(word string) (routes []*query.Query) {
	const longest = 8 // that the filters tell apart
	start := func(word string, size int) string { return strings.ToValidUTF8(word[:min(len(word), size)], "") }
	starts := func(words ...string) {
		var each []*query.Query
		for _, w := range distinct(words) {
			if len(w) >= keys.MinPrefix {
				each = append(each, &query.Query{Op: query.Prefix, Words: []string{w}})
			}
		}
		if each != nil {
			routes = append(routes, query.Any(each...))
		}
	}
	for size := min(len(word), longest); size >= keys.MinPrefix; size-- {
		starts(start(word, size))
	}
	var mended []string
	for _, w := range suggest.Mendings(word) {
		if w = start(w, longest-2); !strings.HasPrefix(word, w) {
			mended = append(mended, w)
		}
	}
	starts(mended...)
	return routes
}
