package tier

import (
	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
)

// inMemory is a file that is read in place.
type inMemory struct {
	vfs.Mapping
	data []byte
}

func (m inMemory) Bytes() []byte { return m.data }

func extentOf(data []byte) Extent {
	return Extent{pagecache.Shared().Open(inMemory{data: data}, uint64(len(data)), nil), 0, len(data)}
}
