package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
)

// missedByShelf counts the calls that heads gave up, by archive and by the machine of the shelf.
type missedByShelf map[int]map[string]int

// readMissed asks this machine's heads. One that does not reply is left out.
func (m *machine) readMissed(ctx context.Context) missedByShelf {
	all := missedByShelf{}
	for archive, node := range m.cluster().Nodes {
		if node.Shelves == nil || node.Host() != m.Host {
			continue
		}
		status, err := readShelves(ctx, node)
		if err != nil || status == nil {
			continue
		}
		all[archive] = map[string]int{}
		for _, shelf := range status.Shelves {
			host, _, _ := net.SplitHostPort(shelf.Addr) // the deal wrote it
			all[archive][host] += int(shelf.MissedCalls)
		}
	}
	return all
}

func missedFile(seed uint64) string { return fmt.Sprint("missed-", seed) }

// noteMissed keeps the counts from before a trial.
func (m *machine) noteMissed(ctx context.Context, t *trial) error {
	path := m.cluster().Path(missedFile(t.Plan.Seed))
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return os.WriteFile(path, encode(m.readMissed(ctx)), 0o600)
}

// serveMissed returns what the counts have gained since a trial began.
func (m *machine) serveMissed(r *http.Request, _ []byte) ([]byte, error) {
	seed, err := strconv.ParseUint(r.PathValue("seed"), 10, 64)
	if err != nil || m.processes.Load() == nil {
		return nil, fmt.Errorf("there is no trial %q", r.PathValue("seed"))
	}
	var before missedByShelf
	data, err := os.ReadFile(m.cluster().Path(missedFile(seed)))
	if err := errors.Join(err, decode(data, &before)); err != nil {
		return nil, err
	}
	gained := m.readMissed(r.Context())
	for archive, byHost := range gained {
		for host, n := range byHost {
			byHost[host] = max(n-before[archive][host], 0)
		}
	}
	return json.Marshal(gained)
}

// missedCalls asks the machines of those of some archives that have shelves. Any that does not reply is left out.
func (m *machine) missedCalls(ctx context.Context, t *trial, archives []int) missedByShelf {
	all, asked := missedByShelf{}, map[string]bool{}
	var asking errgroup.Group
	var adding sync.Mutex
	for _, archive := range archives {
		node := m.cluster().Nodes[archive]
		if _, lost := t.Lost[node.Host()]; lost || node.Shelves == nil || asked[node.Host()] {
			continue
		}
		asked[node.Host()] = true
		asking.Go(func() error {
			var gained missedByShelf
			err := m.exchange(ctx, stateLimit, node.Host(), fmt.Sprint("/missed/", t.Plan.Seed), nil, &gained)
			adding.Lock()
			defer adding.Unlock()
			maps.Copy(all, gained)
			return err
		})
	}
	m.note(asking.Wait())
	return all
}
