package query

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/geo"
)

// regionCacheSize holds over a hundred rough outlines, or two detailed bays.
const regionCacheSize = 512 << 10

// smallShape is more than the bytes of a box. Boxes are seldom drawn alike, and are quick to prepare.
const smallShape = 128

// regionCache keeps prepared regions, since a few places get most searches.
type regionCache struct {
	mu      sync.Mutex
	regions map[uint64]*geo.Region
	size    int
}

func (c *regionCache) get(shape geo.Shape) (*geo.Region, error) {
	if len(shape) < smallShape {
		return geo.NewRegion(shape)
	}
	key := xxh3.Hash(shape)
	c.mu.Lock()
	r := c.regions[key]
	c.mu.Unlock()
	if r != nil && bytes.Equal(r.Shape(), shape) {
		return r, nil
	}
	r, err := geo.NewRegion(shape)
	if err != nil || r.Size() > regionCacheSize {
		return r, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Starting afresh costs each popular place one more preparation.
	if c.regions == nil || c.size+r.Size() > regionCacheSize {
		c.regions, c.size = map[uint64]*geo.Region{}, 0
	}
	c.regions[key] = r
	c.size += r.Size()
	return r, nil
}
