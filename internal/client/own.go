package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
)

// Import writes one Feature a line, each of which names its source. With replace, there are
// no conflicts. With dryRun, nothing is written. After an Error with status 503, the same call may be made again.
func (c Client) Import(ctx context.Context, archive string, lines []byte, access sources.Access, intent sources.Intent) (result sources.Imported, err error) {
	options := url.Values{"replace": {strconv.FormatBool(intent.Replace)}, "dry_run": {strconv.FormatBool(intent.DryRun)}}
	for name, set := range map[string]bool{"keep": intent.Keep, "keep_all": intent.Keep && intent.KeepAll, "restores": intent.Restores, "unguarded": intent.Unguarded} {
		if set {
			options.Set(name, "true")
		}
	}
	if intent.KnowsGuards {
		options.Set("unguarded", strconv.FormatBool(intent.Unguarded))
	}
	for name, value := range map[string]string{"visibility": access.Visibility, "embargo_until": access.Embargo, "since": intent.Since} {
		if value != "" { // a node of an earlier release refuses it, and so publishes nothing
			options.Set(name, value)
		}
	}
	_, reply, err := c.adding(sources.SavedHeader, intent.Saved).do(ctx, writePatience, http.MethodPost, "/collections/"+archive+"/import?"+options.Encode(), lines)
	if err != nil {
		return result, err
	}
	err = c.decode(reply, &result)
	return result, err
}

// Selection picks records of a node's own archive.
type Selection = schema.Selection[Search]

var errReadsOtherwise = &Error{Status: http.StatusConflict, Description: "a machine of this archive runs an earlier release, which may select other records by these words: upgrade the node and its mirror first"}

// List returns one page. It needs no other member.
func (c Client) List(ctx context.Context, archive string, s Selection) (page sources.Listing, err error) {
	// A machine of 0.5.0 reads some words in another way. It refuses a search that mentions synonyms, so any with words does.
	type search struct {
		Search
		Synonyms *bool `json:"synonyms,omitzero"`
	}
	sent := schema.Selection[search]{Source: s.Source, Search: search{Search: s.Search}, All: s.All, IDsOnly: s.IDsOnly, Whole: s.Whole, Cursor: s.Cursor}
	if s.Search.Q != "" || s.Search.Synonyms {
		sent.Search.Synonyms = &s.Search.Synonyms
	}
	err = c.exchange(ctx, "/collections/"+archive+"/list", sent, &page)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusBadRequest && bytes.Contains(refusal.body, []byte(`\"synonyms\"`)) ||
		err == nil && s.Search.Synonyms && page.Expanded == nil {
		return sources.Listing{}, errReadsOtherwise
	}
	return page, err
}

// Delete removes those of the records that still have these versions, in one write.
// After an Error with status 503, the same call may be made again.
func (c Client) Delete(ctx context.Context, archive string, records []sources.Version) (result sources.Deletion, err error) {
	err = c.exchange(ctx, "/collections/"+archive+"/delete", map[string]any{"records": records}, &result)
	return result, err
}

func (c Client) exchange(ctx context.Context, path string, request, into any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encoding the request: %w", err)
	}
	_, reply, err := c.do(ctx, writePatience, http.MethodPost, path, body)
	if err != nil {
		return err
	}
	return c.decode(reply, into)
}

// Forward makes one request of a node that forwards its changes. It may be made again at any time.
func (c Client) Forward(ctx context.Context, archive string, f sources.Forward) (result sources.Forwarded, err error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false) // a record keeps its spelling
	if err := encoder.Encode(f); err != nil {
		return result, err
	}
	const patience = 45 * time.Second // for a line that drops without a word
	_, reply, err := c.do(ctx, patience, http.MethodPost, "/collections/"+archive+"/forward", body.Bytes())
	if err == nil {
		err = c.decode(reply, &result)
	}
	return result, err
}

// Archive returns the name of a ready node's own archive.
func (c Client) Archive(ctx context.Context) (string, error) {
	var ready struct{ Archive string }
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/readyz", nil)
	if err == nil {
		err = c.decode(reply, &ready)
	}
	return ready.Archive, err
}
