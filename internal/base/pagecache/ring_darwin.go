package pagecache

// ring is lacking on macOS, which takes no batch of reads into scattered frames.
type ring struct{}

func newRing(*disk) *ring { return nil }

func (*ring) submit([]request) {}
