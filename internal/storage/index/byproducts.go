package index

import (
	keys "tidewater/internal/summary/entry"
)

// Byproducts is what Write and Build can work out on their way, and what would otherwise take a pass over the whole
// segment. They cover all of its docs.
type Byproducts struct {
	// Entries is the run of Part.Summary, except that some words may have fewer false neighbours.
	Entries keys.Run
	// Sketch is the result of Segment.Sketch.
	Sketch []byte
}
