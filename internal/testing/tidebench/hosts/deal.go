package hosts

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/testing/tidebench/sorted"
)

// Wanted describes the processes of a network.
type Wanted struct {
	Sizes []int64 // of the archives, in records
	// Bytes has what a record of each takes, or is nil for sorted.UsualBytes.
	Bytes   []sorted.RecordBytes
	Mirrors bool
	// An archive of over ShelfRecords has shelves that each hold about that many, with their copies. Zero means no shelves.
	ShelfRecords int64
	ShelfCopies  int
}

// Deal says where each process runs.
type Deal struct {
	Hosts   []string // of the nodes, then of the mirrors, and then of the shelves, as cluster.Spec takes them
	Disks   []int    // likewise: which of its host's disks each is on
	Shelves []int    // how many each archive has
	Loads   []Load   // in the order of the servers given
}

// Load is what one host was dealt.
type Load struct {
	Host
	Members, Shelves int // a member is a node or a mirror
	Needs
	// Reserves has, by disk, the bytes that are foreseen for other files than segments.
	Reserves map[int]int64
	capacity float64
	onDisk   []Needs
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

// To deals the heaviest process first, each to the host that is then least loaded. If they do not fit so, it begins again with those
// that need most disk. An archive's shelves are in its node's site, on hosts that have no other process of it. Its mirror is
// in another site, if there are several. Only with one copy, and fewer servers than shelves, does a host have several of them.
func (w Wanted) To(hosts []Host) (*Deal, error) {
	if d, err := w.deal(hosts, func(p process, all Needs) float64 { return p.shareOf(all) }); err == nil {
		return d, nil
	}
	return w.deal(hosts, func(p process, _ Needs) float64 { return float64(p.PeakBytes()) })
}

func (w Wanted) deal(hosts []Host, rank func(p process, all Needs) float64) (*Deal, error) {
	d := &Deal{}
	for _, h := range hosts {
		if !h.Driver {
			d.Loads = append(d.Loads, Load{Host: h, Reserves: map[int]int64{}, onDisk: make([]Needs, len(h.Disks))})
		}
	}
	d.setCapacities()
	processes := w.processes(d)
	d.Hosts, d.Disks = make([]string, len(processes)), make([]int, len(processes))
	var all Needs
	for _, p := range processes {
		all = all.plus(p.Needs)
	}
	slices.SortStableFunc(processes, func(a, b process) int { return cmp.Compare(rank(b, all), rank(a, all)) })
	homes, several := w.homes(d)
	used := make([][]*Load, len(w.Sizes)) // by archive
	for _, p := range processes {
		var best *Load
		for i := range d.Loads {
			l, home := &d.Loads[i], homes[p.archive]
			suits := home == "" || !several || (l.Site == home) != (p.kind == mirror)
			if suits && l.diskFor(p) >= 0 && (best == nil || l.with(p, all) < best.with(p, all)) && w.mayJoin(d, p, l, used[p.archive]) {
				best = l
			}
		}
		if best == nil {
			return nil, fmt.Errorf("too few hosts with room, in all or in one site, for an archive of %d records with %d shelves. All need %.1f GB, and more in the load",
				w.Sizes[p.archive], d.Shelves[p.archive], float64(all.Bytes)/1e9)
		}
		d.Hosts[p.place], d.Disks[p.place], used[p.archive] = best.Name, best.take(p), append(used[p.archive], best)
		homes[p.archive] = cmp.Or(homes[p.archive], best.Site) // a node comes before its mirror
	}
	w.swapSome(d)
	return d, nil
}

// mayJoin reports whether a host may take a process, beside those of its archive that are dealt.
func (w Wanted) mayJoin(d *Deal, p process, l *Load, used []*Load) bool {
	most, has := 1, 0
	if others := len(d.Loads) - 1; p.kind == shelf && w.ShelfCopies == 1 && others > 0 && d.Hosts[p.archive] != l.Name {
		most = (d.Shelves[p.archive] + others - 1) / others
	}
	for _, other := range used {
		if other == l {
			has++
		}
	}
	return has < most
}

// homes gives each archive with shelves a site, the largest first, so that the sites get records in proportion to their capacity.
func (w Wanted) homes(d *Deal) (homes []string, several bool) {
	type site struct {
		name           string
		hosts          int
		speed, records float64
	}
	var sites []site
	for _, l := range d.Loads {
		at := slices.IndexFunc(sites, func(s site) bool { return s.name == l.Site })
		if at < 0 {
			at, sites = len(sites), append(sites, site{name: l.Site})
		}
		sites[at].hosts, sites[at].speed = sites[at].hosts+1, sites[at].speed+l.capacity
	}
	homes, archives := make([]string, len(w.Sizes)), make([]int, len(w.Sizes))
	for i := range archives {
		archives[i] = i
	}
	slices.SortStableFunc(archives, func(a, b int) int { return cmp.Compare(w.Sizes[b], w.Sizes[a]) })
	for _, archive := range archives {
		var best *site
		size := float64(w.Sizes[archive])
		for i := range sites {
			if s := &sites[i]; s.hosts > d.Shelves[archive] && (best == nil || (s.records+size)/s.speed < (best.records+size)/best.speed) {
				best = s
			}
		}
		if best != nil && d.Shelves[archive] > 0 {
			homes[archive], best.records = best.name, best.records+size
		}
	}
	return homes, len(sites) > 1
}

// swapSome has every other node change places with its mirror. Otherwise the sites that are listed first would have most nodes.
func (w Wanted) swapSome(d *Deal) {
	for archive, n := 0, len(w.Sizes); w.Mirrors && archive < n; archive += 2 {
		if d.Shelves[archive] == 0 {
			d.Hosts[archive], d.Hosts[n+archive] = d.Hosts[n+archive], d.Hosts[archive]
			d.Disks[archive], d.Disks[n+archive] = d.Disks[n+archive], d.Disks[archive]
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
			all = append(all, process{len(all), archive, k, upkeep.plus(needsOfMember(size, w.bytesOf(archive), d.Shelves[archive] > 0, w.Mirrors))})
		}
	}
	for archive, shelves := range d.Shelves {
		for number := range shelves {
			all = append(all, process{len(all), archive, shelf, needsOfShelf(w.Sizes[archive], w.bytesOf(archive), w.ShelfCopies, number, shelves)})
		}
	}
	return all
}

func (w Wanted) bytesOf(archive int) sorted.RecordBytes {
	if w.Bytes == nil {
		return sorted.UsualBytes
	}
	return w.Bytes[archive]
}

// setCapacities goes by cores, since memory does, and a disk is as fast on every machine. A speed is measured in seconds, and only
// half of what it shows lasts. So a host that seems fast gets no more for that, and one that seems slow a little less.
func (d *Deal) setCapacities() {
	var speeds []float64
	for _, l := range d.Loads {
		speeds = append(speeds, l.Speed/float64(l.Cores))
	}
	slices.Sort(speeds)
	for i := range d.Loads {
		l := &d.Loads[i]
		l.capacity = float64(l.Cores) * math.Sqrt(min(l.Speed/float64(l.Cores)/speeds[len(speeds)/2], 1))
	}
}

// with returns how loaded the host would be, were it to take a process.
func (l *Load) with(p process, all Needs) float64 { return l.plus(p.Needs).shareOf(all) / l.capacity }

// slackShare is the share of each disk that is not dealt, since the estimates may be wrong.
const slackShare = 32

// diskFor returns the first of the host's disks that has room for a process, or a negative number.
func (l *Load) diskFor(p process) int {
	for disk, free := range l.Disks {
		if l.onDisk[disk].plus(p.Needs).PeakBytes() <= free-free/slackShare {
			return disk
		}
	}
	return -len(l.Disks) // with none listed there is no limit
}

func (l *Load) take(p process) (disk int) {
	if disk = l.diskFor(p); l.Disks != nil {
		l.onDisk[disk] = l.onDisk[disk].plus(p.Needs)
		l.Reserves[disk] = l.onDisk[disk].Bytes - l.onDisk[disk].Segments
	}
	if l.Needs = l.plus(p.Needs); p.kind == shelf {
		l.Shelves++
	} else {
		l.Members++
	}
	return disk
}
