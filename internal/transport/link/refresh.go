package link

import (
	"net/netip"
	"time"
)

// Among many hosts a network may keep state only for the pairs that are talking, as tunnels and tables of neighbours do. A packet
// after half a minute of silence then waits while that is made again, for longer than a search can. So a host that has been sent
// nothing for refreshAfter is pinged, on one of its links, and its pong does the same for the way back. Searches leave few such hosts.
const (
	// RefreshFrom is the least number of other members' hosts among which that is done.
	RefreshFrom  = 250
	refreshAfter = 20 * time.Second
	// The hosts are looked at in refreshParts, one every refreshStep.
	refreshParts, refreshStep = 5, time.Second
)

// hostsToRefresh returns the links by host, or nil if there are few hosts.
func hostsToRefresh(links []*link) (hosts [][]*link) {
	places := map[string]int{}
	for _, l := range links {
		if l == nil {
			continue
		}
		host := hostOf(l.addr)
		if addr, _ := netip.ParseAddr(host); addr.IsLoopback() {
			continue
		}
		if _, known := places[host]; !known {
			places[host], hosts = len(hosts), append(hosts, nil)
		}
		hosts[places[host]] = append(hosts[places[host]], l)
	}
	if len(hosts) < RefreshFrom {
		return nil
	}
	return hosts
}

// refresh pings the silent hosts of one part. A poor line is spared that, and a machine that cannot be dialled has TCP's probes.
func (m *Core) refresh(now time.Duration) {
	hosts := m.table.Load().hosts
	if hosts == nil {
		return
	}
	m.refresher.by(now, now+refreshStep)
	if isPoor(m.pacer.rate.Load()) || m.standing.Load().outboundOnly {
		return
	}
	for i := int(now/refreshStep) % refreshParts; i < len(hosts); i += refreshParts {
		silentLink(hosts[i], now).withSession(func(s *session) { s.pingLocked(now) })
	}
}

// silentLink returns the link on which a host should be pinged, or nil.
func silentLink(host []*link, now time.Duration) (found *link) {
	for _, l := range host {
		if now-time.Duration(l.sentAt.Load()) < refreshAfter {
			return nil
		}
		if l.proven.Load() && l.reachable.Load() && !isPoor(int64(load(l.uplink.Load()).rate())) && l.server.Load().is(flowing) {
			found = l
		}
	}
	return found
}
