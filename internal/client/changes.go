package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/schema"
)

// Changes is a page of changes. Its Next is the cursor for the next request.
type Changes struct {
	*Page
	Deleted []schema.Deleted
	More    bool
}

// Changes returns those of a search's matches since a cursor. With none it returns only a cursor. A refusal for lack of
// coverage is a page. A cursor that some archive cannot go on from gives a *schema.Forgotten.
func (c Client) Changes(ctx context.Context, s Search, cursor string) (*Changes, error) {
	page, err := c.post(ctx, "/changes", s.DeadlineMS, struct {
		Search
		Since string `json:"cursor,omitzero"`
	}{s, cursor})
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusGone {
		if forgotten := new(schema.Forgotten); json.Unmarshal(refusal.body, forgotten) == nil && forgotten.Cursor != "" {
			return nil, forgotten
		}
	}
	if err != nil {
		return nil, err
	}
	changes := &Changes{Page: page, More: gjson.GetBytes(page.JSON, "more").Bool()}
	page.Next = gjson.GetBytes(page.JSON, "cursor").Str
	if deleted := gjson.GetBytes(page.JSON, "deleted"); deleted.Exists() {
		err = c.decode([]byte(deleted.Raw), &changes.Deleted)
	}
	return changes, err
}
