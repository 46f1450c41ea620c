package api

import (
	"errors"
	"net/http"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/node"
)

// hasToken reports whether a request is from a reader who may see hidden records.
func (s *server) hasToken(r *http.Request) bool {
	return len(r.Header["Authorization"]) > 0 && s.validToken(r) != ""
}

// asSeenBy changes a list of members to what a request's reader may know of their records.
func (s *server) asSeenBy(r *http.Request, members []node.Member) []node.Member {
	hasToken := signedIn(r)
	for i := range members {
		m := &members[i]
		if !hasToken {
			m.Hidden = nil
		}
		for _, e := range m.Hidden {
			if m.Records += e.Records; hasExtent(*m) {
				m.Box, m.Span = m.Box.Union(e.Box), m.Span.Union(e.Span)
			} else {
				m.Box, m.Span = e.Box, e.Span
			}
		}
	}
	return members
}

// censusOf returns the properties of a member from asSeenBy. A census of a later release says nothing.
func censusOf(m node.Member) property.Census {
	census, _ := m.Properties.Unpack()
	for _, e := range m.Hidden {
		more, _ := e.Properties.Unpack()
		census = census.With(more)
	}
	return census
}

// signIn has a browser ask its user for a token, which it then sends with the map's requests. A public node asks for none otherwise.
func (s *server) signIn(w http.ResponseWriter, r *http.Request) error {
	if s.hasToken(r) {
		return toMapPage(w, r)
	}
	return askForToken(w)
}

// orNotSignedIn gives a browser whose user has cancelled the prompt a page in place of JSON. It has one link, which keeps the search.
func orNotSignedIn(link string, next handler) handler {
	page := `<!doctype html><html lang="en"><meta name="viewport" content="width=device-width"><title>Not signed in</title>` +
		`<p>You are not signed in. The password is a reader token of this node.<p>` + link +
		`<script>document.links[0].hash = location.hash</script>`
	return func(w http.ResponseWriter, r *http.Request) error {
		err := next(w, r)
		if p, is := errors.AsType[*problem](err); !is || p.status != http.StatusUnauthorized || !wantsPage(r) {
			return err
		}
		send(w, http.StatusUnauthorized, "text/html; charset=utf-8", []byte(page))
		return nil
	}
}

// signOut has a browser forget its token. Nothing makes it do that but another password for the same realm, which
// the map offers under this user's name.
func signOut(w http.ResponseWriter, r *http.Request) error {
	if user, _, _ := r.BasicAuth(); user != "signed-out" {
		return unauthorized(w, "to sign out, give any password as the user signed-out")
	}
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// parseRecord reads a record that is to be written.
func parseRecord(text []byte) (*record.Record, error) { return withValidAccess(record.Parse(text)) }

// parseRewritten is parseRecord by record.ParseRewritten.
func parseRewritten(text []byte) (*record.Record, error) {
	return withValidAccess(record.ParseRewritten(text))
}

func withValidAccess(rec *record.Record, err error) (*record.Record, error) {
	if err != nil {
		return nil, err
	}
	return rec, property.CheckAccess(rec)
}
