package hosts

import (
	"cmp"
	"errors"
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
	// BusyPlanners says that the first nodes of each site get most of its searches.
	BusyPlanners bool
	// Spares is how many of the worst servers get nothing, if the others have room for all.
	Spares int
}

// Deal says where each process runs.
type Deal struct {
	Hosts   []string // of the nodes, then of the mirrors, and then of the shelves, as cluster.Spec takes them
	Disks   []int    // likewise: which of its host's disks each is on
	Shelves []int    // how many each archive has
	Loads   []Load   // in the order of the servers given
	Spares  []Host   // which have no load, the worst first
	Portals []Portal // the busiest first
}

// Load is what one host was dealt.
type Load struct {
	Host
	Members, Shelves int // a member is a node or a mirror
	Needs
	// Reserves has, by disk, the bytes that are foreseen for other files than segments.
	Reserves map[int]int64
	unsteady float64 // the load that it seems to have for that
	capacity float64
	pace     float64 // its capacity for the load
	onDisk   []Needs
}

// A process has its place in Deal.Hosts.
type process struct {
	place, archive int
	kind           kind
	often          bool // many searches wait for it
	Needs
}

type kind uint8

const (
	node kind = iota
	mirror
	shelf
)

// To deals the heaviest process first, each to the host that is then least loaded. If they do not fit so, it begins again, and
// has all but the heaviest members follow in the order of their disk. An archive's shelves are in its node's site, on hosts that
// have no other process of it. Its mirror is in another site, if there are several. Only with one copy, and fewer servers than
// shelves, does a host have several of them.
func (w Wanted) To(hosts []Host) (d *Deal, err error) {
	servers := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Driver })
	if len(servers) == 0 {
		return nil, errors.New("there is no server")
	}
	worst := Worst(servers)
	for spares := min(w.Spares, (len(servers)-1)/3); ; spares = spares * 3 / 4 {
		left := slices.DeleteFunc(slices.Clone(servers), func(h Host) bool {
			return slices.ContainsFunc(worst[:spares], func(spare Host) bool { return spare.Name == h.Name })
		})
		for _, byDisk := range []bool{false, true} {
			if d, err = w.deal(left, byDisk); err == nil {
				d.Spares = worst[:spares]
				return d, nil
			}
		}
		if spares == 0 {
			return nil, err
		}
	}
}

func (w Wanted) deal(servers []Host, byDisk bool) (*Deal, error) {
	d, cores := &Deal{Shelves: w.shelves()}, 0
	for _, h := range servers {
		d.Loads, cores = append(d.Loads, Load{Host: h, Reserves: map[int]int64{}, onDisk: make([]Needs, len(h.Disks))}), cores+h.Cores
	}
	d.setCapacities()
	sites := w.sitesOf(d)
	d.Portals = sites.settlePortals()
	processes := w.processes(d, sites.keepers)
	d.Hosts, d.Disks = make([]string, len(processes)), make([]int, len(processes))
	var all Needs
	for _, p := range processes {
		all = all.plus(p.Needs)
	}
	var heavy, rest []process
	for _, p := range processes {
		if p.kind != shelf && p.often && p.weight/all.weight*float64(cores) > 1 { // it fills a core
			p.room = heavyRoom * p.weight
			heavy = append(heavy, p)
		} else {
			rest = append(rest, p)
		}
	}
	used := make([][]*Load, len(w.Sizes)) // by archive
	dealAll := func(processes []process, rank func(process) float64) error {
		slices.SortStableFunc(processes, func(a, b process) int { return cmp.Compare(rank(b), rank(a)) })
		for _, p := range processes {
			var best *Load
			for i := range d.Loads {
				l := &d.Loads[i]
				if l.diskFor(p) >= 0 && (best == nil || l.with(p, all) < best.with(p, all)) && sites.suits(p, l.Site) && w.mayJoin(d, p, l, used[p.archive]) {
					best = l
				}
			}
			if best == nil {
				return fmt.Errorf("too few hosts with room, in all or in one site, for an archive of %d records with %d shelves. All need %.1f GB, and more in the load",
					w.Sizes[p.archive], d.Shelves[p.archive], float64(all.Bytes)/1e9)
			}
			d.Hosts[p.place], d.Disks[p.place], used[p.archive] = best.Name, best.take(p), append(used[p.archive], best)
			sites.settle(p.archive, sites.named(best.Site)) // a node comes before its mirror
		}
		return nil
	}
	rank := func(p process) float64 { return p.shareOf(all) }
	if err := dealAll(heavy, rank); err != nil {
		return nil, err
	}
	if sites.settleRest(); byDisk {
		rank = func(p process) float64 { return float64(p.PeakBytes()) }
	}
	if err := dealAll(rest, rank); err != nil {
		return nil, err
	}
	w.swapSome(d, sites.keepers)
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

// swapSome has every other node change places with its mirror. Otherwise the sites that are listed first would have most nodes.
func (w Wanted) swapSome(d *Deal, keepers [][]int) {
	for archive, n := 0, len(w.Sizes); w.Mirrors && archive < n; archive += 2 {
		if d.Shelves[archive] == 0 && archive >= len(d.Portals) && keepers[archive] == nil {
			d.Hosts[archive], d.Hosts[n+archive] = d.Hosts[n+archive], d.Hosts[archive]
			d.Disks[archive], d.Disks[n+archive] = d.Disks[n+archive], d.Disks[archive]
		}
	}
}

// shelves returns how many each archive has.
func (w Wanted) shelves() []int {
	shelves := make([]int, len(w.Sizes))
	for archive, size := range w.Sizes {
		if w.ShelfRecords > 0 && size > w.ShelfRecords {
			shelves[archive] = int((size*int64(w.ShelfCopies) + w.ShelfRecords - 1) / w.ShelfRecords)
		}
	}
	return shelves
}

// processes lists them in the order of their places.
func (w Wanted) processes(d *Deal, keepers [][]int) (all []process) {
	var records int64
	for _, size := range w.Sizes {
		records += size
	}
	mean := records / int64(len(w.Sizes))
	members, upkeep := []kind{node}, upkeepAmong(w.Sizes)
	if w.Mirrors {
		members = append(members, mirror)
	}
	for _, k := range members {
		for archive, size := range w.Sizes {
			all = append(all, process{len(all), archive, k, size > oftenAsked*mean, upkeep.plus(needsOfMember(size, w.bytesOf(archive), d.Shelves[archive] > 0, w.Mirrors))})
		}
	}
	for archive, shelves := range d.Shelves {
		for number := range shelves {
			all = append(all, process{len(all), archive, shelf, w.Sizes[archive] > oftenAsked*mean, needsOfShelf(w.Sizes[archive], w.bytesOf(archive), w.ShelfCopies, number, shelves)})
		}
	}
	for archive, fellows := range keepers {
		if p := &all[archive]; fellows != nil {
			p.weight, p.reads, p.keepers, p.often = p.weight+keeperWeight, p.reads+keeperReads, 1, true
		}
	}
	for _, p := range d.Portals {
		all[p.Archive].weight, all[p.Archive].often = all[p.Archive].weight+planningWeight*float64(len(w.Sizes))*p.Share, true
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
	var speeds, stolen []float64
	var capacity float64
	for _, l := range d.Loads {
		speeds, stolen = append(speeds, l.Speed/float64(l.Cores)), append(stolen, l.Stolen)
	}
	slices.Sort(speeds)
	slices.Sort(stolen)
	for i := range d.Loads {
		l := &d.Loads[i]
		speed := min(l.Speed/float64(l.Cores)/speeds[len(speeds)/2], 1)
		l.capacity, l.pace = float64(l.Cores)*math.Sqrt(speed), float64(l.Cores)*max((speed-upkeepShare)/(1-upkeepShare), speed/2)*paceSlack
		capacity += l.capacity
	}
	for i := range d.Loads {
		d.Loads[i].unsteady = shunning * max(d.Loads[i].Stolen-stolen[len(stolen)/2], 0) / capacity
	}
}

// A slow host's load may take paceSlack times as long as the median one's, since it can pass some pieces on. But its members' upkeep takes
// as much as upkeepShare of the median one's time, whatever it builds.
const paceSlack, upkeepShare = 1.05, 0.15

// shunning is how many times the mean load a host seems to have more, for each share of its time that it loses beyond the median.
const shunning = 5

// with returns how loaded the host would be, were it to take a process. To one that is often asked, an unsteady host seems fuller.
// To a keeper, so does one that has its share of them.
func (l *Load) with(p process, all Needs) float64 {
	needs := l.plus(p.Needs)
	load := max(needs.shareOf(all)/l.capacity, needs.Work/all.Work/l.pace)
	if p.often {
		load += l.unsteady
	}
	if p.keepers > 0 && needs.keepers*keeperCores > l.Cores {
		load += float64(needs.keepers) // more than any host has
	}
	return load
}

// slackShare is the share of each disk that is not dealt, since the estimates may be wrong.
const slackShare = 16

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
