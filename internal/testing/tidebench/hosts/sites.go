package hosts

import (
	"cmp"
	"math"
	"slices"
)

// A Portal is a node that plans many searches.
type Portal struct {
	Archive int
	Share   float64 // of all searches
}

// portalsASite is how many of a site's first nodes count as portals. The next would plan about twice the mean of 1,000 nodes.
const portalsASite = 24

type site struct {
	name              string
	hosts, portals    int
	capacity, records float64
}

// sites gives each archive a home, for its node and its shelves.
type sites struct {
	Wanted
	shelves []int
	all     []*site
	homes   []*site // by archive
	keepers [][]int // as from firstKeepers
}

func (w Wanted) sitesOf(d *Deal) *sites {
	s := &sites{Wanted: w, shelves: d.Shelves, homes: make([]*site, len(w.Sizes)), keepers: firstKeepers(len(w.Sizes))}
	for _, l := range d.Loads {
		if s.named(l.Site) == nil {
			s.all = append(s.all, &site{name: l.Site})
		}
		at := s.named(l.Site)
		at.hosts, at.capacity = at.hosts+1, at.capacity+l.capacity
	}
	return s
}

func (s *sites) named(name string) *site {
	if at := slices.IndexFunc(s.all, func(s *site) bool { return s.name == name }); at >= 0 {
		return s.all[at]
	}
	return nil
}

// suits reports whether a process may run in a site.
func (s *sites) suits(p process, name string) bool {
	if home := s.homes[p.archive]; home != nil {
		return len(s.all) == 1 || (home.name == name) != (p.kind == mirror)
	}
	if s.shelves[p.archive] == 0 {
		return true
	}
	// A head goes wherever its host is best, unless that site then has far more than another would.
	const mostAhead = 1.5
	with := func(at *site) float64 { return (at.records + float64(s.Sizes[p.archive])) / at.capacity }
	at, emptiest := s.named(name), s.least(p.archive, with)
	return emptiest == nil || at.hosts > s.shelves[p.archive] && with(at) <= mostAhead*with(emptiest)
}

// settle does nothing if the archive has a home, or the site is nil.
func (s *sites) settle(archive int, at *site) {
	if at != nil && s.homes[archive] == nil {
		if s.homes[archive] = at; s.shelves[archive] > 0 {
			at.records += float64(s.Sizes[archive])
		}
	}
}

// least returns the site that has least of something, among any that have hosts for an archive's shelves.
func (s *sites) least(archive int, has func(*site) float64) (best *site) {
	for _, at := range s.all {
		if at.hosts > s.shelves[archive] && (best == nil || has(at) < has(best)) {
			best = at
		}
	}
	return best
}

// settlePortals deals the first archives to the sites in turn, so that their places there are known.
func (s *sites) settlePortals() (portals []Portal) {
	for archive := 0; s.BusyPlanners && archive < min(portalsASite*len(s.all), len(s.Sizes)/2); archive++ {
		portal := Portal{Archive: archive}
		if at := s.least(archive, func(at *site) float64 { return float64(at.portals) }); at != nil {
			portal.Share = shareOfPlanner(at.portals, len(s.Sizes)/len(s.all)) / float64(len(s.all))
			at.portals++
			s.settle(archive, at)
		}
		portals = append(portals, portal)
	}
	return portals
}

// settleRest deals the other archives with shelves, and the keepers, the largest first, so that the sites get records in proportion to their
// capacity. A keeper gets a site that has none of its group.
func (s *sites) settleRest() {
	var rest []int
	for archive, shelves := range s.shelves {
		if shelves > 0 || s.keepers[archive] != nil {
			rest = append(rest, archive)
		}
	}
	slices.SortStableFunc(rest, func(a, b int) int { return cmp.Compare(s.Sizes[b], s.Sizes[a]) })
	for _, archive := range rest {
		s.settle(archive, s.least(archive, func(at *site) float64 {
			load := (at.records + float64(s.Sizes[archive])) / at.capacity
			if slices.ContainsFunc(s.keepers[archive], func(fellow int) bool { return s.homes[fellow] == at }) {
				load += math.MaxInt64
			}
			return load
		}))
	}
}

// shareOfPlanner returns the share of its site's searches that driver.FavourFirstNodes gives a node, by its place from 0.
func shareOfPlanner(place, nodes int) float64 {
	return math.Log(float64(place+2)/float64(place+1)) / math.Log(float64(max(nodes, 1)+1))
}
