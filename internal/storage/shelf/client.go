package shelf

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/storage/shelf/layout"
)

// Client reads an archive's shelved records. Each method takes the table of one snapshot, and sees exactly that. It is
// safe for concurrent use.
type Client struct {
	Stats Stats

	host Host
	// debt is how many more calls must be made for there to have been hedgeEvery for each early hedge.
	debt          atomic.Int64
	latest        atomic.Pointer[roll]
	transfers     atomic.Uint64 // the last Request.Transfer
	expectedUntil atomic.Int64  // see ExpectSegments

	backlog backlog
	rounds  rounds

	mu    sync.Mutex
	peers map[layout.Key]*peer
}

// Stats counts a client's calls.
type Stats struct {
	Calls       atomic.Uint64
	Hedges      atomic.Uint64 // slow calls that were also put to other copies
	Failures    atomic.Uint64 // calls that a shelf did not answer
	Unavailable atomic.Uint64 // reads for which no copy answered
}

// NewClient returns a client that has called nobody yet.
func NewClient(host Host) *Client {
	return &Client{host: host, peers: map[layout.Key]*peer{}}
}

// roll is the peers of a placement's shelves, by their numbers.
type roll struct {
	of    *layout.Placement
	peers []*peer
}

func (c *Client) peersOf(p *layout.Placement) []*peer {
	if r := c.latest.Load(); r != nil && r.of == p {
		return r.peers
	}
	r := &roll{of: p}
	for _, s := range p.Shelves {
		r.peers = append(r.peers, c.peer(s.Key))
	}
	c.latest.Store(r)
	return r.peers
}

// Missed returns how many calls to a shelf have failed, or were long overdue when their read ended.
func (c *Client) Missed(key layout.Key) uint64 { return c.peer(key).missed.Load() }

func (c *Client) peer(key layout.Key) *peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peers[key] == nil {
		c.peers[key] = &peer{told: map[layout.Name]int{}}
	}
	return c.peers[key]
}

// Survey is Do for OpSurvey. Searches avoid a shelf that has failed them, so this is how they learn that it is back.
func (c *Client) Survey(to *layout.Shelf, req *Request, stop func() bool) (Inventory, error) {
	payload, err := Do(c.host, to, req, stop)
	p := c.peer(to.Key)
	p.surveyed.Store(err == nil)
	if p.heard(err == nil); err != nil {
		return Inventory{}, err
	}
	v, err := ParseInventory(payload)
	p.keepOnly(v.Files)
	return v, err
}

// cost is a class of calls that take about as long as each other.
type cost uint8

const (
	cheap  cost = iota // pages, ids and bodies
	wide               // the same, when they are put to wideCalls shelves or more, and so to many segments of each
	costly             // counts and relevance, which read every match
	costs
)

// leastPatience is what a call may take, beyond four times the usual, before it is slow.
var leastPatience = [costs]time.Duration{cheap: 5 * time.Millisecond, wide: 20 * time.Millisecond, costly: 100 * time.Millisecond}

// noticeable is the least by which one shelf can count as slower than another.
const noticeable = 6 * time.Millisecond

// peer is what a client has seen of one shelf. Only speed depends on it.
type peer struct {
	down     atomic.Bool  // its last call found no connection
	surveyed atomic.Bool  // it has answered its last survey
	open     atomic.Int32 // calls that await a reply
	waiting  atomic.Int64 // when the first call since its last reply was sent, plus one; or zero
	pinged   atomic.Int64 // likewise for the first OpPing
	calledAt atomic.Int64 // when its last call was sent
	lag      atomic.Int64 // as its last reply told, at laggedAt
	laggedAt atomic.Int64
	usual    [costs]atomic.Int64
	lost     atomic.Int32  // how many in a thousand of its latest calls were outrun by a later one to another copy
	missed   atomic.Uint64 // as in schema.Shelf

	mu sync.Mutex
	// told is how many deletions of each segment it is thought to have.
	told map[layout.Name]int
}

func (p *peer) heard(reached bool) {
	p.down.Store(!reached)
	p.waiting.Store(0)
	p.pinged.Store(0)
}

func (p *peer) patience(class cost) time.Duration {
	return leastPatience[class] + 4*time.Duration(p.usual[class].Load())
}

// ended counts a call that was answered, or outrun. One that is outrun is cancelled, so its time never shows in the usual.
func (p *peer) ended(outrun bool) {
	const memory, most = 16, 300 // from the most, seven calls in time clear a shelf's name
	lost := p.lost.Load()
	if outrun {
		p.lost.Store(min(lost+(1000-lost)/memory, most))
	} else if lost > 0 {
		p.lost.Store(lost * (memory - 1) / memory)
	}
}

// halts reports whether a shelf is outrun far more often than chance would have it: four times in a row, or in one call of five.
func (p *peer) halts() bool { return p.lost.Load() > 200 }

// lagsBehind reports whether a shelf's usual call would be a slow one for another, and for long enough to be noticed.
func (p *peer) lagsBehind(other *peer) bool {
	return time.Duration(p.usual[cheap].Load()) > noticeable+other.patience(cheap)
}

// took moves the usual time of a class towards that of one call. One pause must not make the client patient for long.
func (p *peer) took(class cost, d time.Duration) {
	usual := p.usual[class].Load()
	if class == cheap && d < time.Duration(usual)/4-noticeable { // a slow spell has ended, and few calls come to show it
		p.usual[class].Add(-usual / 2)
		return
	}
	p.usual[class].Add((int64(min(d, p.patience(class))) - usual) / 16)
}

// silent reports whether a shelf seems to be down or paused. One that has owed a reply for a while may only be at a long
// count, so it is pinged, and is silent once that is overdue too.
func (c *Client) silent(to *layout.Shelf, p *peer, now time.Duration) bool {
	if p.down.Load() {
		return true
	}
	if since := p.pinged.Load(); since != 0 {
		return now-time.Duration(since) > 2*p.patience(cheap)
	}
	if since := p.waiting.Load(); since != 0 && now-time.Duration(since) > CallLinger+ReplyLinger+p.patience(cheap) && p.pinged.CompareAndSwap(0, int64(now)+1) {
		c.host.Call(to, Quick, ping, func(_ []byte, err error) { p.heard(err == nil) })
	}
	return false
}

var ping = (&Request{Op: OpPing, Within: defaultWithin}).Append(nil)

func (p *peer) keepOnly(files []Held) {
	p.mu.Lock()
	defer p.mu.Unlock()
	told := make(map[layout.Name]int, len(files))
	for _, h := range files {
		told[h.Digest.Name()] = p.told[h.Digest.Name()]
	}
	p.told = told
}

// appendParts names segments, with the deletions that the shelf may lack. A few are repeated until it has confirmed
// them. Many are sent once, since it handles the requests of a connection in order.
func (p *peer) appendParts(dst []byte, t *layout.Table, segments []int, whole bool) []byte {
	const many = 256
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, at := range segments {
		part := PartOf(t, at)
		if part.Deleted > 0 && !whole {
			part.Last = part.Last[min(p.told[part.Name], part.Deleted):]
		}
		if len(part.Last) > many || whole {
			p.told[part.Name] = part.Deleted
		}
		dst = part.Append(dst)
	}
	return dst
}

// confirm notes that the shelf has searched these versions.
func (p *peer) confirm(t *layout.Table, segments []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, at := range segments {
		if n, name := len(t.Deleted[at].Docs), t.Segments[at].Digest.Name(); n > 0 && n > p.told[name] {
			p.told[name] = n
		}
	}
}

// PartOf returns a segment of a table, with all its deletions.
func PartOf(t *layout.Table, segment int) Part {
	d := t.Deleted[segment]
	return Part{t.Segments[segment].Digest.Name(), len(d.Docs), d.Sum, d.Docs}
}
