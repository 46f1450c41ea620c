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
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/stall"
	"tidewater/internal/base/vfs"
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

// Fetched is what the replies of a web server have shown, beyond their bodies.
//
// That a reply ends as HTTP requires shows nothing. A proxy ends it so after the program behind it has died, and a
// server after the last byte of a file that is half written.
type Fetched struct {
	// Pages counts them. Several are no snapshot: a row may move from a later page to an earlier one between the two.
	Pages int
	// Total is how many rows their headers say that there are, or 0.
	Total int
	// Preceded is set if the headers of the first say that a page comes before it.
	Preceded bool
	// Shifted is set if the range of the first begins after row 1. It may be a range of ids.
	Shifted bool
	// Continued is set if the headers or links of the last say that a page comes after it.
	Continued bool
	// Anonymous is set if a redirect has lost the address's password, or a part of its query, or has led from a later page to an empty one elsewhere.
	Anonymous bool
	// Cached is set if a cache has answered for any with an older copy.
	Cached bool

	system string // the first that a header names, other than longitude and latitude of WGS 84
	places []place
}

// place is where a page came from, and the number of lines before it in the file.
type place struct {
	url    *url.URL
	before int
	// unended is the number of its last line, if that was given its line break here.
	unended int
}

// PageOf returns the number of the page that holds a line of the file, from 1, or 0.
func (f *Fetched) PageOf(line int) int {
	page, _ := slices.BinarySearchFunc(f.places, line, func(p place, line int) int { return cmp.Compare(p.before, line) })
	return page
}

// Unended reports whether a line of the file is the last of a page that came without a final line break, and has another after it.
func (f *Fetched) Unended(line int) bool {
	page := f.PageOf(line)
	return page > 0 && f.places[page-1].unended == line
}

// PageAt returns the address, without its query, of the page that holds a line of the file, or nil.
func (f *Fetched) PageAt(line int) *url.URL {
	if page := f.PageOf(line); page > 0 {
		return f.places[page-1].url
	}
	return nil
}

// CheckSystem refuses replies whose Content-Crs header says that their coordinates are not GeoJSON's. In EPSG:4326, the latitude comes first.
func (f *Fetched) CheckSystem(assumeWGS84 bool) error {
	if f.system == "" || assumeWGS84 {
		return nil
	}
	return fmt.Errorf("the server says that its coordinates are in %.100q, and not longitude and then latitude, as in CRS84. "+
		"Take crs out of the address, or give --assume-wgs84 to take the numbers as they are", f.system)
}

// Web writes the file at an address, or every page of an API's answer.
func Web(ctx context.Context, to *vfs.Scratch, address string) (Fetched, error) {
	first, err := url.Parse(strings.ReplaceAll(address, " ", "%20"))
	if err != nil {
		return Fetched{}, errors.Unwrap(err)
	}
	plain, bare := newClient(), *first
	defer plain.CloseIdleConnections()
	bare.User = nil
	d := download{to: to, first: first, client: &http.Client{Transport: signIn{plain.Transport, first}, CheckRedirect: checkRedirect}}
	seen, empty := map[uint64]bool{}, 0
	for r := (&request{method: http.MethodGet, url: &bare}); r != nil; d.Pages++ {
		key := xxh3.HashString(fmt.Sprint(r.url, r.body, r.headers))
		if seen[key] || empty > mostEmptyPages {
			return Fetched{}, errors.New("its next links go on without end")
		}
		seen[key] = true
		asked := r.url
		got, err := d.fetch(ctx, r)
		if err == nil {
			d.noteEnd(got, asked, r.url)
			r, err = r.next(got.json, d.linked)
		}
		if err != nil {
			return Fetched{}, fmt.Errorf("page %d: %w", len(seen), err)
		}
		if empty++; got.hasRows {
			empty = 0
		}
	}
	return d.Fetched, nil
}

// noteEnd notes what speaks against a page being the last.
func (d *download) noteEnd(got kept, asked, reached *url.URL) {
	link := func(relation string) string {
		return cmp.Or(got.json.Get(`links.#(rel=="`+relation+`").href`).Str, linkIn(d.header, relation))
	}
	counted := got.json.Get("numberMatched").Int() > 0 // an import checks that
	d.Continued = isContinued(d.header, d.Pages+1, got.hasRows) || !counted && endsLater(link, reached, d.Pages == 0)
	d.Anonymous = d.Anonymous || d.Pages > 0 && !got.hasRows && leadsElsewhere(asked, reached)
}

// request asks for one page.
type request struct {
	method  string
	url     *url.URL
	body    map[string]json.RawMessage
	headers map[string]string
}

// next returns the request that a page's next link describes, or else for the address that its header links to, or else nil.
func (r *request) next(page gjson.Result, linked string) (*request, error) {
	link := page.Get(`links.#(rel=="next")`)
	if link.Get("href").Str == "" {
		plain, _ := json.Marshal(map[string]string{"href": linked}) // strings always encode
		link = gjson.ParseBytes(plain)
	}
	if link.Get("href").Str == "" {
		return nil, nil
	}
	u, err := r.url.Parse(link.Get("href").Str)
	if err != nil {
		return nil, errors.New("its next link is no address")
	}
	if r.url.Scheme == "https" { // a server behind a proxy may not know that it is
		u.Scheme = "https"
	}
	if u.User = nil; !sameServer(r.url, u) {
		return nil, fmt.Errorf("its next link leads to another server, %.100q", u.Host)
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
	to     *vfs.Scratch
	size   int64 // of the pages so far
	lines  int   // in those pages
	first  *url.URL
	// heading is the first line of the first page, unless that is JSON and no record.
	heading []byte
	// listed is set if the first page is a whole list or collection.
	listed bool
	// header is that of the last reply.
	header http.Header
	// linked is where the header of the last reply says that the next page is.
	linked string
	Fetched
}

// kept is a page that has been appended.
type kept struct {
	json    gjson.Result // if it is an object that may link to another
	hasRows bool
}

// passing is a failure that another attempt may not meet.
type passing struct {
	error
	pause time.Duration // that the server asks for
}

// fetch appends one page.
func (d *download) fetch(ctx context.Context, r *request) (kept, error) {
	for attempt := 0; ; attempt++ {
		size, err := d.try(ctx, r)
		if err == nil {
			return d.keep(size)
		}
		fault, passes := errors.AsType[passing](err)
		if !passes || attempt == attempts-1 || !clock.Sleep(ctx, min(max(firstPause<<attempt, fault.pause), longestPause)) {
			return kept{}, err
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
	req.Header.Set("Cache-Control", "no-cache") // pages of different ages do not fit together, and a second read must be a new one
	if req.Header.Set("User-Agent", "Tidewater"); body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	for name, value := range r.headers {
		req.Header.Set(name, value)
	}
	resp, err := d.client.Do(req)
	if err = errors.Unwrap(err); errors.Is(err, errInward) || errors.Is(err, errMethodChanged) || err != nil && d.size == 0 { // unwrapped, it does not repeat the address
		return 0, err
	} else if err != nil {
		return 0, passing{error: err}
	}
	defer resp.Body.Close()
	if err := checkReply(resp); err != nil {
		return 0, err
	}
	size, err = copyBody(Bounded(d.to), io.TeeReader(resp.Body, watch), resp)
	if _, endless := errors.AsType[tooLarge](err); endless {
		return 0, err
	} else if err != nil {
		return 0, passing{error: fmt.Errorf("the reply broke off: %w", err)}
	}
	d.Anonymous = d.Anonymous || d.first.User != nil && !sameServer(d.first, resp.Request.URL) || dropsQuery(d.first, r.url, resp.Request.URL)
	r.url = resp.Request.URL // links are relative to where any redirect has led
	d.linked, d.Total = linkIn(resp.Header, "next"), max(d.Total, totalIn(resp.Header))
	d.Preceded = d.Preceded || d.Pages == 0 && linkIn(resp.Header, "prev", "previous") != ""
	d.Shifted = d.Shifted || d.Pages == 0 && isShifted(resp.Header)
	d.header, d.Cached = resp.Header, d.Cached || isCached(resp.Header)
	d.system = cmp.Or(d.system, otherSystemIn(resp.Header))
	d.places = append(d.places, place{url: &url.URL{Scheme: r.url.Scheme, Host: r.url.Host, Path: r.url.Path, RawPath: r.url.RawPath}, before: d.lines})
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

// keep counts in the page that has just been written, and reads it back. A later page of a table loses its header.
func (d *download) keep(size int64) (got kept, _ error) {
	start := d.size
	if d.size += size; size > largestPage && d.linked != "" {
		return got, fmt.Errorf("it is over %d MiB; ask for fewer rows to a page", largestPage>>20)
	} else if size > largestPage {
		return kept{hasRows: true}, nil
	}
	text := make([]byte, size)
	if _, err := d.to.ReadAt(text, start); err != nil {
		return got, err
	}
	unmarked := bytes.TrimPrefix(text, []byte("\ufeff"))
	page, isJSON := gjson.ParseBytes(unmarked), gjson.ValidBytes(unmarked)
	if isJSON {
		text = unmarked
	}
	isCollection := isJSON && (page.Get("features").IsArray() || page.Get("collections").IsArray())
	isList := isCollection || isJSON && page.IsArray()
	d.listed = d.listed || start == 0 && isList
	line, rest, _ := bytes.Cut(text, []byte("\n"))
	if line = bytes.TrimSpace(line); start == 0 && (!isJSON || !isList && (page.Get("id").Exists() || page.Get("type").Str == "Feature")) {
		d.heading = bytes.Clone(line)
	}
	switch {
	case isCollection:
		got = kept{page, page.Get("features.0").Exists() || page.Get("collections.0").Exists()}
	case start == 0 && d.linked == "":
		return got, nil
	case start == 0 && len(bytes.TrimSpace(unmarked)) == 0:
		return got, errors.New("it is empty, though it links to a next page")
	case isJSON && page.IsArray():
		got.hasRows = page.Get("0").Exists()
	case gjson.ValidBytes(d.heading) && (gjson.ValidBytes(line) || size == 0): // one record a line
		got.hasRows = size > 0
	case start > 0 && len(line) > 0 && bytes.Equal(line, d.heading):
		text, got.hasRows = rest, len(bytes.TrimSpace(rest)) > 0
	case start > 0:
		return got, errors.New("it is no whole list of features, nor a table with the header of the first page")
	}
	if isList && got.hasRows && !d.listed {
		return got, errors.New("it is a list, so the first page should be a whole one too")
	}
	if (got.json.Exists() || d.linked != "") && !bytes.HasSuffix(text, []byte("\n")) {
		text = append(text, '\n')
		d.places[len(d.places)-1].unended = d.lines + bytes.Count(text, []byte("\n"))
	}
	if err := d.to.Truncate(start); err != nil {
		return got, err
	}
	_, err := d.to.Write(text)
	d.size, d.lines = start+int64(len(text)), d.lines+bytes.Count(text, []byte("\n"))
	return got, err
}
