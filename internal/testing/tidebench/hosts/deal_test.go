package hosts

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/local/corpus"
)

func TestADealIsEvenAndKeepsCopiesApart(t *testing.T) {
	var list strings.Builder
	for i := range 60 {
		fmt.Fprintf(&list, "h%d s%d 4 server\r\n", i, i%3)
	}
	servers, err := Parse(list.String() + "\nd s0 2 driver\n")
	if err != nil || len(servers) != 61 {
		t.Fatal(len(servers), err)
	}
	c, err := corpus.New(corpus.Spec{Seed: 1, Archives: 1000, Records: 1e9})
	if err != nil {
		t.Fatal(err)
	}
	w := Wanted{Mirrors: true, ShelfRecords: 15e6, ShelfCopies: 2}
	for _, a := range c.Members {
		w.Sizes = append(w.Sizes, a.Size)
	}
	d, err := w.To(servers)
	if err != nil {
		t.Fatal(err)
	}
	site := map[string]string{}
	for _, l := range d.Loads {
		if site[l.Name] = l.Site; l.Records > 45e6 || l.Members > 45 {
			t.Errorf("%+v is far over the mean of 33 million records and 33 members", l)
		}
	}
	shelves := d.Hosts[2000:]
	for archive, n := range d.Shelves {
		at, used := d.Hosts[archive], map[string]bool{}
		if site[at] == site[d.Hosts[1000+archive]] || (n > 0) != (w.Sizes[archive] > w.ShelfRecords) {
			t.Errorf("archive %d has its mirror in its own site, or %d shelves wrongly", archive, n)
		}
		for _, h := range shelves[:n] {
			if h == at || used[h] || site[h] != site[at] {
				t.Errorf("archive %d on %s has a shelf on %s", archive, at, h)
			}
			used[h] = true
		}
		shelves = shelves[n:]
	}
	if _, err := w.To(servers[:6]); err == nil {
		t.Error("the largest archive's shelves fitted on two hosts")
	}
}

func TestBadListsOfHostsAreRefused(t *testing.T) {
	for _, list := range []string{"a s 4", "a s four server", "a s 0 server", "a s 4 shelf", "a s 4 server\na t 4 driver"} {
		if _, err := Parse(list); err == nil {
			t.Errorf("%q was taken", list)
		}
	}
}

func TestTenBillionRecordsFitOnUnevenHostsWithSmallDisks(t *testing.T) {
	for seed := range uint64(8) {
		var servers []Host
		dice, speed := corpus.NewDice(seed), 0.0
		for i := range 165 {
			servers = append(servers, Host{Name: fmt.Sprint("h", i), Site: fmt.Sprint("s", i%3), Cores: 2, Speed: float64(30 + dice.Below(31)), Disks: []int64{22e9}})
			speed += servers[i].Speed
		}
		c, err := corpus.New(corpus.Spec{Seed: seed, Archives: 1000, Records: 1e10})
		if err != nil {
			t.Fatal(err)
		}
		w := Wanted{ShelfRecords: 16e6, ShelfCopies: 1}
		for _, a := range c.Members {
			w.Sizes = append(w.Sizes, a.Size)
		}
		d, err := w.To(servers)
		if err != nil {
			t.Fatal(err)
		}
		for _, l := range d.Loads {
			if share := l.Work / work(d) * speed / l.Speed; l.PeakBytes() > 22e9 || share > 1.5 || searched(d, l) > 1.25 {
				t.Errorf("%v has %.2f times its share of the work, and %.2f of the searches", l, share, searched(d, l))
			}
		}
	}
}

// The machines of a run that takes 1,000 core-hours in 50 minutes, less its drivers. They differ in speed by twice.
func TestSixtyBillionRecordsFitOnTwelveHundredCores(t *testing.T) {
	var servers []Host
	dice := corpus.NewDice(1)
	for cores, count := range [...]int{2: 546, 4: 15, 8: 3} {
		for range count {
			i := len(servers)
			servers = append(servers, Host{fmt.Sprint("h", i), fmt.Sprint("s", i%3), cores, false, float64(cores) * (1 + dice.Float()), 0, []int64{22e9, 8e9}})
		}
	}
	a := Alliance{corpus.Spec{Name: corpus.Field, Seed: 7, Archives: 1000, Records: 6e10}, Wanted{ShelfRecords: 30e6, ShelfCopies: 1}, 2000}
	d, err := a.Deal(servers)
	if err != nil {
		t.Fatal(err)
	}
	var speed float64
	for _, h := range servers {
		speed += h.Speed
	}
	for _, l := range d.Loads {
		if share := l.Work / work(d) * speed / l.Speed; l.onDisk[0].PeakBytes() > 22e9 || l.onDisk[1].PeakBytes() > 8e9 || share > 1.5 || searched(d, l) > 1.25 {
			t.Errorf("%v has %.2f times its share of the work, and %.2f of the searches", l, share, searched(d, l))
		}
	}
	if _, err := a.Deal(servers[:300]); err == nil {
		t.Error("it fitted on disks that are smaller than its segments")
	}
}

// searched returns how many times the mean a host has of the searches' work or of the segments, for its cores.
func searched(d *Deal, l Load) float64 {
	var all Load
	for _, other := range d.Loads {
		all.Needs, all.Cores = all.plus(other.Needs), all.Cores+other.Cores
	}
	return max(l.weight/all.weight, float64(l.Segments)/float64(all.Segments)) * float64(all.Cores) / float64(l.Cores)
}

func work(d *Deal) (all float64) {
	for _, l := range d.Loads {
		all += l.Work
	}
	return all
}

// Servers lose 13% of their time on average, and a few over half.
func TestTheBusiestProcessesGetLargeAndSteadyHosts(t *testing.T) {
	for seed := range uint64(4) {
		var servers []Host
		dice := corpus.NewDice(seed)
		for cores, count := range [...]int{2: 540, 4: 15, 8: 6} {
			for range count {
				i, stolen := len(servers), min(-0.13*math.Log(1-dice.Float()), 0.7)
				servers = append(servers, Host{fmt.Sprint("h", i), fmt.Sprint("s", i%3), cores, false, float64(cores) * (1 + dice.Float()) * (1 - stolen), stolen, []int64{23e9, 7e9}})
			}
		}
		wanted := Wanted{ShelfRecords: 30e6, ShelfCopies: 1, BusyPlanners: true, Spares: 45}
		d, err := Alliance{corpus.Spec{Name: corpus.Field, Seed: seed, Archives: 1000, Records: 6e10}, wanted, 2000}.Deal(servers)
		if err != nil || len(d.Spares) != 45 || len(d.Loads) != len(servers)-45 {
			t.Fatal(err, d)
		}
		t.Log(d)
		loads, firsts := map[string]Load{}, map[string]int{}
		for _, l := range d.Loads {
			if loads[l.Name] = l; l.Stolen > 0.5 {
				t.Errorf("%v loses %.2f of its time", l, l.Stolen)
			}
		}
		for archive, host := range d.Hosts[:1000] {
			l := loads[host]
			if firsts[l.Site]++; (firsts[l.Site] <= 2 || d.Shelves[archive] > 50) && l.Cores < 4 || firsts[l.Site] <= 8 && l.Cores < 4 && l.Stolen > 0.2 {
				t.Errorf("archive %d, which is node %d of its site, is on %d cores that lose %.2f", archive, firsts[l.Site], l.Cores, l.Stolen)
			}
		}
		for _, p := range d.Portals[:6] {
			if l := loads[d.Hosts[p.Archive]]; l.Shelves > l.Cores {
				t.Errorf("the busy planner %d shares %v", p.Archive, l)
			}
		}
		crowded, astray := 0, 0
		for archive, fellows := range firstKeepers(1000) {
			if l := loads[d.Hosts[archive]]; fellows != nil && l.keepers > l.Cores/2 {
				crowded++
			} else if slices.ContainsFunc(fellows, func(other int) bool { return other < archive && loads[d.Hosts[other]].Site == l.Site }) {
				astray++
			}
		}
		if t.Log(crowded, astray); crowded > 0 || astray > 5 {
			t.Errorf("%d keepers share a small host, and %d a site with one of their group", crowded, astray)
		}
		var large, unsteady int
		shelves := d.Hosts[1000:]
		for _, n := range d.Shelves {
			for _, host := range shelves[:n] {
				if n >= 20 {
					if large++; loads[host].Stolen > 0.2 {
						unsteady++
					}
				}
			}
			shelves = shelves[n:]
		}
		if t.Log(unsteady, large); unsteady > large/50 {
			t.Errorf("%d of the largest archives' %d shelves are on the unsteady seventh of the hosts", unsteady, large)
		}
	}
}

func TestASmallSiteGetsFewerRecords(t *testing.T) {
	var servers []Host
	for i := range 540 {
		cores := 2
		if i < 18 { // all of them in the small site
			cores = 8
		}
		servers = append(servers, Host{Name: fmt.Sprint("h", i), Site: fmt.Sprint((i + 60) / 200), Cores: cores, Speed: float64(cores)})
	}
	wanted := Wanted{ShelfRecords: 30e6, ShelfCopies: 1, BusyPlanners: true}
	d, err := Alliance{corpus.Spec{Name: corpus.Field, Seed: 8101, Archives: 1000, Records: 6e10}, wanted, 2000}.Deal(servers)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range d.Loads {
		if l.Cores == 2 && l.Records > 130e6 {
			t.Fatalf("%v, where the mean is 105 million", l)
		}
	}
}

func TestFewerSparesAreLeftOutIfTheOthersLackRoom(t *testing.T) {
	var servers []Host
	for i := range 12 {
		servers = append(servers, Host{Name: fmt.Sprint("h", i), Cores: 2, Speed: float64(10 + i), Disks: []int64{3e9}})
	}
	d, err := Wanted{Sizes: []int64{1e8}, ShelfRecords: 1e7, ShelfCopies: 1, Spares: 3}.To(servers)
	if err != nil || len(d.Spares) != 1 || d.Spares[0].Name != "h0" {
		t.Error(err, d)
	}
}
