package api

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/planner"
	"tidewater/internal/transport/ask"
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
func (p params) page(q *query.Query, archives query.Archives, synonyms uint16) (query.Page, error) {
	limit, errLimit := p.integer("limit", defaultLimit, 1)
	count, errCount := p.flag("count")
	order, by, errOrder := p.order(len(archives.Only) == 1)
	page := query.Page{Order: order, By: by, Limit: min(limit, query.MaxLimit), Count: count}
	switch err := cmp.Or(errLimit, errCount, errOrder); {
	case err != nil:
		return page, err
	case order == query.Relevance && !q.HasText():
		return page, badRequest("sortby: relevance needs words in q")
	case p.first(cursorParam) != "":
		return resume(page, q, p.first(cursorParam), synonyms)
	}
	return page, nil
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
