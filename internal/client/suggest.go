package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tidewater/internal/model/schema"
)

// Suggest returns completions and corrections of a text, the likeliest first, from the archives of a search and within its deadline.
func (c Client) Suggest(ctx context.Context, text string, s Search) ([]schema.Suggestion, error) {
	params := url.Values{"q": {text}, "collections": s.Collections, "exclude_collections": s.Exclude}
	if s.DeadlineMS > 0 {
		params.Set("deadline_ms", strconv.FormatInt(s.DeadlineMS, 10))
	}
	var reply schema.Suggestions
	_, body, err := c.do(ctx, readPatience+time.Duration(s.DeadlineMS)*time.Millisecond, http.MethodGet, "/suggest?"+params.Encode(), nil)
	if err == nil {
		err = c.decode(body, &reply)
	}
	return reply.Suggestions, err
}
