package api

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"tidewater/internal/model/schema"
	"tidewater/internal/node/port"
)

// What programs on the node's own machine may read with no token.

func hostOf(r *http.Request) string { return (&url.URL{Host: r.Host}).Hostname() }

func namesLoopback(r *http.Request) bool {
	return strings.EqualFold(hostOf(r), "localhost") || net.ParseIP(hostOf(r)).IsLoopback()
}

// ownAddress returns the address at which a request arrived.
func ownAddress(r *http.Request) netip.Addr {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return local.AddrPort().Addr().Unmap()
}

// proxiedBy returns what shows that a request came through a proxy, or "".
func proxiedBy(r *http.Request) string {
	relayed := port.Relayed
	if r.URL.Path == "/metrics" { // a monitor is a service with local clients too
		relayed = port.RelayedVisitor
	}
	if sign := forwardedBy(r); sign != "" || !relayed(r) {
		return sign
	}
	return "its sender, a service with clients of its own,"
}

// isLocal reports whether a program on this machine sent a request in its own name.
func isLocal(r *http.Request) bool {
	from, own := addressIn(r.RemoteAddr), ownAddress(r)
	return (from.IsLoopback() || from == own) && (namesLoopback(r) || hostOf(r) == own.String()) && proxiedBy(r) == ""
}

// forInsiders keeps out visitors, who come from other machines with no token.
func (s *server) forInsiders(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !s.hasToken(r) && !isLocal(r) {
			return unauthorized(w, "from another machine this needs a reader token or the write token, as Authorization: Bearer TOKEN")
		}
		return next(w, r)
	}
}

// shelvesFor returns the archive's shelves, for a visitor without their addresses or the texts that name those.
func (s *server) shelvesFor(r *http.Request) *schema.Shelves {
	shelves := s.node.Shelves()
	if shelves == nil || signedIn(r) || isLocal(r) {
		return shelves
	}
	shown := *shelves
	shown.Shelves, shown.Work, shown.Problems = slices.Clone(shown.Shelves), []string{}, []string{}
	for i := range shown.Shelves {
		shown.Shelves[i].Addr = ""
	}
	return &shown
}
