package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/clock"
)

// A Client's URL may list several machines, such as an archive's node and its mirror. A request goes to the one that last
// served, and on to the next if that gives no answer or a 503, or seems cut off. Every request of this package may be made twice.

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

// HasToken reports whether requests carry a token, which may be the password of a URL.
func (c Client) HasToken() bool {
	return c.Token != "" || slices.ContainsFunc(splitURLs(c.URL), func(address string) bool {
		u, err := url.Parse(address)
		return err == nil && u.User != nil
	})
}

// CheckAllOf returns an error if one of several machines says that it is not of an archive.
func (c Client) CheckAllOf(ctx context.Context, archive string) error {
	urls := splitURLs(c.URL)
	sharePassword(urls)
	for i := 0; i < len(urls) && len(urls) > 1; i++ {
		brief, done := context.WithTimeout(ctx, probeAfter)
		network, err := Client{urls[i], c.Token, c.transport}.Network(brief)
		if done(); err == nil && network.Archive != archive {
			return fmt.Errorf("a token shows other records at %s than at %s, so give only the addresses of one archive's machines", network.Archive, archive)
		}
	}
	return nil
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
	sharePassword(urls)
	stored, _ := serving.LoadOrStore(c.URL, new(atomic.Int64))
	first := stored.(*atomic.Int64)
	var refusal, unanswered error
	var best struct { // of the replies from machines that seem cut off
		header http.Header
		reply  []byte
		lacks  int64
	}
	for i, start := 0, int(first.Load()); i < len(urls) && ctx.Err() == nil; i++ {
		at := (start + i) % len(urls)
		one, next := Client{urls[at], c.Token, c.transport}, Client{urls[(at+1)%len(urls)], c.Token, c.transport}
		watched, end := context.WithCancelCause(ctx)
		go one.watch(watched, next, end)
		header, reply, err := one.doOnce(watched, patience, method, path, body)
		end(nil)
		lacks := lackedIfCutOff(reply)
		switch refused, answered := errors.AsType[*Error](err); {
		case err != nil && best.reply != nil:
		case err == nil && lacks > 0:
			if best.reply == nil || lacks < best.lacks {
				best.header, best.reply, best.lacks = header, reply, lacks
				first.Store(int64(at))
			}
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
	if best.reply != nil {
		return best.header, best.reply, nil
	}
	return nil, nil, cmp.Or(refusal, unanswered, ctx.Err())
}

// lackedIfCutOff returns how many archives a reply lacks, if its machine reached none or may not answer for its own.
func lackedIfCutOff(reply []byte) int64 {
	c := gjson.GetBytes(reply, "coverage")
	if c.Get("answered").Int() > 0 && !c.Get(`missing.#(reason=="recovering")`).Exists() {
		return 0
	}
	return c.Get("missing.#").Int()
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

// sharePassword gives the first password of some URLs to those that have none, whose machines would leave out hidden records.
func sharePassword(urls []string) {
	first := slices.IndexFunc(urls, userPart.MatchString)
	if first < 0 {
		return
	}
	_, user, _ := strings.Cut(userPart.FindString(urls[first]), "://")
	for i, url := range urls {
		if !userPart.MatchString(url) {
			urls[i] = strings.Replace(url, "://", "://"+user, 1)
		}
	}
}
