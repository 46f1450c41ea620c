package links

import (
	"fmt"
	"slices"
	"time"
)

// Load sums up what some machines' lines have carried.
type Load struct {
	// These are bytes a second that a machine sent, with IP headers.
	Mean   float64 `json:"sent_mean"`
	Median float64 `json:"sent_median"`
	Most   float64 `json:"sent_most"`
	// Packets is a machine's mean in a second. Of all packets, a share is Dropped at full queues, and a share Lost otherwise.
	Packets float64 `json:"packets"`
	Dropped float64 `json:"dropped"`
	Lost    float64 `json:"lost"`
}

// Loads is the load of an alliance's nodes, and that of its mirrors.
type Loads struct {
	Nodes   Load `json:"nodes"`
	Mirrors Load `json:"mirrors,omitzero"`
}

// Loads returns those of some machines, given the traffic of each in a period.
func (w *World) Loads(period time.Duration, machines []int, traffic func(machine int) (up, down Traffic)) Loads {
	machines = slices.Sorted(slices.Values(machines))
	nodes, _ := slices.BinarySearch(machines, w.Mirror(0))
	return Loads{newLoad(period, machines[:nodes], traffic), newLoad(period, machines[nodes:], traffic)}
}

func (l Loads) String() string {
	if l.Mirrors.Packets == 0 {
		return "A node sent " + l.Nodes.String()
	}
	return "A node sent " + l.Nodes.String() + "\nA mirror sent " + l.Mirrors.String()
}

func newLoad(period time.Duration, machines []int, traffic func(machine int) (up, down Traffic)) Load {
	if len(machines) == 0 {
		return Load{}
	}
	var sent, received Traffic
	var rates []float64
	for _, machine := range machines {
		up, down := traffic(machine)
		sent, received, rates = sent.Plus(1, up), received.Plus(1, down), append(rates, float64(up.Bytes)/period.Seconds())
	}
	slices.Sort(rates)
	machineSeconds, packets := float64(len(machines))*period.Seconds(), float64(max(sent.Packets, 1))
	return Load{
		Mean: float64(sent.Bytes) / machineSeconds, Median: rates[len(rates)/2], Most: rates[len(rates)-1], Packets: float64(sent.Packets) / machineSeconds,
		Dropped: float64(sent.Dropped+received.Dropped) / packets, Lost: float64(sent.Lost+received.Lost) / packets,
	}
}

func (l Load) String() string {
	return fmt.Sprintf("%.1f KB/s in %.0f packets; the median %.1f, and the busiest %.1f. Full queues dropped %.2f%% of the packets, and %.2f%% were lost.",
		l.Mean/1e3, l.Packets, l.Median/1e3, l.Most/1e3, 100*l.Dropped, 100*l.Lost)
}
