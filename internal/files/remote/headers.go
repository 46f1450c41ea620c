package remote

import (
	"net/http"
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

// totalIn returns how many rows a reply's headers say that the whole answer has, or 0.
func totalIn(header http.Header) (total int) {
	counts := []string{header.Get("OGC-NumberMatched"), header.Get("X-Total-Count"), header.Get("X-Total"), header.Get("X-WP-Total"), header.Get("Total-Count")}
	if span, all, _ := strings.Cut(header.Get("Content-Range"), "/"); !strings.HasPrefix(span, "bytes") {
		counts = append(counts, all)
	}
	for _, count := range counts {
		n, _ := strconv.Atoi(count) // it may be unknown
		total = max(total, n)
	}
	return total
}

// isPreceded reports whether a reply's headers say that rows come before it. Some servers count from 0, and others from 1.
func isPreceded(header http.Header) bool {
	span, _, _ := strings.Cut(header.Get("Content-Range"), "-")
	start, _ := strconv.Atoi(span[strings.LastIndexAny(span, " =")+1:]) // after any unit
	return start > 1 || linkIn(header, "prev", "previous") != ""
}

// isContinued reports whether a reply's headers number a page beyond those that have been read.
func isContinued(header http.Header, pages int) bool {
	return slices.ContainsFunc([]string{"X-Next-Page", "X-Total-Pages", "X-WP-TotalPages"}, func(name string) bool {
		n, _ := strconv.Atoi(header.Get(name)) // the last page may leave it empty
		return n > pages
	})
}

// otherSystemIn returns the coordinate system that a reply's headers name, unless it is CRS84 or the like.
func otherSystemIn(header http.Header) string {
	system := strings.Trim(header.Get("Content-Crs"), "<> ")
	if upper := strings.ToUpper(system); strings.Contains(upper, "CRS84") || strings.Contains(upper, "CRS83") {
		return ""
	}
	return system
}
