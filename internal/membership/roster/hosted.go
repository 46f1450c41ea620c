package roster

import (
	"crypto/ed25519"
	"encoding/hex"
	"net"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
)

const hostedAt = ".at."

// HostedAddr is NoAddr for a mirror that the member with a key hosts.
func HostedAddr(mirror, host ed25519.PublicKey) string {
	return hex.EncodeToString(mirror[:8]) + hostedAt + NoAddr(host)
}

// hostIn returns the member that a HostedAddr names.
func (r *Roster) hostIn(addr string) (*Member, bool) {
	_, hosts, hosted := strings.Cut(addr, hostedAt)
	if !hosted || !IsNoAddr(addr) {
		return nil, false
	}
	i, found := slices.BinarySearchFunc(r.byKey, hosts, func(i int32, addr string) int { return strings.Compare(NoAddr(r.Members[i].Key), addr) })
	if !found {
		return nil, false
	}
	return &r.Members[r.byKey[i]], true
}

// hostedAddrs has a HostedAddr for each of some mirrors' keys.
type hostedAddrs map[string]string

func (h hostedAddrs) shows(mirror, host ed25519.PublicKey) bool {
	addr, hosted := h[string(mirror)]
	return hosted && addr == HostedAddr(mirror, host)
}

// lastHostedAddrs returns the last that each mirror was given, whatever its address is now.
func (r *Roster) lastHostedAddrs() hostedAddrs {
	last := hostedAddrs{}
	note := func(key ed25519.PublicKey, addr string) {
		if IsNoAddr(addr) && strings.Contains(addr, hostedAt) {
			last[string(key)] = addr
		}
	}
	for _, m := range r.charter.Members {
		note(m.Mirror().Key, m.Mirror().Addr())
	}
	for _, e := range r.entries {
		note(e.step.Key, e.step.Addr)
	}
	return last
}

// ShowsHost reports whether a mirror was last admitted as one that the member with a key hosts.
func (r *Roster) ShowsHost(mirror, host ed25519.PublicKey) bool {
	return r.lastHostedAddrs().shows(mirror, host)
}

// GuestsOf returns the archives whose mirrors a present or former member is known to host: by HostedAddr, or as the only member at their host.
func (r *Roster) GuestsOf(host *Member) (guests []string) {
	atHost := func(addr string) bool {
		name, _, _ := net.SplitHostPort(addr)
		own, _, _ := net.SplitHostPort(host.Addr())
		return name == own
	}
	last := r.lastHostedAddrs()
	shared := slices.ContainsFunc(r.Members, func(m Member) bool { return m.ID != host.ID && atHost(m.Addr()) })
	for _, m := range r.Members {
		mirror := m.Mirror()
		if m.ID == host.ID || mirror.Key == nil {
			continue
		}
		if last.shows(mirror.Key, host.Key) || !shared && atHost(mirror.Addr()) {
			guests = append(guests, m.Archive)
		}
	}
	return guests
}

// RemovedHosts returns the removed members that host a mirror which is still admitted, by the last HostedAddr that it was given.
// They have only their ID, name and key.
func (r *Roster) RemovedHosts() (hosts []*Member) {
	last := r.lastHostedAddrs()
	for _, gone := range r.removed {
		if slices.ContainsFunc(r.Members, func(m Member) bool { return last.shows(m.Mirror().Key, gone.key) }) {
			hosts = append(hosts, &Member{ID: gone.id, Archive: gone.archive, Key: gone.key})
		}
	}
	return hosts
}

// Stranded returns the mirrors that are still admitted though their hosts are removed. Those have their keys, so no machine keeps a link with one.
func (r *Roster) Stranded() map[wire.MachineID]bool {
	stranded, last := map[wire.MachineID]bool{}, r.lastHostedAddrs()
	for i := range r.Members {
		mirror := r.Members[i].Mirror()
		if slices.ContainsFunc(r.removed, func(gone removal) bool { return last.shows(mirror.Key, gone.key) }) {
			stranded[mirror.ID] = true
		}
	}
	return stranded
}

// LastNamed returns the member that has an archive's name, or else the last that had it, as it was before its removal.
func (r *Roster) LastNamed(archive string) (*Member, bool) {
	m, stays := r.ByArchive(archive)
	if keys := r.RemovedKeys(archive); !stays && len(keys) > 0 {
		return r.At(r.removedBy(keys[len(keys)-1]) - 1).ByArchive(archive)
	}
	return m, stays
}
