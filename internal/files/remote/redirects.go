package remote

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"path"
	"reflect"
	"slices"
	"strings"
)

const mostRedirects = 10

var errMethodChanged = errors.New("the server redirects a POST in a way that drops its conditions; it must answer 307 or 308, or link to the new address")

func checkRedirect(next *http.Request, via []*http.Request) error {
	next.Header.Del("Referer") // it has the query, which may hold a key
	switch {
	case next.Method != via[0].Method:
		return errMethodChanged
	case len(via) >= mostRedirects:
		return errors.New("its redirects go on without end")
	}
	return nil
}

// sameServer reports whether an address has the host and port of another, and no less protection. A move from the usual port of HTTP to that of HTTPS counts.
func sameServer(from, to *url.URL) bool {
	port := func(u *url.URL) string {
		return cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	}
	secure := to.Scheme == "https"
	return strings.EqualFold(from.Hostname(), to.Hostname()) && (secure || from.Scheme == to.Scheme) &&
		(port(from) == port(to) || secure && port(from) == "80" && port(to) == "443")
}

// dropsQuery reports whether a redirect has lost a parameter of the first address. Any may be a key.
func dropsQuery(first, from, to *url.URL) bool {
	asked, reached := parameters(from), parameters(to)
	for name := range parameters(first) {
		got, kept := reached[name]
		if wanted := asked[name]; len(got.values) < len(wanted.values) || wanted.bare && !kept {
			return true
		}
	}
	return false
}

// leadsElsewhere reports whether a redirect has done more than respell an address.
func leadsElsewhere(from, to *url.URL) bool {
	return !sameServer(from, to) || path.Clean(from.Path) != path.Clean(to.Path) || !reflect.DeepEqual(parameters(from), parameters(to))
}

// parameter is what a query says under one name.
type parameter struct {
	values []string // that differ, and are not empty
	bare   bool     // it is there with no equals sign
}

// parameters reads a query in any spelling. URL.Query skips what has a semicolon or a bad escape.
func parameters(u *url.URL) map[string]parameter {
	all := map[string]parameter{}
	for part := range strings.SplitSeq(u.RawQuery, "&") {
		if plain, err := url.QueryUnescape(part); err == nil {
			part = plain
		}
		for pair := range strings.FieldsFuncSeq(part, func(r rune) bool { return r == ';' }) {
			name, value, paired := strings.Cut(pair, "=")
			p := all[name]
			if p.bare = p.bare || !paired; value != "" && !slices.Contains(p.values, value) {
				p.values = append(p.values, value)
			}
			all[name] = p
		}
	}
	return all
}

// signIn sends the user and password of the first address with each request to that server, and to no other.
type signIn struct {
	http.RoundTripper
	first *url.URL
}

func (s signIn) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.first.User != nil && sameServer(s.first, r.URL) {
		if r = r.Clone(r.Context()); r.Header.Get("Authorization") == "" {
			password, _ := s.first.User.Password()
			r.SetBasicAuth(s.first.User.Username(), password)
		}
		// A public node would answer a wrong password without its hidden records, which a sync would then delete.
		r.Header.Set("Tidewater-Require-Token", "true")
	}
	return s.RoundTripper.RoundTrip(r)
}
