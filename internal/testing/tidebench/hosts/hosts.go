// Package hosts deals the processes of a test network to machines, by the sizes of their archives, by speed and by site.
package hosts

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Host is a machine of a test network.
type Host struct {
	Name, Site string
	Cores      int
	// Driver says that it sends the traffic. Any other is a server, which runs nodes, mirrors or shelves.
	Driver bool
	// Speed is how much work it does, in any unit that all share. Parse takes the cores for it.
	Speed float64
	// Stolen is the share of its time that its own host took, while it woke as often as for searches.
	Stolen float64
	// Disks has the bytes that are free on each, or is nil for no limit. A process keeps all its files on one.
	Disks []int64
}

// Parse reads lines of "NAME SITE CORES ROLE", where the role is server or driver.
func Parse(text string) (all []Host, _ error) {
	seen := map[string]bool{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if len(words) != 4 || words[3] != "server" && words[3] != "driver" {
			return nil, fmt.Errorf("%q: give a name, a site, a number of cores, and server or driver", strings.TrimSpace(line))
		}
		cores, err := strconv.Atoi(words[2])
		if err != nil || cores < 1 || seen[words[0]] {
			return nil, fmt.Errorf("%s must be listed once, and with at least one core", words[0])
		}
		seen[words[0]] = true
		all = append(all, Host{Name: words[0], Site: words[1], Cores: cores, Driver: words[3] == "driver", Speed: float64(cores)})
	}
	return all, nil
}

// Worst returns the hosts in the order of what they do for searches, the least first. Lost time counts twice,
// since a search waits for every stall. A large host is worth more, as the busiest processes need it.
func Worst(all []Host) []Host {
	worth := func(h Host) float64 { return h.Speed / math.Sqrt(float64(h.Cores)) * (1 - h.Stolen) * (1 - h.Stolen) }
	return slices.SortedStableFunc(slices.Values(all), func(a, b Host) int { return cmp.Compare(worth(a), worth(b)) })
}
