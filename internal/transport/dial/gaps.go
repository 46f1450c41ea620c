package dial

import "time"

// Gaps tells which of the kernel's stamps on a connection's data say when that could first be read. A packet that
// follows a lost one keeps its stamp, though it is held back until the gap is filled. The zero value is for a new connection.
type Gaps struct {
	early uint32    // how many packets had come out of order
	seen  time.Time // when that number was seen to have grown
}

// Believes takes the stamp of what has just been read, and how many packets have come out of order by now.
func (g *Gaps) Believes(stamp time.Time, early uint32) bool {
	if early != g.early {
		g.early, g.seen = early, time.Now()
	}
	return stamp.After(g.seen)
}
