package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
	"unsafe"

	"tidewater/internal/model/query"
	"tidewater/internal/model/words"
	"tidewater/internal/search/coverage"

	"github.com/tidwall/gjson"
)

// Search is the body of a search. Zero members take the node's defaults, except
// MinCoverage: whoever uses this package reads the coverage.
type Search struct {
	Q           string          `json:"q,omitzero"`
	Stem        Stem            `json:"stem,omitempty"`
	Synonyms    bool            `json:"synonyms,omitzero"`
	Match       query.Match     `json:"match,omitzero"`
	Highlight   bool            `json:"highlight,omitzero"`
	Unplaced    bool            `json:"unplaced,omitzero"`
	BBox        []float64       `json:"bbox,omitempty"`
	Intersects  json.RawMessage `json:"intersects,omitzero"`
	Within      json.RawMessage `json:"within,omitzero"`
	Datetime    string          `json:"datetime,omitzero"`
	Filter      string          `json:"filter,omitzero"` // CQL2 text
	Instruments []string        `json:"instruments,omitempty"`
	Keywords    []string        `json:"keywords,omitempty"`
	Collections []string        `json:"collections,omitempty"`
	Exclude     []string        `json:"exclude_collections,omitempty"`
	IDs         []string        `json:"ids,omitempty"`
	Limit       int             `json:"limit,omitzero"`
	SortBy      string          `json:"sortby,omitzero"`
	Near        []float64       `json:"near,omitempty"`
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

// Text returns the condition that a node makes of Q, without any synonyms.
func (s *Search) Text() (*query.Query, error) {
	return (&query.Reading{Match: s.Match, Stem: words.Languages(s.Stem)}).Parse(s.Q)
}

// Page is the reply to a search.
type Page struct {
	Features []json.RawMessage // parts of JSON, so neither may be changed
	Matched  *int64
	Unplaced *int64
	Coverage coverage.Report
	// Refusal says why, if the coverage's status is coverage.Refused.
	Refusal string
	// OverShare says that the refusal is only because this client sends too much at once.
	OverShare bool
	// Next is the cursor of the next page, or empty on the last.
	Next string
	// JSON is the whole reply.
	JSON []byte
}

// Search returns one page. A refusal for lack of coverage is a page, not an error.
func (c Client) Search(ctx context.Context, s Search) (*Page, error) {
	return c.post(ctx, "/search", s.DeadlineMS, s)
}

func (c Client) post(ctx context.Context, path string, deadlineMS int64, s any) (*Page, error) {
	body, err := json.Marshal(s)
	if err != nil {
		return nil, fmt.Errorf("encoding the search: %w", err)
	}
	_, reply, err := c.do(ctx, readPatience+time.Duration(deadlineMS)*time.Millisecond, http.MethodPost, path, body)
	refusal, refused := errors.AsType[*Error](err)
	overShare := refused && refusal.Status == http.StatusTooManyRequests
	if refused && (refusal.Status == http.StatusServiceUnavailable || overShare) && gjson.GetBytes(refusal.body, "coverage").Exists() {
		reply = refusal.body
	} else if err != nil {
		return nil, err
	}
	page, err := c.readPage(reply)
	if err == nil {
		page.OverShare = overShare
	}
	return page, err
}

// readPage only finds where each record lies. encoding/json would take longer over them than the node did.
func (c Client) readPage(reply []byte) (*Page, error) {
	if !gjson.ValidBytes(reply) {
		return nil, c.decode(reply, new(any)) // which says why
	}
	page := &Page{JSON: reply}
	for key, value := range gjson.Parse(unsafe.String(unsafe.SliceData(reply), len(reply))).ForEach {
		switch key.Str {
		case "features":
			for _, feature := range value.ForEach {
				page.Features = append(page.Features, unsafe.Slice(unsafe.StringData(feature.Raw), len(feature.Raw)))
			}
		case "numberMatched":
			page.Matched = new(value.Int())
		case "numberUnplaced":
			page.Unplaced = new(value.Int())
		case "description":
			page.Refusal = value.Str
		case "links":
			page.Next = value.Get(`#(rel=="next").body.token`).Str
		case "coverage":
			if err := c.decode([]byte(value.Raw), &page.Coverage); err != nil {
				return nil, err
			}
		}
	}
	if page.Coverage.Status == "" {
		return nil, fmt.Errorf("%s did not answer like a Tidewater node: the reply has no coverage", Shown(c.URL))
	}
	return page, nil
}
