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
	Loads   []Load   // in the order of the hosts given
}

// Load is what one host was dealt.
type Load struct {
	Host
	Members, Shelves int // a member is a node or a mirror
	Records          int64
	weight           float64
}

// A process has its place in Deal.Hosts.
type process struct {
	place, archive int
	kind           kind
	records        int64
	weight         float64
}

type kind uint8

const (
	node kind = iota
	mirror
	shelf
)

// memberWeight is how many mean archives' records cost as much as a member does by planning, gossip and witnessing alone.
const memberWeight = 1.0

// To deals the heaviest process first, each to the host that is then least loaded for its cores. An archive's shelves are in
// its node's site, on hosts that have no other process of it. Its mirror is in another site, if there are several.
func (w Wanted) To(hosts []Host) (*Deal, error) {
	d := &Deal{}
	for _, h := range hosts {
		d.Loads = append(d.Loads, Load{Host: h})
	}
	processes := w.processes(d)
	d.Hosts = make([]string, len(processes))
	slices.SortStableFunc(processes, func(a, b process) int { return cmp.Compare(b.weight, a.weight) })
	oneSite := !slices.ContainsFunc(hosts, func(h Host) bool { return h.Site != hosts[0].Site })
	type placed struct {
		Host
		kind kind
	}
	siblings := make([][]placed, len(w.Sizes))
	var all process
	for _, p := range processes {
		all.weight, all.records = all.weight+p.weight, all.records+p.records
	}
	for _, p := range processes {
		var best *Load
		for i := range d.Loads {
			l := &d.Loads[i]
			clashes := slices.ContainsFunc(siblings[p.archive], func(s placed) bool {
				return s.Name == l.Name || !oneSite && (s.Site == l.Site) == (s.kind == mirror || p.kind == mirror)
			})
			if !clashes && (best == nil || l.with(p, all) < best.with(p, all)) {
				best = l
			}
		}
		if best == nil {
			return nil, fmt.Errorf("too few hosts, in all or in one site, for an archive of %d records with %d shelves", w.Sizes[p.archive], d.Shelves[p.archive])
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
	var mean float64
	for _, size := range w.Sizes {
		mean += float64(size) / float64(len(w.Sizes))
		shelves := 0
		if w.ShelfRecords > 0 && size > w.ShelfRecords {
			shelves = int((size*int64(w.ShelfCopies) + w.ShelfRecords - 1) / w.ShelfRecords)
		}
		d.Shelves = append(d.Shelves, shelves)
	}
	members := []kind{node}
	if w.Mirrors {
		members = append(members, mirror)
	}
	for _, k := range members {
		for archive, size := range w.Sizes {
			p := process{place: len(all), archive: archive, kind: k, records: size, weight: memberWeight*mean + float64(size)}
			if d.Shelves[archive] > 0 { // it holds no records, but passes on every ask, and needs room for its folds
				p.records, p.weight = 0, memberWeight*mean+float64(size)/5
			}
			all = append(all, p)
		}
	}
	for archive, shelves := range d.Shelves {
		for range shelves {
			records := w.Sizes[archive] * int64(w.ShelfCopies) / int64(shelves)
			all = append(all, process{place: len(all), archive: archive, kind: shelf, records: records, weight: float64(records)})
		}
	}
	return all
}

// with returns each core's share of all the weight, or of all the records if that is more, were the host to take a process.
func (l *Load) with(p, all process) float64 {
	return max((l.weight+p.weight)/all.weight, float64(l.Records+p.records)/float64(all.records)) / float64(l.Cores)
}

func (l *Load) take(p process) {
	l.weight, l.Records = l.weight+p.weight, l.Records+p.records
	if p.kind == shelf {
		l.Shelves++
	} else {
		l.Members++
	}
}
