package driver

import (
	"fmt"
	"math"
	"slices"

	"tidewater/internal/testing/tidebench/testbed"
)

// Loss sets apart the searches that lost hosts spoiled. None of them is good, and they count in all of the report's other figures.
type Loss struct {
	Hosts    int `json:"hosts"`
	Archives int `json:"archives"` // that may have had records on those hosts alone
	// Needed are the searches that lacked such an archive, and Sent those that failed at a node of such a host.
	Needed int `json:"needed"`
	Sent   int `json:"sent"`
	// Good is a share, and Late a number, of the other searches.
	Others int     `json:"others"`
	Good   float64 `json:"good"`
	Late   int     `json:"late"`
	Writes int     `json:"writes"` // requests that found no machine of their archive
}

// losses says, by archive, from which second of a run its node was lost, and from which it lacked records.
type losses struct {
	node, records  []int32
	withoutMachine []int // archives that have lost their node, and their mirror if they had one
}

const never = math.MaxInt32

func lossesOf(cluster *testbed.Cluster, hosts map[string]int32) (l losses) {
	since := func(host string) int32 {
		if second, lost := hosts[host]; lost {
			return second
		}
		return never
	}
	for archive, n := range cluster.Nodes {
		records := since(n.Host())
		if l.node = append(l.node, records); n.MirrorURL != "" {
			records = max(records, since(n.MirrorHost()))
		}
		if records != never {
			l.withoutMachine = append(l.withoutMachine, archive)
		}
		shelves := []int32{never}
		for _, shelf := range n.Shelves {
			shelves = append(shelves, since(shelf.Host()))
		}
		slices.Sort(shelves)
		l.records = append(l.records, min(records, shelves[min(max(cluster.ShelfCopies, 1), len(shelves))-1]))
	}
	return l
}

func (l losses) sum(log *Log, standard Standard) *Loss {
	sum, good := &Loss{Hosts: len(standard.Lost)}, 0
	for _, since := range l.records {
		if since != never {
			sum.Archives++
		}
	}
	for _, outcomes := range log.Searches {
		for _, o := range outcomes {
			second := o.Second + int32(o.Latency.Seconds()) + 1 // by which it had ended
			switch {
			case !standard.good(o) && slices.ContainsFunc(o.Missing, func(archive uint16) bool { return l.records[archive] <= second }):
				sum.Needed++
			case o.Status == failed && l.node[o.Planner] <= second:
				sum.Sent++
			default:
				if sum.Others++; standard.good(o) {
					good++
				} else if standard.IsLate(o.Latency) {
					sum.Late++
				}
			}
		}
	}
	sum.Good = ratio(good, sum.Others)
	return sum
}

// String returns a line for people.
func (l *Loss) String() string {
	return fmt.Sprintf("lost hosts: %d, with an only copy of %d archives. Not good: %d searches that lacked one, and %d sent to those hosts. "+
		"Of the other %d, %.2f%% were good and %d late. %d more write requests found no machine\n",
		l.Hosts, l.Archives, l.Needed, l.Sent, l.Others, 100*l.Good, l.Late, l.Writes)
}
