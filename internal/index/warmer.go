package index

// warmer fetches scattered cache lines together. On a busy machine most of a
// search is spent waiting for memory, and loads in a tight loop wait side by side.
// What it reads is never used, so it needs no checksum.
type warmer struct {
	lines []*byte
	sum   byte // keeps the compiler from dropping the loads
}

func (w *warmer) add(line *byte) { w.lines = append(w.lines, line) }

func (w *warmer) run() {
	var sum byte
	for _, line := range w.lines {
		sum += *line
	}
	w.lines, w.sum = w.lines[:0], sum
}
