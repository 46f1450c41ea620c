package api

import (
	"context"
	"net/http"
	"net/url"
	"strings"
)

type baseKey struct{}

// baseURL is the address by which clients reach this node, without a final slash.
func baseURL(r *http.Request) string {
	if base, ok := r.Context().Value(baseKey{}).(string); ok {
		return base
	}
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

// underBase makes links start with the base_url setting, if there is one. Its
// path is taken off the requests that still have it, so a proxy need not do that.
func underBase(setting string, next http.Handler) http.Handler {
	base, err := url.Parse(strings.TrimRight(setting, "/"))
	if setting == "" || err != nil { // loading has checked it
		return next
	}
	text, stripped := base.String(), http.StripPrefix(base.Path, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(context.WithValue(r.Context(), baseKey{}, text))
		if strings.HasPrefix(r.URL.Path, base.Path+"/") {
			stripped.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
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
