package answer

import (
	"sync"
	"time"
)

const (
	cacheBytes = 1 << 20
	// worthCaching is the cost of a search above which its reply is kept.
	worthCaching = 300 * time.Microsecond
)

// found is the reply to a search, with the records that it hands out.
type found struct {
	payload []byte
	handed  []uint64 // hashes of ids
	grouped bool     // it has tables, and so hands out all records
}

// cache keeps costly replies while the store does not change, so that a storm
// of identical asks is answered once.
type cache struct {
	mu      sync.Mutex
	seq     uint64 // every entry was read at this write sequence
	entries map[string]found
	bytes   int
}

func (c *cache) get(request []byte, seq uint64) (found, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if seq != c.seq {
		return found{}, false
	}
	f, ok := c.entries[string(request)]
	return f, ok
}

// put keeps a copy of f.
func (c *cache) put(request []byte, seq uint64, f found) {
	size := len(request) + len(f.payload) + 8*len(f.handed)
	c.mu.Lock()
	defer c.mu.Unlock()
	if seq < c.seq || size > cacheBytes/8 {
		return
	}
	if seq > c.seq || c.bytes+size > cacheBytes || c.entries == nil {
		c.seq, c.entries, c.bytes = seq, map[string]found{}, 0
	}
	c.entries[string(request)] = found{append([]byte(nil), f.payload...), append([]uint64(nil), f.handed...), f.grouped}
	c.bytes += size
}
