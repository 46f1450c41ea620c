package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"tidewater/internal/planner"
)

// Search is the body of a search. Zero members take the node's defaults, except
// MinCoverage: whoever uses this package reads the coverage.
type Search struct {
	Q           string          `json:"q,omitzero"`
	BBox        []float64       `json:"bbox,omitempty"`
	Intersects  json.RawMessage `json:"intersects,omitzero"`
	Within      json.RawMessage `json:"within,omitzero"`
	Datetime    string          `json:"datetime,omitzero"`
	Instruments []string        `json:"instruments,omitempty"`
	Keywords    []string        `json:"keywords,omitempty"`
	Collections []string        `json:"collections,omitempty"`
	IDs         []string        `json:"ids,omitempty"`
	Limit       int             `json:"limit,omitzero"`
	SortBy      string          `json:"sortby,omitzero"`
	Count       bool            `json:"count,omitzero"`
	DeadlineMS  int64           `json:"deadline_ms,omitzero"`
	MaxFanout   *int            `json:"max_fanout,omitzero"`
	MinCoverage float64         `json:"min_coverage"`
	After       []string        `json:"after,omitempty"`
	Explain     bool            `json:"explain,omitzero"`
	Why         []string        `json:"why,omitempty"`
	// Cursor is the Next of the page before.
	Cursor string `json:"token,omitzero"`
}

// Page is the reply to a search.
type Page struct {
	Features []json.RawMessage `json:"features"`
	Matched  *int64            `json:"numberMatched"`
	Coverage planner.Coverage  `json:"coverage"`
	// Refusal says why, if the coverage's status is planner.Refused.
	Refusal string `json:"description"`
	// Next is the cursor of the next page, or empty on the last.
	Next string `json:"-"`
	// JSON is the whole reply.
	JSON []byte `json:"-"`
}

// Search returns one page. A refusal for lack of coverage is a page, not an error.
func (c Client) Search(ctx context.Context, s Search) (*Page, error) {
	body, err := json.Marshal(s)
	if err != nil {
		return nil, fmt.Errorf("encoding the search: %w", err)
	}
	_, reply, err := c.do(ctx, http.MethodPost, "/search", body)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		reply = refusal.body
	} else if err != nil {
		return nil, err
	}
	var page struct {
		Page
		Links []struct {
			Rel  string
			Body struct{ Token string }
		}
	}
	if err := c.decode(reply, &page); err != nil {
		return nil, err
	}
	if page.Coverage.Status == "" {
		return nil, fmt.Errorf("%s did not answer like a Tidewater node: the reply has no coverage", c.URL)
	}
	for _, link := range page.Links {
		if link.Rel == "next" {
			page.Next = link.Body.Token
		}
	}
	page.JSON = reply
	return &page.Page, nil
}
