package hosts

import (
	"cmp"
	"fmt"
	"slices"
)

// Wanted describes the processes of a network.
type Wanted struct {
	Sizes   []int64 // of the archives, in records
	Mirrors bool
	// An archive of over ShelfRecords has shelves that each hold about that many, with their copies. Zero means no shelves.
	ShelfRecords int64
	ShelfCopies  int
}

// Deal says where each process runs.
type Deal struct {
	Hosts   []string // of the nodes, then of the mirrors, and then of the shelves, as cluster.Spec takes them
	Shelves []int    // how many each archive has
	Loads   []Load   // in the order of the servers given
}

// Load is what one host was dealt.
type Load struct {
	Host
	Members, Shelves int // a member is a node or a mirror
	Needs
}

// A process has its place in Deal.Hosts.
type process struct {
	place, archive int
	kind           kind
	Needs
}

type kind uint8

const (
	node kind = iota
	mirror
	shelf
)

// To deals the heaviest process first, each to the host that is then least loaded for its speed. An archive's shelves are in
// its node's site, on hosts that have no other process of it. Its mirror is in another site, if there are several.
func (w Wanted) To(hosts []Host) (*Deal, error) {
	d := &Deal{}
	for _, h := range hosts {
		if !h.Driver {
			d.Loads = append(d.Loads, Load{Host: h})
		}
	}
	processes := w.processes(d)
	d.Hosts = make([]string, len(processes))
	slices.SortStableFunc(processes, func(a, b process) int { return cmp.Compare(b.weight, a.weight) })
	oneSite := !slices.ContainsFunc(d.Loads, func(l Load) bool { return l.Site != d.Loads[0].Site })
	type placed struct {
		Host
		kind kind
	}
	siblings := make([][]placed, len(w.Sizes))
	var all Needs
	for _, p := range processes {
		all = all.plus(p.Needs)
	}
	for _, p := range processes {
		var best *Load
		for i := range d.Loads {
			l := &d.Loads[i]
			clashes := slices.ContainsFunc(siblings[p.archive], func(s placed) bool {
				return s.Name == l.Name || !oneSite && (s.Site == l.Site) == (s.kind == mirror || p.kind == mirror)
			})
			fits := l.DiskBytes == 0 || l.plus(p.Needs).PeakBytes() <= l.DiskBytes
			if fits && !clashes && (best == nil || l.with(p, all) < best.with(p, all)) {
				best = l
			}
		}
		if best == nil {
			return nil, fmt.Errorf("too few hosts with room, in all or in one site, for an archive of %d records with %d shelves", w.Sizes[p.archive], d.Shelves[p.archive])
		}
		best.take(p)
		d.Hosts[p.place], siblings[p.archive] = best.Name, append(siblings[p.archive], placed{best.Host, p.kind})
	}
	w.swapSome(d)
	return d, nil
}

// swapSome has every other node change places with its mirror. Otherwise the sites that are listed first would have most nodes.
func (w Wanted) swapSome(d *Deal) {
	for archive, n := 0, len(w.Sizes); w.Mirrors && archive < n; archive += 2 {
		if d.Shelves[archive] == 0 {
			d.Hosts[archive], d.Hosts[n+archive] = d.Hosts[n+archive], d.Hosts[archive]
		}
	}
}

// processes lists them in the order of their places, and sets d.Shelves.
func (w Wanted) processes(d *Deal) (all []process) {
	for _, size := range w.Sizes {
		shelves := 0
		if w.ShelfRecords > 0 && size > w.ShelfRecords {
			shelves = int((size*int64(w.ShelfCopies) + w.ShelfRecords - 1) / w.ShelfRecords)
		}
		d.Shelves = append(d.Shelves, shelves)
	}
	members, upkeep := []kind{node}, upkeepAmong(w.Sizes)
	if w.Mirrors {
		members = append(members, mirror)
	}
	for _, k := range members {
		for archive, size := range w.Sizes {
			all = append(all, process{len(all), archive, k, upkeep.plus(needsOfMember(size, d.Shelves[archive] > 0))})
		}
	}
	for archive, shelves := range d.Shelves {
		for number := range shelves {
			all = append(all, process{len(all), archive, shelf, needsOfShelf(w.Sizes[archive], w.ShelfCopies, number, shelves)})
		}
	}
	return all
}

// with returns its share of all the weight, records or bytes, whichever is most, for its speed, were the host to take a process.
func (l *Load) with(p process, all Needs) float64 {
	n := l.plus(p.Needs)
	return max(n.weight/all.weight, float64(n.Records)/float64(all.Records), float64(n.Bytes)/float64(all.Bytes)) / l.Speed
}

func (l *Load) take(p process) {
	l.Needs = l.plus(p.Needs)
	if p.kind == shelf {
		l.Shelves++
	} else {
		l.Members++
	}
}
