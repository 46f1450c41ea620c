package placement

import (
	"cmp"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// near is the round trip below which two members are in one site.
const near = 15 * time.Millisecond

// Site returns the name of the node's site, or 0.
func (pl *Placer) Site() pledge.Site { return pl.site }

// FindSite gives the node's site the name that most of the members near it use, itself included. Those that have none yet count
// for the first of them in the roster, once the round trips to all earlier members are measured. Question has one measured.
//
// A link that was measured on a busy machine can seem long for hours. So no single link decides, or one site would have several names.
func (pl *Placer) FindSite(v *view.State, r *roster.Roster, question func(wire.NodeID)) {
	var first pledge.Site
	votes, measuring := map[pledge.Site]int{}, false
	for i := range r.Members {
		id, name := r.Members[i].ID, pl.site
		if id != pl.Self {
			link, limit := pl.Net.Path(id.FirstMachine()), near
			if name, _ = siteOf(v, id); name != 0 && name == pl.site {
				limit *= 2
			}
			if link.State != wire.Down && link.RTT == 0 && first == 0 && !measuring {
				question(id)
				measuring = true
			}
			if link.State == wire.Down || link.RTT == 0 || link.RTT >= limit {
				continue
			}
		}
		if first == 0 && !measuring {
			first = pledge.SiteOf(id)
		}
		votes[cmp.Or(name, first)]++
	}
	delete(votes, 0)
	for name, count := range votes {
		if most := votes[pl.site]; count > most || count == most && name < pl.site {
			pl.site = name
		}
	}
}

// siteOf returns the names that a member gives its site and its region, or zeros.
func siteOf(v *view.State, id wire.NodeID) (pledge.Site, pledge.Region) {
	if m := v.Entry(id).Manifest; m != nil {
		return m.Standing.Site, m.Standing.Region
	}
	return 0, 0
}

// centre returns the site and the region that more than half of the members name, or zeros.
func centre(v *view.State) (site pledge.Site, region pledge.Region) {
	inSite, inRegion, half := map[pledge.Site]int{}, map[pledge.Region]int{}, len(v.Roster.Members)/2
	for i := range v.Entries {
		s, r := siteOf(v, wire.NodeID(i))
		if inSite[s]++; s != 0 && inSite[s] > half {
			site = s
		}
		if inRegion[r]++; r != 0 && inRegion[r] > half {
			region = r
		}
	}
	return site, region
}
