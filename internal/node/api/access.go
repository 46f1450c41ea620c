package api

import (
	"context"
	"crypto/subtle"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/node"
	"tidewater/internal/node/port"
)

// requireTokenHeader asks for a 401 in place of the public records, if the request has no valid token. Without it a node
// that needs no token ignores a wrong one, which may be another member's, or the password of a proxy.
const requireTokenHeader = "Tidewater-Require-Token"

// hasTokenHeader marks the reply to a read whose token was valid.
const hasTokenHeader = "Tidewater-Has-Token"

// forReaders is forSearchers for a read that has no deadline.
func (s *server) forReaders(next handler) handler {
	admit := s.forSearchers(next)
	return func(w http.ResponseWriter, r *http.Request) error {
		port.NoWrite(r)
		if err := s.confirmToken(r); err != nil {
			return err
		}
		return admit(w, r)
	}
}

// forSearchers lets in anyone on a public node, the holders of a token where there is a file of reader tokens,
// and otherwise only programs on this machine. Next must read by inTurn, which confirms the token within the deadline.
func (s *server) forSearchers(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		port.NoWrite(r)
		hasToken := s.hasToken(r)
		if hasToken {
			w.Header().Set(hasTokenHeader, "true")
			r = r.WithContext(context.WithValue(r.Context(), signedInKey{}, true))
		}
		switch {
		case len(r.Header[requireTokenHeader]) > 0 && !hasToken:
			return s.refuseToken(w, "this node does not know that token: give a reader token or the write token of this node, or none if it needs none")
		case s.cfg.Public:
		case s.cfg.Current().ReaderTokens != nil:
			if !hasToken {
				return s.refuseToken(w, needsReaderToken)
			}
		case !namesLoopback(r):
			// A web page could reach the port through a name of its own that resolves here.
			return problemf(http.StatusForbidden, "this node is private: reach it as localhost, or give it reader tokens")
		case forwardedBy(r) != "", !hasToken:
			if why := whyNotLocal(r); why != "" {
				return problemf(http.StatusForbidden, "this node is private, and %s: give the node reader tokens", why)
			}
		}
		return next(w, r)
	}
}

type signedInKey struct{}

// signedIn reports whether a read was let in with a token. Its view is chosen by that, whatever has become of the token since.
func signedIn(r *http.Request) bool { return r.Context().Value(signedInKey{}) != nil }

const needsReaderToken = "this node needs a reader token, as Authorization: Bearer TOKEN or as a password"

func askForToken(w http.ResponseWriter) error { return unauthorized(w, needsReaderToken) }

const noTokensYet = "this mirror has yet to get its node's tokens"

// refuseToken is unauthorized, unless this is a mirror that cannot tell yet.
func (s *server) refuseToken(w http.ResponseWriter, why string) error {
	if s.cfg.LacksTokens() {
		return s.unprepared(noTokensYet)
	}
	return unauthorized(w, why)
}

func unauthorized(w http.ResponseWriter, why string) error {
	w.Header()["Www-Authenticate"] = []string{`Basic realm="Tidewater"`, "Bearer"}
	return problemf(http.StatusUnauthorized, "%s", why)
}

// validToken returns the request's token if it is a reader's or the writer's, and otherwise "".
func (s *server) validToken(r *http.Request) string {
	given, current := bearer(r), s.cfg.Current()
	if _, password, ok := r.BasicAuth(); ok { // what browsers and GIS programs can send
		given = password
	}
	matches := func(token string) bool { return sameToken(given, token) }
	if given == "" || !matches(current.WriteToken) && !slices.ContainsFunc(current.ReaderTokens, matches) {
		return ""
	}
	if mirror, is := s.node.(tokenBorrower); is && mirror.Revoked(given) {
		return ""
	}
	return given
}

// tokenBorrower is a Node whose tokens are another machine's, and can be revoked there.
type tokenBorrower interface {
	ConfirmTokens(context.Context) error
	Revoked(token string) bool
}

var _ tokenBorrower = (*node.Mirror)(nil)

// confirmToken refuses a request whose token may have been revoked without this machine's knowledge.
func (s *server) confirmToken(r *http.Request) error {
	if mirror, is := s.node.(tokenBorrower); is && s.hasToken(r) {
		if err := mirror.ConfirmTokens(r.Context()); err != nil {
			return problemf(http.StatusServiceUnavailable, "%v", err)
		}
	}
	return nil
}

// confirmTokenBy is confirmToken for a search, which has been let in already, and cannot wait beyond a time.
func (s *server) confirmTokenBy(r *http.Request, hasToken bool, latest time.Time) error {
	if mirror, is := s.node.(tokenBorrower); is && hasToken {
		ctx, cancel := context.WithDeadline(r.Context(), latest)
		defer cancel()
		if err := mirror.ConfirmTokens(ctx); err != nil {
			return err
		}
	}
	if hasToken && !s.hasToken(r) {
		return errors.New("that token has just been revoked")
	}
	return nil
}

// forMonitors lets in the readers who are no visitors. A mirror lets in every local program, and waits for no news of its
// tokens, since its metrics matter most while it hears nobody.
func (s *server) forMonitors(next handler) handler {
	next = s.forInsiders(next)
	return func(w http.ResponseWriter, r *http.Request) error {
		if port.NoWrite(r); s.cfg.OfMirror {
			return next(w, r)
		}
		return s.forReaders(next)(w, r)
	}
}

// forWriter is forOwnArchive for a write, which the machine that leads must make.
func (s *server) forWriter(next handler, flags ...string) handler {
	return s.forOwnArchive(s.atLeader(next, s.forwardWrite), flags...)
}

// forOwnArchive lets in the holder of the write token, for this node's own archive. The URL may have no parameters but flags.
func (s *server) forOwnArchive(next handler, flags ...string) handler {
	return s.forOperator(func(w http.ResponseWriter, r *http.Request) error {
		if archive := r.PathValue("archive"); archive != s.cfg.Archive {
			return problemf(http.StatusForbidden, "this node holds %s; writes to %.80q go to that archive's own node", s.cfg.Archive, archive)
		}
		if err := checkFlags(r, flags...); err != nil {
			return err
		}
		defer port.EndWrite(r)
		w, r = withQueue(w, r)
		return s.admitUpload(w, r, next)
	})
}

// forOperator admits only the holder of the write token.
func (s *server) forOperator(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := s.confirmToken(r); err != nil {
			return err
		}
		if s.cfg.LacksTokens() {
			return problemf(http.StatusServiceUnavailable, noTokensYet)
		}
		if !sameToken(bearer(r), s.cfg.Current().WriteToken) || !s.hasToken(r) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			return problemf(http.StatusUnauthorized, "this needs the node's write token, as Authorization: Bearer TOKEN")
		}
		return next(w, r)
	}
}

func bearer(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

func sameToken(given, token string) bool {
	return token != "" && subtle.ConstantTimeCompare([]byte(given), []byte(token)) == 1
}

// allowOrigin lets pages from anywhere use a public node.
func (s *server) allowOrigin(h http.Header, r *http.Request) {
	if !s.cfg.Public {
		return
	}
	h.Set("Access-Control-Allow-Origin", "*")
	switch r.Method {
	case http.MethodOptions:
		h.Set("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
		h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match, If-None-Match, Prefer, "+requireTokenHeader)
		h.Set("Access-Control-Max-Age", "3600")
	default:
		if r.Header.Get("Origin") != "" {
			h.Set("Access-Control-Expose-Headers", writeHeader+", Location, ETag")
		}
	}
}
