package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
)

// A Client's URL may list several machines, such as an archive's node and its mirror. A request goes to the one that last
// served, and on to the next if that gives no answer or a 503. Every request of this package may be made twice.

// probeAfter is how long a request waits before the client looks whether its machine still answers at all, and how long that may take.
const probeAfter = 1500 * time.Millisecond

var (
	// nextURL matches where another address begins, since a path may have a comma too.
	nextURL = regexp.MustCompile(`(?i),\s*(https?://|[\w.-]+:\d)`)
	// serving has, for each list, the index of the machine to try first.
	serving sync.Map
)

func splitURLs(list string) []string {
	return strings.Split(nextURL.ReplaceAllString(list, "\x00$1"), "\x00")
}

// Address returns the first machine's URL, without any user or password.
func (c Client) Address() string {
	u, err := url.Parse(splitURLs(c.URL)[0])
	if err != nil {
		return ""
	}
	u.User = nil
	return u.String()
}

// do returns the header and body of a 2xx reply, and an *Error for any other. The path may have a query.
func (c Client) do(ctx context.Context, patience time.Duration, method, path string, body []byte) (http.Header, []byte, error) {
	if err := CheckURL(c.URL); err != nil {
		return nil, nil, err
	}
	urls := splitURLs(c.URL)
	if len(urls) == 1 {
		return c.doOnce(ctx, patience, method, path, body)
	}
	stored, _ := serving.LoadOrStore(c.URL, new(atomic.Int64))
	first := stored.(*atomic.Int64)
	var refusal, unanswered error
	for i, start := 0, int(first.Load()); i < len(urls) && ctx.Err() == nil; i++ {
		at := (start + i) % len(urls)
		one, next := Client{urls[at], c.Token, c.transport}, Client{urls[(at+1)%len(urls)], c.Token, c.transport}
		watched, end := context.WithCancelCause(ctx)
		go one.watch(watched, next, end)
		header, reply, err := one.doOnce(watched, patience, method, path, body)
		end(nil)
		switch refused, answered := errors.AsType[*Error](err); {
		case err != nil && !answered:
			unanswered = errors.Join(unanswered, err)
		case answered && refused.Status >= http.StatusBadGateway && refused.Status <= http.StatusGatewayTimeout:
			if refusal == nil || refused.MaxBytes > 0 {
				refusal = err
			}
		default:
			first.Store(int64(at))
			return header, reply, err
		}
	}
	return nil, nil, cmp.Or(refusal, unanswered, ctx.Err())
}

// watch ends a request if its machine stands still while another answers.
func (c Client) watch(ctx context.Context, other Client, end func(error)) {
	for clock.Sleep(ctx, probeAfter) {
		if !c.answers(ctx) && other.answers(ctx) {
			end(errors.New("it has stopped answering"))
		}
	}
}

func (c Client) answers(ctx context.Context) bool {
	_, _, err := c.doOnce(ctx, probeAfter, http.MethodGet, "/conformance", nil)
	_, refused := errors.AsType[*Error](err)
	return err == nil || refused
}
