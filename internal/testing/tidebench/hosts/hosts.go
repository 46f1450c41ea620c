// Package hosts deals the processes of a test network to machines, by the sizes of their archives and by site.
package hosts

import (
	"fmt"
	"strconv"
	"strings"
)

// Host is a machine that runs nodes, mirrors or shelves.
type Host struct {
	Name, Site string
	Cores      int
}

// Parse reads lines of "NAME SITE CORES ROLE", and returns the hosts whose role is server. The other role is driver.
func Parse(text string) (servers []Host, _ error) {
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
		if seen[words[0]] = true; words[3] == "server" {
			servers = append(servers, Host{words[0], words[1], cores})
		}
	}
	return servers, nil
}
