package driver

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/testing/tidebench/testbed"
)

// Spoiled counts the searches that were not complete, so that one bad archive or machine stands out.
type Spoiled struct {
	Planner map[string]int `json:"by_planner"`
	Missing map[string]int `json:"by_missing"` // of the searches that lacked only a few archives, each of which counts
}

// FewMissing is the most archives that a search may lack for them to be blamed, and not its planner.
const FewMissing = 3

func newSpoiled() Spoiled { return Spoiled{map[string]int{}, map[string]int{}} }

func (s Spoiled) note(planner string, missing []string) {
	if s.Planner[planner]++; len(missing) <= FewMissing {
		for _, archive := range missing {
			s.Missing[archive]++
		}
	}
}

// add adds the counts of other, under the names that rename gives them.
func (s Spoiled) add(other Spoiled, rename func(string) string) {
	for name, n := range other.Planner {
		s.Planner[rename(name)] += n
	}
	for name, n := range other.Missing {
		s.Missing[rename(name)] += n
	}
}

// byHost counts by the hosts of the archives' nodes.
func (s Spoiled) byHost(cluster *testbed.Cluster) Spoiled {
	hosts, sum := map[string]string{}, newSpoiled()
	for _, node := range cluster.Nodes {
		hosts[node.Archive] = node.Host()
	}
	sum.add(s, func(archive string) string { return hosts[archive] })
	return sum
}

func (s Spoiled) line(by string) string {
	if len(s.Planner) < 2 {
		return ""
	}
	return fmt.Sprintf("not complete, by %s: planned at %s; lacking %s\n", by, commonest(s.Planner), commonest(s.Missing))
}

func commonest(counts map[string]int) string {
	var parts []string
	var total int
	for i, name := range byCount(counts) {
		if total += counts[name]; i < 6 {
			parts = append(parts, fmt.Sprint(name, " ", counts[name]))
		}
	}
	return fmt.Sprintf("%s, of %d", strings.Join(parts, ", "), total)
}

// byCount returns the keys, the commonest first.
func byCount(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}
