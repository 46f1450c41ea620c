package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/stall"
)

const (
	// silence is how long a server may send nothing.
	silence = 2 * time.Minute
	// A page is tried so many times, after pauses that double from firstPause, or as the server asks up to longestPause.
	attempts, firstPause, longestPause = 5, 500 * time.Millisecond, time.Minute
	// largestPage is the most that is searched for a next link. An import notices one in a larger reply, and deletes nothing.
	largestPage = 64 << 20
	// mostEmptyPages in a row are followed.
	mostEmptyPages = 100
)

// IsURL reports whether a name is a web address.
func IsURL(name string) bool {
	scheme, _, found := strings.Cut(strings.ToLower(name), "://")
	return found && (scheme == "http" || scheme == "https")
}

// Shown returns a web address without the parts that may hold a secret.
func Shown(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return "the address"
	}
	return u.Scheme + "://" + u.Host + u.EscapedPath()
}

// Web writes the file at an address, or every page of a STAC or OGC API's answer. Framed says that the end of the last
// reply was marked. Otherwise a lost connection would have looked the same.
func Web(ctx context.Context, to *os.File, address string) (framed bool, _ error) {
	first, err := url.Parse(strings.ReplaceAll(address, " ", "%20"))
	if err != nil {
		return false, errors.Unwrap(err)
	}
	d := download{to: to, client: newClient()}
	defer d.client.CloseIdleConnections()
	seen, empty := map[uint64]bool{}, 0
	for r := (&request{method: http.MethodGet, url: first}); r != nil; {
		key := xxh3.HashString(fmt.Sprint(r.url, r.body, r.headers))
		if seen[key] || empty > mostEmptyPages {
			return false, errors.New("its next links go on without end")
		}
		seen[key] = true
		page, err := d.fetch(ctx, r)
		if err == nil {
			r, err = r.next(page)
		}
		if err != nil {
			return false, fmt.Errorf("page %d: %w", len(seen), err)
		}
		if empty++; page.Get("features.0").Exists() {
			empty = 0
		}
	}
	return d.framed, nil
}

// request asks for one page.
type request struct {
	method  string
	url     *url.URL
	body    map[string]json.RawMessage
	headers map[string]string
}

// next returns the request that a page's next link describes, or nil if it has none.
func (r *request) next(page gjson.Result) (*request, error) {
	link := page.Get(`links.#(rel=="next")`)
	if link.Get("href").Str == "" {
		return nil, nil
	}
	u, err := r.url.Parse(link.Get("href").Str)
	if err != nil {
		return nil, errors.New("its next link is no address")
	}
	if !strings.EqualFold(u.Host, r.url.Host) {
		return nil, fmt.Errorf("its next link leads to another server, %.100q", u.Host)
	}
	if u.User = r.url.User; r.url.Scheme == "https" { // a server behind a proxy may not know that it is
		u.Scheme = "https"
	}
	var parts struct {
		Body    map[string]json.RawMessage
		Headers map[string]string
	}
	if link.Get("merge").Bool() {
		parts.Body, parts.Headers = maps.Clone(r.body), maps.Clone(r.headers)
	}
	method := strings.ToUpper(cmp.Or(link.Get("method").Str, http.MethodGet))
	if json.Unmarshal([]byte(link.Raw), &parts) != nil || method != http.MethodGet && method != http.MethodPost {
		return nil, errors.New("its next link is neither a GET nor a POST of a JSON object")
	}
	return &request{method, u, parts.Body, parts.Headers}, nil
}

// download appends pages to a file.
type download struct {
	client *http.Client
	to     *os.File
	size   int64 // of the pages so far
	framed bool
}

// passing is a failure that another attempt may not meet.
type passing struct {
	error
	pause time.Duration // that the server asks for
}

// fetch appends one page, and returns it if it is a JSON object that may link to another.
func (d *download) fetch(ctx context.Context, r *request) (gjson.Result, error) {
	for attempt := 0; ; attempt++ {
		size, err := d.try(ctx, r)
		if err == nil {
			return d.keep(size)
		}
		fault, passes := errors.AsType[passing](err)
		if !passes || attempt == attempts-1 || !clock.Sleep(ctx, min(max(firstPause<<attempt, fault.pause), longestPause)) {
			return gjson.Result{}, err
		}
	}
}

func (d *download) try(ctx context.Context, r *request) (size int64, _ error) {
	ctx, watch := stall.Watch(ctx, silence, 0)
	defer watch.Stop()
	var body []byte
	if r.method == http.MethodPost {
		body, _ = json.Marshal(r.body) // it came from JSON
	}
	req, err := http.NewRequestWithContext(ctx, r.method, r.url.String(), bytes.NewReader(body))
	if err = cmp.Or(err, d.to.Truncate(d.size)); err != nil {
		return 0, err
	}
	req.Header.Set("Accept", "application/geo+json, application/json;q=0.9, */*;q=0.8")
	if req.Header.Set("User-Agent", "Tidewater"); body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	if r.url.User != nil { // a public node would answer a wrong password without its hidden records, which a sync would then delete
		req.Header.Set("Tidewater-Require-Token", "true")
	}
	for name, value := range r.headers {
		req.Header.Set(name, value)
	}
	resp, err := d.client.Do(req)
	if err = errors.Unwrap(err); errors.Is(err, errInward) || err != nil && d.size == 0 { // unwrapped, it does not repeat the address
		return 0, err
	} else if err != nil {
		return 0, passing{error: err}
	}
	defer resp.Body.Close()
	if err := checkReply(resp); err != nil {
		return 0, err
	}
	if size, err = io.Copy(io.NewOffsetWriter(d.to, d.size), io.TeeReader(resp.Body, watch)); err != nil {
		return 0, passing{error: fmt.Errorf("the reply broke off: %w", err)}
	}
	if at := resp.Request.URL; at.Host == r.url.Host {
		at.User = r.url.User
	}
	r.url = resp.Request.URL // links are relative to where any redirect has led
	d.framed = resp.ContentLength >= 0 || resp.TransferEncoding != nil || resp.ProtoMajor > 1 || resp.Uncompressed
	return size, nil
}

func checkReply(resp *http.Response) error {
	refusal := fmt.Errorf("the server says %.100q", resp.Status)
	switch code := resp.StatusCode; {
	case code == http.StatusTooManyRequests || code >= http.StatusInternalServerError:
		seconds, _ := strconv.ParseInt(resp.Header.Get("Retry-After"), 10, 32)
		return passing{refusal, time.Duration(seconds) * time.Second}
	case code != http.StatusOK:
		return refusal
	case strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html"):
		return errors.New("this is a web page; give the address of the data itself, such as one that ends in .csv")
	}
	return nil
}

// keep counts in the page that has just been written, and reads it back.
func (d *download) keep(size int64) (gjson.Result, error) {
	start := d.size
	if d.size += size; size > largestPage {
		return gjson.Result{}, nil
	}
	text := make([]byte, size)
	if _, err := d.to.ReadAt(text, start); err != nil {
		return gjson.Result{}, err
	}
	page := gjson.ParseBytes(text)
	switch {
	case page.IsObject() && gjson.ValidBytes(text) && (page.Get("features").IsArray() || page.Get("collections").IsArray()):
		n, err := d.to.WriteAt([]byte("\n"), d.size)
		d.size, d.framed = d.size+int64(n), true
		return page, err
	case start > 0:
		return gjson.Result{}, errors.New("it is no whole list of features")
	}
	return gjson.Result{}, nil
}
