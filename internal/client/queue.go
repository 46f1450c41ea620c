package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/schema"
)

// Queue notes the requests that a node has only queued. They succeed like any other, so whoever uses a Queue must count
// nothing as saved until Confirm has returned nil. It is safe for concurrent use, and its zero value is empty.
type Queue struct {
	mu sync.Mutex
	// last has the token with the highest sequence of each process of the node. It stands for all the lower ones.
	last map[string]string
}

// Queueing returns a client whose writes a node may queue.
func (c Client) Queueing(q *Queue) Client {
	c.transport = queueing{q, cmp.Or(c.transport, http.DefaultTransport)}
	return c
}

type queueing struct {
	*Queue
	next http.RoundTripper
}

func (t queueing) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Prefer", "respond-async")
	resp, err := t.next.RoundTrip(req)
	if err == nil && resp.StatusCode == http.StatusAccepted && req.Method != http.MethodGet {
		t.Add(resp.Header.Get("Tidewater-Write"))
	}
	return resp, err
}

func splitToken(token string) (process string, seq uint64) {
	process, rest, _ := strings.Cut(token, ".")
	number, _, _ := strings.Cut(rest, ".")
	seq, _ = strconv.ParseUint(number, 10, 64) // the node refuses to confirm a token that is none
	return process, seq
}

// Add notes the token of a queued write.
func (q *Queue) Add(token string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.last == nil {
		q.last = map[string]string{}
	}
	process, seq := splitToken(token)
	if _, highest := splitToken(q.last[process]); seq >= highest {
		q.last[process] = token
	}
}

// Tokens returns those that stand for all the writes which are still queued.
func (q *Queue) Tokens() []string {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Sorted(maps.Values(q.last))
}

// StillQueued is the error of Confirm while a node keeps a write, and cannot acknowledge it. It has the node's words.
type StillQueued string

func (s StillQueued) Error() string { return string(s) }

// IsLost reports whether an error of Confirm says that the archive will never have the write.
func IsLost(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Status == http.StatusGone
}

// IsUntold reports whether an error of Confirm says that the archive will never know whether it has the write.
func IsUntold(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Status == http.StatusConflict
}

// IsWithheld reports whether a node has refused to list records that it has.
func IsWithheld(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && gjson.GetBytes(refusal.body, "code").Str == schema.Withheld
}

// Confirm returns nil once all the writes in a queue are acknowledged, and takes them out. No write may be under way.
func (c Client) Confirm(ctx context.Context, archive string, q *Queue) error {
	for _, token := range q.Tokens() {
		_, body, err := c.do(ctx, writePatience, http.MethodGet, "/collections/"+archive+"/writes/"+url.PathEscape(token), nil)
		var reply schema.Fate
		if err == nil {
			err = c.decode(body, &reply)
		}
		if err != nil {
			return err
		} else if !reply.Acknowledged {
			return StillQueued(reply.Description)
		}
		q.mu.Lock()
		maps.DeleteFunc(q.last, func(_, last string) bool { return last == token })
		q.mu.Unlock()
	}
	return nil
}
