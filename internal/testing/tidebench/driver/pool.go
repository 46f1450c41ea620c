package driver

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"tidewater/internal/testing/tidebench/apart"
	"tidewater/internal/testing/tidebench/testbed"
)

const (
	// spareFiles of the limit on open files are left for all but connections.
	spareFiles = 128
	// mostConnections in a pool bounds the driver's own backlog where that limit is high.
	mostConnections = 16 << 10
	// mostToOne keeps two pools' connections to one node below 14,000. Past that, Linux by default
	// searches all its even ports for each new one, and the driver does little else.
	mostToOne = 6500
	// sweepEvery is how often a full pool may close its idle connections.
	sweepEvery = 100 * time.Millisecond
)

// A pool is a client of every node, and a limit on their connections together. One node may take mostToOne.
// A request that finds them all in use fails at once, and counts against the cluster that holds them.
type pool struct {
	clients []*client // by node
	most    int64
	open    atomic.Int64
	dialer  net.Dialer
	local   atomic.Bool // some connection had its node's own address

	mu    sync.Mutex
	swept time.Time
}

// connectionsFor returns how many connections each of so many pools may have.
func connectionsFor(pools int) (int64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return min((int64(min(limit.Cur, 1<<30))-spareFiles)/int64(pools), mostConnections), err
}

func newPool(nodes []testbed.Node, most int64) (*pool, error) {
	p := &pool{most: most, dialer: net.Dialer{Control: apart.Control}}
	for _, node := range nodes {
		c, err := newClient(node, p)
		if err != nil {
			return nil, err
		}
		p.clients = append(p.clients, c)
	}
	return p, nil
}

func (p *pool) dial(address string, timeout time.Duration) (net.Conn, error) {
	if p.open.Load() >= p.most {
		p.sweep()
	}
	if p.open.Add(1) > p.most {
		p.open.Add(-1)
		return nil, fasthttp.ErrNoFreeConns
	}
	dialer := p.dialer
	dialer.Timeout = timeout
	conn, err := dialer.Dial("tcp", address)
	if err != nil {
		p.open.Add(-1)
		return nil, err
	}
	if !apart.IsRemote(conn) {
		p.local.Store(true)
	}
	return &counted{Conn: conn, release: sync.OnceFunc(func() { p.open.Add(-1) })}, nil
}

// sweep frees the connections that earlier bursts have left idle.
func (p *pool) sweep() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.swept) >= sweepEvery {
		p.closeIdle()
		p.swept = time.Now()
	}
}

func (p *pool) closeIdle() {
	for _, c := range p.clients {
		for ; c != nil; c = c.mirror {
			c.http.CloseIdleConnections()
		}
	}
}

// counted is a connection that gives its place back when it is closed.
type counted struct {
	net.Conn
	release func()
}

func (c *counted) Close() error {
	defer c.release()
	return c.Conn.Close()
}
