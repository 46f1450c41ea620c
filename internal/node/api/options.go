package api

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
	"tidewater/internal/search/planner"
)

const defaultLimit = 10

// options reads how a search is to be run, whatever it looks for.
func (p params) options() (req planner.Request, err error) {
	deadline, errDeadline := p.integer("deadline_ms", int(ask.DefaultDeadline.Milliseconds()), 1)
	fanout, errFanout := p.integer("max_fanout", -1, 0)
	explain, errExplain := p.flag("explain")
	if err := cmp.Or(errDeadline, errFanout, errExplain); err != nil {
		return req, err
	}
	req = planner.Request{
		Deadline: time.Duration(deadline) * time.Millisecond, MaxFanout: fanout, MinCoverage: 1,
		Explain: explain || p["why"] != nil, Why: p["why"],
	}
	if req.Deadline > ask.MaxDeadline {
		return req, badRequest("deadline_ms must be at most %d", ask.MaxDeadline.Milliseconds())
	}
	if text := p.first("min_coverage"); text != "" {
		req.MinCoverage, err = strconv.ParseFloat(text, 64)
		if inRange := req.MinCoverage >= 0 && req.MinCoverage <= 1; err != nil || !inRange {
			return req, badRequest("min_coverage must be a number from 0 to 1")
		}
	}
	if len(p["after"]) > query.MaxList {
		return req, badRequest("after: more than %d entries", query.MaxList)
	}
	for _, text := range p["after"] {
		token, err := planner.ParseToken(text)
		if err != nil {
			return req, badRequest("after: %v", err)
		}
		req.After = append(req.After, token)
	}
	return req, nil
}

// page reads which of the matches of q are wanted.
func (p params) page(q *query.Query, archives query.Archives) (query.Page, error) {
	limit, errLimit := p.integer("limit", defaultLimit, 1)
	count, errCount := p.flag("count")
	order, errOrder := parseOrder(p["sortby"], len(archives.Only) == 1)
	page := query.Page{Order: order, Limit: min(limit, query.MaxLimit), Count: count}
	switch err := cmp.Or(errLimit, errCount, errOrder); {
	case err != nil:
		return page, err
	case order == query.Relevance && !q.HasText():
		return page, badRequest("sortby: relevance needs words in q")
	case p.first(cursorParam) != "":
		return resume(page, q, p.first(cursorParam))
	}
	return page, nil
}

var orders = map[string]query.Order{
	"-datetime": query.Newest, "newest": query.Newest,
	"+datetime": query.Oldest, "datetime": query.Oldest, "oldest": query.Oldest,
	"-relevance": query.Relevance, "relevance": query.Relevance,
}

// parseOrder takes further keys only if they say how ties are broken anyway.
func parseOrder(keys []string, oneArchive bool) (query.Order, error) {
	if len(keys) == 0 {
		return query.Newest, nil
	}
	// A + that was not escaped in a URL arrives as a space.
	order, known := orders[strings.Replace(strings.TrimSpace(keys[0]), "properties.", "", 1)]
	ties := strings.NewReplacer("+", "", " ", "").Replace(strings.Join(keys[1:], ","))
	if known && (ties == "" || ties == "collection" || ties == "collection,id" || ties == "id" && oneArchive) {
		return order, nil
	}
	return 0, badRequest("sortby: %.80q is not supported; give -datetime (newest first), +datetime (oldest first) or -relevance (best first), "+
		"and then at most +collection,+id", strings.Join(keys, ","))
}

// integer reads a whole number. One too large to matter counts as math.MaxInt32.
func (p params) integer(name string, absent, least int) (int, error) {
	text := p.first(name)
	if text == "" {
		return absent, nil
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || v != math.Trunc(v) || math.IsInf(v, 0) || v < float64(least) {
		return 0, badRequest("%s must be a whole number of at least %d", name, least)
	}
	return int(min(v, math.MaxInt32)), nil
}

func (p params) flag(name string) (bool, error) {
	v, err := strconv.ParseBool(cmp.Or(p.first(name), "false"))
	if err != nil {
		return false, badRequest("%s must be true or false", name)
	}
	return v, nil
}
