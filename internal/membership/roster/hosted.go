package roster

import (
	"crypto/ed25519"
	"encoding/hex"
	"net"
	"slices"
)

// HostedAddr is NoAddr for a mirror that the member with a key hosts.
func HostedAddr(mirror, host ed25519.PublicKey) string {
	return hex.EncodeToString(mirror[:8]) + ".at." + NoAddr(host)
}

// ShowsHost reports whether any step has given a mirror its HostedAddr, whatever its address is now.
func (r *Roster) ShowsHost(mirror, host ed25519.PublicKey) bool {
	addr := HostedAddr(mirror, host)
	return slices.ContainsFunc(r.entries, func(e *entry) bool { return e.step.Addr == addr })
}

// GuestsOf returns the archives whose mirrors a present or former member is known to host: by HostedAddr, or as the only member at their host.
func (r *Roster) GuestsOf(host *Member) (guests []string) {
	atHost := func(addr string) bool {
		name, _, _ := net.SplitHostPort(addr)
		own, _, _ := net.SplitHostPort(host.Addr())
		return name == own
	}
	shared := slices.ContainsFunc(r.Members, func(m Member) bool { return m.ID != host.ID && atHost(m.Addr()) })
	for _, m := range r.Members {
		mirror := m.Mirror()
		if m.ID == host.ID || mirror.Key == nil {
			continue
		}
		if mirror.Addr() == HostedAddr(mirror.Key, host.Key) || r.ShowsHost(mirror.Key, host.Key) || !shared && atHost(mirror.Addr()) {
			guests = append(guests, m.Archive)
		}
	}
	return guests
}
