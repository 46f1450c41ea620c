package api

import (
	"fmt"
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

// whyNotLocal says why a request from this machine may have come through a proxy, or returns "". A service's clients are
// looked for each time, since a proxy uses one connection for many.
func whyNotLocal(r *http.Request) string {
	if sign := forwardedBy(r); sign != "" {
		return fmt.Sprintf("%.60s shows that the request came through a proxy", sign)
	}
	relays := port.SenderOf(r).Relays
	if r.URL.Path == "/metrics" { // a monitor is a service with local clients too
		relays = port.SenderOf(r).RelaysVisitor
	}
	switch relayed, err := relays(); {
	case err != nil:
		return fmt.Sprintf("the kernel does not say which program sent the request (%v)", err)
	case relayed:
		return "its sender, a service with clients of its own, shows that the request came through a proxy"
	}
	return ""
}

// isLocal reports whether a program on this machine sent a request in its own name.
func isLocal(r *http.Request) bool {
	from, own := addressIn(r.RemoteAddr), ownAddress(r)
	return (from.IsLoopback() || from == own) && (namesLoopback(r) || hostOf(r) == own.String()) && whyNotLocal(r) == ""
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
