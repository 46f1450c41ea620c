package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/testbed"
	members "tidewater/internal/transport/link"
)

// pairRound is how often a machine sends a packet to each other one. Some networks forget a pair that is idle for 30 s.
const pairRound = 15 * time.Second

func (m *machine) warm(ctx context.Context, ready func(bool)) error {
	if m.isDriver() {
		return m.awaitFilters(ctx)
	}
	m.revive(ctx)
	m.awaitLayers(ctx, ready)
	return nil
}

// manifestTime is more than a manifest needs to reach every keeper.
const manifestTime = 3 * time.Second

var awaitedLine = regexp.MustCompile(`(?m)^tidewater_kept_awaited_bytes\{archive="(.*)"\}`)

// awaitLayers has a server ready whenever its keepers lack no large layer, but those of lost machines. It returns when the step ends.
func (m *machine) awaitLayers(ctx context.Context, ready func(bool)) {
	nodes, names := m.cluster().Nodes, m.cluster().Archives()
	for going := true; going; going = clock.Sleep(ctx, m.beat()) {
		var lacking []int
		for _, node := range nodes {
			if node.Host() != m.Host {
				continue
			}
			metrics, _ := readNode(ctx, node, "/metrics") // a node that is down keeps nothing
			for _, line := range awaitedLine.FindAllSubmatch(metrics, -1) {
				if owner := slices.Index(names, string(line[1])); owner >= 0 && !slices.Contains(m.Lost(), nodes[owner].Host()) {
					lacking = append(lacking, owner)
				}
			}
		}
		if ctx.Err() != nil {
			return
		}
		m.update(func(own *report) { own.Lacking = lacking })
		if ready(lacking == nil); lacking != nil {
			m.doing("getting layers")
		}
	}
}

// awaitFilters returns once planners have ruled each archive out by most of some words, but for those of lost machines.
func (m *machine) awaitFilters(ctx context.Context) error {
	d, err := driver.Open(m.cluster(), "", nil)
	if err != nil {
		return err
	}
	defer d.Close() // it has written nothing
	nodes := m.cluster().Nodes
	left := make([]int, len(nodes))
	for i := range left {
		left[i] = i
	}
	for ; ctx.Err() == nil; clock.Sleep(ctx, 2*m.beat()) {
		lost := m.Lost()
		d.Shun(lost)
		eligible, replies := askAbsent(d)
		left = slices.DeleteFunc(slices.Clone(left), func(archive int) bool {
			return replies > absentWords/2 && eligible[nodes[archive].Archive] <= replies/4
		})
		m.update(func(own *report) { own.Unfiltered = left })
		awaited := slices.DeleteFunc(slices.Clone(left), func(archive int) bool { return isStranded(nodes[archive], lost) })
		if len(awaited) == 0 {
			clock.Sleep(ctx, manifestTime) // until every keeper knows what it lacks
			break
		}
		m.doing(fmt.Sprintf("awaiting the word filters of %d archives, such as %s", len(awaited), nodes[awaited[0]].Archive))
	}
	return nil
}

// isStranded reports whether an archive has its node, or a shelf, on a lost machine.
func isStranded(node testbed.Node, lost []string) bool {
	isLost := func(n testbed.Node) bool { return slices.Contains(lost, n.Host()) }
	return isLost(node) || slices.ContainsFunc(node.Shelves, isLost)
}

// absentWords is how many are tried at a time. Each is in one slice of the layers, and passes a few filters by chance.
const absentWords = 16

// askAbsent returns for how many absent words each archive was eligible.
func askAbsent(d *driver.Driver) (eligible map[string]int, replies int) {
	eligible = map[string]int{}
	var asking sync.WaitGroup
	var counting sync.Mutex
	for range absentWords {
		asking.Go(func() {
			if archives, ok := d.Unfiltered(rand.Uint64()); ok {
				counting.Lock()
				defer counting.Unlock()
				for _, archive := range archives {
					eligible[archive]++
				}
				replies++
			}
		})
	}
	asking.Wait()
	return eligible, replies
}

// unfiltered says which archives some driver has not seen ruled out by a word, or some keeper lacks layers of, and why.
func (m *machine) unfiltered(ctx context.Context, all []seen) (text string) {
	var unfiltered, stranded, lacking []int
	nodes, lost := m.cluster().Nodes, m.Lost()
	for _, s := range all {
		for _, archive := range s.Unfiltered {
			if isStranded(nodes[archive], lost) {
				stranded = append(stranded, archive)
			} else {
				unfiltered = append(unfiltered, archive)
			}
		}
		lacking = append(lacking, s.Lacking...)
	}
	if slices.Sort(stranded); stranded != nil {
		text = fmt.Sprintf("LOST WITHOUT WORD FILTERS: %s. Most searches for a word will need them, so replace the lost machines before the first trial\n", some(m.namesOf(slices.Compact(stranded))))
	}
	if empty := emptied(nodes, m.Hosts, all, lost); empty != nil && m.trials(begins) == nil {
		text += fmt.Sprintf("EMPTY SINCE THE LOAD: %s. A further load before the first trial would fill them\n", some(m.namesOf(empty)))
	}
	if unfiltered != nil {
		text += "NO WORD FILTERS: " + m.states(ctx, unfiltered)
	}
	if lacking != nil {
		text += fmt.Sprintf("KEEPERS LACK LAYERS, %d times: %s", len(lacking), m.states(ctx, lacking))
	}
	return cmp.Or(text, "Planners rule out every archive by words, and keepers have all layers\n") + m.headsTable(all)
}

// pairsAreKept reports whether the paths that searches take stay in use by themselves. After the load those are between members,
// which ping each other if they are on many hosts, from a head to the shelves that it surveys, and to the drivers that all report to.
func (m *machine) pairsAreKept() bool {
	p := m.processes.Load()
	return p != nil && p.memberHosts > members.RefreshFrom && m.marks.named("load"+ends) != nil
}

// pairs keeps the path between every two machines in use, with one small datagram in each round.
type pairs struct {
	conn net.PacketConn
	mu   sync.Mutex
	last map[string]time.Time // by sender
}

func warmPairs(ctx context.Context, c *caller, all []hosts.Host, self int, needless func(host int) bool) (*pairs, error) {
	conn, err := net.ListenPacket("udp", c.address(all[self].Name))
	if err != nil {
		return nil, err
	}
	p := &pairs{conn: conn, last: map[string]time.Time{}}
	go p.listen()
	go func() {
		for i := self + 1; clock.Sleep(ctx, min(pairRound/time.Duration(len(all)), time.Second/10)); i++ {
			if needless(i % len(all)) {
				continue
			}
			if to, err := net.ResolveUDPAddr("udp", c.address(all[i%len(all)].Name)); err == nil {
				_, _ = conn.WriteTo([]byte{0}, to) // a packet that fails shows in the other's count
			}
		}
	}()
	return p, nil
}

func (p *pairs) listen() {
	for packet := make([]byte, 1); ; {
		_, from, err := p.conn.ReadFrom(packet)
		if err != nil {
			return
		}
		p.mu.Lock()
		p.last[from.String()] = time.Now()
		p.mu.Unlock()
	}
}

// heard returns from how many machines, with this one, a packet came in the last rounds.
func (p *pairs) heard() (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, at := range p.last {
		if time.Since(at) < 5*pairRound/2 {
			n++
		}
	}
	return n
}

func (p *pairs) close() { _ = p.conn.Close() }
