package follow

import "os"

// A source may change at every read, so the copies of what it has replaced could fill the disk long before they expire.
const mostCopies, mostCopyBytes = 1000, 1 << 30

// copies are the files that a source has saved, oldest first, but for those that hold a deleted record.
type copies struct {
	paths []string
	sizes []int64
	bytes int64
}

// add takes a new file, if there is one at the path, and removes the oldest of the others while there are too many.
func (c *copies) add(path string) {
	info, err := os.Stat(path)
	if err != nil {
		return
	}
	c.paths, c.sizes, c.bytes = append(c.paths, path), append(c.sizes, info.Size()), c.bytes+info.Size()
	for len(c.paths) > mostCopies || len(c.paths) > 1 && c.bytes > mostCopyBytes {
		_ = os.Remove(c.paths[0]) // one that stays expires
		c.paths, c.sizes, c.bytes = c.paths[1:], c.sizes[1:], c.bytes-c.sizes[0]
	}
}
