package api

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"tidewater/internal/node/forward"
)

type baseKey struct{}

// baseURL is the address by which clients reach this node, without a final slash.
func baseURL(r *http.Request) string {
	if forwarded := forward.Of(r); forwarded != nil {
		return forwarded.Base
	}
	if base, ok := r.Context().Value(baseKey{}).(string); ok {
		return base
	}
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

// underBase makes links start with the base_url setting, if there is one. Its path is taken off the requests that still
// have it, so a proxy need not do that. Where the API's own paths begin in the same way, a request still has it only if
// what follows is a path of the API.
func underBase(setting string, mux *http.ServeMux) http.Handler {
	base, err := url.Parse(strings.TrimRight(setting, "/"))
	if setting == "" || err != nil { // loading has checked it
		return keepingIDs(mux.ServeHTTP)
	}
	text, depth := base.String(), strings.Count(base.EscapedPath(), "/")
	return keepingIDs(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(context.WithValue(r.Context(), baseKey{}, text))
		given, asked := cleaned(r.URL), r.URL
		if r.URL = below(given, base.Path, depth); r.URL != given {
			if _, pattern := mux.Handler(r); pattern == "/" { // which takes whatever no other does
				r.URL = given
			}
		}
		if given != asked { // the mux's own redirect would leave the base
			http.Redirect(w, r, text+r.URL.RequestURI(), http.StatusTemporaryRedirect)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// itemPath parts a record's path before its id.
var itemPath = regexp.MustCompile(`^(.*?/collections/+[^/]+/+items/)(.+)$`)

// keepingIDs escapes the slashes of an id that has empty or dot segments. Cleaning its path would lead to another record.
func keepingIDs(next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cleaned(r.URL) != r.URL {
			if parts := itemPath.FindStringSubmatch(r.URL.EscapedPath()); parts != nil {
				r.URL.RawPath = parts[1] + strings.NewReplacer("/", "%2F", ".", "%2E").Replace(parts[2])
			}
		}
		next(w, r)
	})
}

// cleaned returns u without the empty and dot segments of its path, or u itself if it has none.
func cleaned(u *url.URL) *url.URL {
	if clean := u.JoinPath(); clean.EscapedPath() != u.EscapedPath() {
		return clean
	}
	return u
}

// below returns u without the first depth segments of its path if they spell prefix, however they are escaped.
// Otherwise it returns u itself. The rest keeps its escapes, since an id may have a slash.
func below(u *url.URL, prefix string, depth int) *url.URL {
	segments := strings.SplitN(u.EscapedPath(), "/", depth+2)
	if len(segments) < depth+2 {
		return u
	}
	if head, err := url.PathUnescape(strings.Join(segments[:depth+1], "/")); err != nil || head != prefix {
		return u
	}
	rest := *u
	rest.Path, rest.RawPath = u.Path[len(prefix):], "/"+segments[depth+1]
	return &rest
}

// forwardedBy returns what shows that a proxy passed r on, or "".
func forwardedBy(r *http.Request) string {
	for name := range r.Header {
		switch {
		case name == "Via", name == "Cdn-Loop", strings.HasPrefix(name, "X-Envoy-"), strings.Contains(name, "Forwarded"), strings.HasPrefix(name, "X-Original-"),
			strings.HasSuffix(name, "-Ip"): // X-Real-Ip, True-Client-Ip, Cf-Connecting-Ip and their like
			return "the header " + name
		}
	}
	if !r.ProtoAtLeast(1, 1) { // which nginx speaks by default, adding no header
		return "HTTP/1.0"
	}
	return ""
}
