package hosts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// Alliance is what to lay out. Its Sizes are those of its corpus.
type Alliance struct {
	Corpus corpus.Spec
	Wanted
	BasePort int
}

// Deal deals the alliance to those of the hosts that are servers.
func (a Alliance) Deal(hosts []Host) (*Deal, error) {
	c, err := corpus.New(a.Corpus)
	if err != nil {
		return nil, err
	}
	for i, archive := range c.Members {
		a.Sizes, a.Bytes = append(a.Sizes, archive.Size), append(a.Bytes, sorted.BytesOf(c, i))
	}
	d, err := a.To(hosts)
	if err != nil {
		return nil, err
	}
	return d, a.spec(d).Check()
}

func (a Alliance) spec(d *Deal) cluster.Spec {
	return cluster.Spec{
		Nodes: a.Corpus.Archives, Hosts: d.Hosts, BasePort: a.BasePort, Mirrors: a.Mirrors,
		Shelving: cluster.Shelving{Shelves: d.Shelves, Copies: a.ShelfCopies},
	}
}

// Write makes the folder of a cluster. It returns, by the folder of each process, the disk that it belongs on.
func (a Alliance) Write(dir string, d *Deal) (disks map[string]int, _ error) {
	c, err := cluster.Init(dir, a.spec(d))
	if err != nil {
		return nil, err
	}
	disks = map[string]int{}
	for place, process := range slices.Concat(c.Nodes, c.Mirrors(""), c.Shelves("")) {
		disks[process.Dir] = d.Disks[place]
	}
	made, err := testbed.Open(dir)
	if err != nil {
		return nil, err
	}
	return disks, made.SetCorpus(a.Corpus)
}

// String sums the deal up in a few lines.
func (d *Deal) String() string {
	var all Load
	var peaks int64
	for _, l := range d.Loads {
		all.Needs, all.Members, all.Shelves = all.plus(l.Needs), all.Members+l.Members, all.Shelves+l.Shelves
		all.Cores, all.Speed, peaks = all.Cores+l.Cores, all.Speed+l.Speed, peaks+l.PeakBytes()
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d servers with %d cores have %d members and %d shelves, on %d ports: about %.1f GB, and up to %.1f in the load\n",
		len(d.Loads), all.Cores, all.Members, all.Shelves, 2*len(d.Hosts), float64(all.Bytes)/1e9, float64(peaks)/1e9)
	fullest := slices.MaxFunc(d.Loads, func(a, b Load) int { return cmp.Compare(a.PeakBytes(), b.PeakBytes()) })
	longest := slices.MaxFunc(d.Loads, func(a, b Load) int { return cmp.Compare(a.Work/a.Speed, b.Work/b.Speed) })
	fmt.Fprintf(&text, "the fullest is %v\nthe last to load will be %v, which for its speed is %.2f times the mean\n",
		fullest, longest, longest.Work/longest.Speed*all.Speed/all.Work)
	most := func(of func(Needs) float64) (times float64) {
		for _, l := range d.Loads {
			times = max(times, of(l.Needs)/float64(l.Cores)*float64(all.Cores)/of(all.Needs))
		}
		return times
	}
	fmt.Fprintf(&text, "for its cores, a server has up to %.2f times the mean of the searches' work, %.2f of their reads, and %.2f of the segments\n",
		most(func(n Needs) float64 { return n.weight }), most(func(n Needs) float64 { return n.reads }), most(func(n Needs) float64 { return float64(n.Segments) }))
	return text.String() + d.busiest()
}

// busiest says where the busiest planners and the largest heads are.
func (d *Deal) busiest() (text string) {
	const listed = 6
	describe := func(what string, archives []int) {
		var parts []string
		for _, archive := range archives[:min(len(archives), listed)] {
			l := d.Loads[slices.IndexFunc(d.Loads, func(l Load) bool { return l.Name == d.Hosts[archive] })]
			parts = append(parts, fmt.Sprintf("%d on %s (%d, %.0f, %d, %d)", archive, l.Name, l.Cores, 100*l.Stolen, l.Members, l.Shelves))
		}
		if parts != nil {
			text += fmt.Sprintf("%s, with their servers' cores, stolen%%, members and shelves: %s\n", what, strings.Join(parts, ", "))
		}
	}
	var portals, heads []int
	for _, p := range d.Portals {
		portals = append(portals, p.Archive)
	}
	for archive, shelves := range d.Shelves {
		if shelves > 0 {
			heads = append(heads, archive)
		}
	}
	slices.SortStableFunc(heads, func(a, b int) int { return d.Shelves[b] - d.Shelves[a] })
	describe("the busiest planners", portals)
	describe("the largest heads", heads)
	return text
}

func (l Load) String() string {
	return fmt.Sprintf("%s in %s: %d members, %d shelves, %d records, about %.1f GB, and up to %.1f in the load",
		l.Name, l.Site, l.Members, l.Shelves, l.Records, float64(l.Bytes)/1e9, float64(l.PeakBytes())/1e9)
}
