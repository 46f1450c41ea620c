package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/internal/testing/links"
	"tidewater/internal/testing/netsim"
	"tidewater/internal/testing/tidebench/driver"
)

// Traffic is what the running machines sent in a period.
type Traffic struct {
	Seconds float64 `json:"seconds"`
	links.Loads
	// Packets is the bytes a second of all machines together, with IP headers: in datagrams, in new data on streams,
	// in data that was sent again, and in TCP's other packets.
	Packets [netsim.Uses]float64 `json:"packets"`
	// Counts is how many packets of those uses there were in the whole period.
	Counts [netsim.Uses]int64 `json:"counts"`
	// Paced is how many machines had found a limit to their uplinks by its end.
	Paced int `json:"paced"`
	// ByClass is the bytes a second of a node on each class of line, on average.
	ByClass map[links.Class]float64 `json:"by_class"`
	// Sent is what all machines' links counted in the whole period.
	Sent driver.Sent `json:"sent"`
	// BusiestCPU is the largest share of its cores that a machine used.
	BusiestCPU float64 `json:"busiest_cpu"`
}

func (t Traffic) bytes() (sum float64) {
	for _, rate := range t.Packets {
		sum += rate
	}
	return sum
}

func (t Traffic) String() string {
	percent := func(use netsim.Use) float64 { return 100 * t.Packets[use] / max(t.bytes(), 1) }
	var classes []string
	for _, class := range slices.Sorted(maps.Keys(t.ByClass)) {
		classes = append(classes, fmt.Sprintf("%v %.1f", class, t.ByClass[class]/1e3))
	}
	return t.Loads.String() + "\nA node's KB/s by its line: " + strings.Join(classes, ", ") + "." + fmt.Sprintf("\nOf all bytes, %.0f%% were datagrams, %.0f%% new data on streams, %.0f%% data sent again, and %.0f%% TCP's own. The busiest machine used %.0f%% of its CPU.",
		percent(netsim.Datagrams), percent(netsim.StreamData), percent(netsim.Retransmits), percent(netsim.Control), 100*t.BusiestCPU)
}

// measure is advance, and returns what was sent meanwhile.
func (a *Alliance) measure(ctx context.Context, d time.Duration, prepare func(time.Duration)) (Traffic, error) {
	var machines []int
	for _, m := range a.running() {
		host := &a.network.Hosts[m.number]
		host.Line.Up, host.Line.Down, m.used = links.Traffic{}, links.Traffic{}, 0
		host.Sent, host.Packets = [netsim.Uses]int64{}, [netsim.Uses]int64{}
		machines = append(machines, m.number)
	}
	before := a.sent()
	if err := a.advance(ctx, d, prepare); err != nil || d == 0 {
		return Traffic{}, err
	}
	carried := func(machine int) (up, down links.Traffic) {
		return a.network.Hosts[machine].Line.Up, a.network.Hosts[machine].Line.Down
	}
	t := Traffic{Seconds: d.Seconds(), Loads: a.world.Loads(d, machines, carried), Sent: a.sent()}
	t.Sent.Add(-1, before)
	nodes := map[links.Class]float64{}
	for _, m := range a.running() {
		if m.member != nil {
			nodes[a.world.Machines[m.number].Class]++
		}
	}
	t.ByClass = map[links.Class]float64{}
	for _, m := range a.running() {
		class := a.world.Machines[m.number].Class
		t.BusiestCPU = max(t.BusiestCPU, m.used.Seconds()/float64(m.cores)/t.Seconds)
		if m.sockets.Links.Stats().Uplink != 0 {
			t.Paced++
		}
		for use, bytes := range a.network.Hosts[m.number].Sent {
			t.Counts[use] += a.network.Hosts[m.number].Packets[use]
			t.Packets[use] += float64(bytes) / t.Seconds
			if m.member != nil {
				t.ByClass[class] += float64(bytes) / t.Seconds / nodes[class]
			}
		}
	}
	return t, nil
}

// sent sums the counters of the running machines' links.
func (a *Alliance) sent() driver.Sent {
	sum := driver.Sent{}
	for _, m := range a.running() {
		for _, t := range m.sockets.Links.Stats().Sent {
			sum.Add(1, driver.Sent{t.Purpose: {Messages: float64(t.Messages), Bytes: float64(t.Bytes), Packets: float64(t.Packets)}})
		}
	}
	return sum
}

// Idling is the traffic of an alliance that has no clients.
type Idling struct {
	Traffic
	Members int `json:"members"`
}

func (i Idling) String() string {
	return fmt.Sprintf("%v\nThe links counted, for a member and a second: %v", i.Traffic, i.Sent.Times(1/i.Seconds/float64(i.Members)))
}

// Result is the outcome of a Plan.
type Result struct {
	*driver.Report
	// Causes counts the searches that were not good.
	Causes map[string]int `json:"causes"`
	// Readiness is as the searches began.
	Readiness Readiness `json:"readiness"`
	// Background is of the writes alone, at the end of their lead.
	Background Traffic `json:"background"`
	Timed      Traffic `json:"timed"`

	alliance *Alliance
	searches []*search
}

// WireBytes returns what a search added to all machines' packets.
func (r *Result) WireBytes() float64 {
	return (r.Timed.bytes() - r.Background.bytes()) * r.Duration / float64(max(r.All.Sent, 1))
}

func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v\nWith writes alone, %v\n%v\n", r.Report, r.Readiness, r.Background)
	fmt.Fprintf(&text, "\nWith the searches, each of which added %.1f KB on the wire:\n%v\n", r.WireBytes()/1e3, r.Timed)
	each := func(use netsim.Use) float64 { return float64(r.Timed.Counts[use]) / float64(max(r.All.Sent, 1)) }
	fmt.Fprintf(&text, "For each search there were %.1f datagrams, %.1f packets of new data on streams, %.1f of data sent again, and %.1f of TCP's own. %d machines had found a limit to their uplinks.\n",
		each(netsim.Datagrams), each(netsim.StreamData), each(netsim.Retransmits), each(netsim.Control), r.Timed.Paced)
	if len(r.Causes) > 0 {
		fmt.Fprintf(&text, "\nThe searches that were not good:%s\n", commonest(r.Causes, 16))
	}
	return text.String()
}
