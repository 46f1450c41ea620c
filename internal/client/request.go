package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/stall"
	"tidewater/internal/transport/dial"
)

// A request's patience is how long the node may stay silent, before its reply and within it. A reply that keeps coming may take any time.
const (
	// readPatience leaves room for a name server that is down. A search adds its deadline.
	readPatience = 20 * time.Second
	// writePatience leaves room for a bulk that waits behind others.
	writePatience = 5 * time.Minute
	// slowestUplink, in bytes a second, gives a request's body further time to arrive.
	slowestUplink = 8 << 10
)

const maxRedirects = 10

// replies holds buffers that have grown to the size of a reply, which a large one does not announce.
var replies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// userPart matches a URL up to the end of its user and password, even if those are not escaped.
var userPart = regexp.MustCompile(`(?s)^(\w+://)?.*@`)

// Shown returns a list of URLs as a message may have it: without users and passwords.
func Shown(list string) string {
	urls := splitURLs(list)
	for i, url := range urls {
		urls[i] = userPart.ReplaceAllString(url, "$1")
	}
	return strings.Join(urls, ",")
}

// CheckURL returns an error unless a node can be at each URL of a list.
func CheckURL(list string) error {
	for _, url := range splitURLs(list) {
		if err := checkURL(url); err != nil {
			return err
		}
	}
	return nil
}

func checkURL(url string) error {
	scheme, rest, found := strings.Cut(url, "://")
	if !found {
		rest = url
	}
	if !found || !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https") {
		return fmt.Errorf("the node's URL must start with http:// or https://, as in http://%s", Shown(rest))
	}
	if strings.ContainsAny(url, "?#") {
		return errors.New("the node's URL must have no ? or #: give the address at which its API begins")
	}
	return nil
}

// doOnce is do for one machine.
func (c Client) doOnce(ctx context.Context, patience time.Duration, method, path string, body []byte) (http.Header, []byte, error) {
	ctx, watch := stall.Watch(context.WithValue(ctx, pathKey{}, path), patience, time.Duration(len(body)/slowestUplink)*time.Second)
	defer watch.Stop()

	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, fmt.Errorf("the node's URL is not valid: %q", Shown(c.URL)) // err may quote a password
	}
	if user := req.URL.User; user != nil { // which is a token too, and must be in no error of net/http
		password, _ := user.Password()
		req.URL.User = nil
		req.SetBasicAuth(user.Username(), password)
	}
	req.Header.Set("User-Agent", "Tidewater")
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if req.Header.Get("Authorization") != "" {
		req.Header.Set("Tidewater-Require-Token", "true")
	}
	if dial.IsLoopback(req.URL.Host) { // where compressing a page costs more than it saves
		req.Header.Set("Accept-Encoding", "identity")
	}
	resp, err := (&http.Client{Transport: c.transport, CheckRedirect: followSameRequest}).Do(req)
	if redirected, ok := errors.AsType[*Error](err); ok {
		return nil, nil, redirected
	}
	if err != nil && errors.Is(context.Cause(ctx), context.Canceled) {
		return nil, nil, context.Canceled
	}
	if err != nil {
		return nil, nil, fmt.Errorf("no node answered; check that one is running at %s, or give another --url: %w", Shown(c.URL), err)
	}
	defer resp.Body.Close()
	buffer := replies.Get().(*bytes.Buffer)
	defer replies.Put(buffer)
	buffer.Reset()
	_, err = buffer.ReadFrom(io.TeeReader(resp.Body, watch))
	reply := bytes.Clone(buffer.Bytes())
	if err != nil {
		return nil, nil, fmt.Errorf("reading the reply of %s: %w", Shown(c.URL), err)
	}
	if resp.StatusCode/100 != 2 {
		var problem struct {
			Description string
			MaxBytes    int `json:"max_bytes"`
		}
		if json.Unmarshal(reply, &problem) != nil || problem.Description == "" {
			problem.Description = Shown(c.URL) + " did not answer like a Tidewater node"
		}
		return nil, nil, &Error{resp.StatusCode, problem.Description, problem.MaxBytes, reply}
	}
	return resp.Header, reply, nil
}

// pathKey holds, in a request's context, the part of its URL that follows the node's.
type pathKey struct{}

// followSameRequest follows a redirect only if it leads to the same request at another address. After a 301, 302 or 303,
// net/http would repeat a POST as a GET with no body, which a node answers as a search with no conditions.
func followSameRequest(next *http.Request, earlier []*http.Request) error {
	first, path := earlier[0], next.Context().Value(pathKey{}).(string)
	node, samePath := strings.CutSuffix(next.URL.Redacted(), path)
	refuse := func(format string, args ...any) error {
		return &Error{Status: next.Response.StatusCode, Description: fmt.Sprintf(format, args...)}
	}
	switch {
	case len(earlier) > maxRedirects:
		return refuse("%s redirects without end", first.URL.Redacted())
	case !samePath:
		return refuse("%s redirects to %s, which is another request; give the node's own address as --url", first.URL.Redacted(), next.URL.Redacted())
	case next.Method != first.Method:
		return refuse("the node has moved, and its redirect would lose the request's body; give --url %s", node)
	case first.URL.Scheme == "https" && next.URL.Scheme != "https":
		return refuse("the node redirects to an address that is not encrypted; to use it, give --url %s", node)
	}
	return nil
}
