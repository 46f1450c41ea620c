package remote

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A link of RFC 8288 is an address in angle brackets, and parameters whose values may be quoted.
var linkForms = sync.OnceValue(func() (forms struct{ link, parameter *regexp.Regexp }) {
	const quoted = `"(?:[^"\\]|\\.)*"`
	forms.link = regexp.MustCompile(`<([^>]*)>((?:` + quoted + `|[^,"])*)`)
	forms.parameter = regexp.MustCompile(`;\s*([^\s=;]+)\s*=\s*(` + quoted + `|[^;]*)`)
	return forms
})

// linkIn returns the target of a reply's first Link with one of some relations, or "". It passes over links to other versions of the file.
func linkIn(header http.Header, relations ...string) string {
	for _, link := range linkForms().link.FindAllStringSubmatch(strings.Join(header.Values("Link"), ","), -1) {
		values := map[string]string{}
		for _, p := range slices.Backward(linkForms().parameter.FindAllStringSubmatch(strings.ToLower(link[2]), -1)) { // the first of a name counts
			values[p[1]] = strings.Trim(p[2], `"' `)
		}
		if slices.ContainsFunc(strings.Fields(values["rel"]), isVersion) {
			continue
		}
		for relation := range strings.FieldsSeq(values["rel"]) {
			if slices.Contains(relations, strings.TrimPrefix(relation, "http://www.iana.org/assignments/relation/")) && !strings.HasPrefix(values["anchor"], "#") {
				return link[1]
			}
		}
	}
	return ""
}

// isVersion holds for the relations of RFC 7089 and RFC 5829 that lead to the same file at another time.
func isVersion(relation string) bool {
	return relation == "memento" || strings.HasSuffix(relation, "-version")
}

// Servers name their headers of paging freely, but from few words.
var (
	totalHeader  = regexp.MustCompile(`(?i)^(ogc-numbermatched|x-(wp-|pagination-)?total|(x-)?(pagination-|paging-)?total-?(count|items|records|results|rows|elements))$`)
	pagesHeader  = regexp.MustCompile(`(?i)(total-?pages|page-?count|last-?page)$`)
	onwardHeader = regexp.MustCompile(`(?i)(continuation(-?token)?|next-?(page|cursor|token|link|url|offset|range|marker)\w*|has-?(more|next)(-?page)?)$`)
	cacheHeader  = regexp.MustCompile(`(?i)(^|-)cache(-status)?$`)
	cacheHit     = regexp.MustCompile(`(?i)(\b|_)(hit|stale|updating)\b`)
)

// valuesOf returns those of the headers whose names match, in the order of the names.
func valuesOf(header http.Header, names *regexp.Regexp) (values []string) {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		if names.MatchString(name) {
			values = append(values, header[name]...)
		}
	}
	return values
}

// totalIn returns how many rows a reply's headers say that the whole answer has, or 0.
func totalIn(header http.Header) (total int) {
	counts := valuesOf(header, totalHeader)
	if span, all, _ := strings.Cut(header.Get("Content-Range"), "/"); !strings.HasPrefix(span, "bytes") {
		counts = append(counts, all)
	}
	for _, count := range counts {
		n, _ := strconv.Atoi(count) // it may be unknown
		total = max(total, n)
	}
	return total
}

// isShifted reports whether a reply's range begins after the first row. Some servers count from 0, and others from 1.
func isShifted(header http.Header) bool {
	span, _, isSpan := strings.Cut(header.Get("Content-Range"), "-")
	start, _ := strconv.Atoi(span[strings.LastIndexAny(span, " =")+1:]) // after any unit
	return isSpan && start > 1
}

// isContinued reports whether a reply's headers speak of a page beyond those that have been read. Some servers name
// a next page even on the last, so a count of pages comes first, and an empty page after others is the end.
func isContinued(header http.Header, pages int, hasRows bool) bool {
	if count, _ := strconv.Atoi(cmp.Or(valuesOf(header, pagesHeader)...)); count > 0 {
		return count > pages
	}
	next := header.Get("X-Next-Page")
	if pages == 1 { // where links have led on, they are the better guide
		next = cmp.Or(next, cmp.Or(valuesOf(header, onwardHeader)...))
	}
	next = strings.ToLower(next)
	if pages > 1 && !hasRows {
		return false
	} else if n, err := strconv.Atoi(next); err == nil {
		return n >= pages // they may be numbered from 0
	}
	return !slices.Contains([]string{"", "null", "nil", "none", "false", "undefined"}, next)
}

// placeNames are the parameters that number a page or its first row.
var placeNames = []string{"page", "_page", "p", "pagenumber", "page_number", "page[number]", "offset", "page[offset]", "skip", "$skip", "start", "startindex"}

// endsLater reports whether a page's link to the last one has a higher number than the page itself. Their addresses
// may differ though the page is the same, as when the first is asked for with no number.
func endsLater(link func(relation string) string, at *url.URL, isFirst bool) bool {
	query := func(relation string) url.Values {
		_, raw, _ := strings.Cut(link(relation), "?")
		values, _ := url.ParseQuery(raw) // it returns those that it can read
		return values
	}
	for name, values := range query("last") {
		own := cmp.Or(at.Query().Get(name), query("self").Get(name))
		if isFirst {
			own = cmp.Or(own, query("first").Get(name), "1")
		}
		last, _ := strconv.Atoi(values[0])
		if reached, err := strconv.Atoi(own); err == nil && last > reached && slices.Contains(placeNames, strings.ToLower(name)) {
			return true
		}
	}
	return isFirst && lastIsElsewhere(link, at)
}

// lastIsElsewhere reports whether a first page's link to the last has a later number at the end of its path.
func lastIsElsewhere(link func(relation string) string, at *url.URL) bool {
	number := func(address string) int {
		address, _, _ = strings.Cut(address, "?")
		n, _ := strconv.Atoi(path.Base(address)) // 0 if it has none
		return n
	}
	return number(link("last")) > max(number(at.Path), number(link("self")), 1)
}

// isCached reports whether a cache has answered with a copy that it had before.
func isCached(header http.Header) bool {
	age, _ := strconv.Atoi(header.Get("Age")) // most replies have none
	return age > 0 || slices.ContainsFunc(valuesOf(header, cacheHeader), cacheHit.MatchString)
}

// otherSystemIn returns the coordinate system that a reply's headers name, unless it is CRS84 or the like.
func otherSystemIn(header http.Header) string {
	system := strings.Trim(header.Get("Content-Crs"), "<> ")
	if upper := strings.ToUpper(system); strings.Contains(upper, "CRS84") || strings.Contains(upper, "CRS83") {
		return ""
	}
	return system
}
