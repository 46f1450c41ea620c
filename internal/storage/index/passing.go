package index

import "bytes"

// Passing checks the beginning of a segment's file against its end, as the bytes are written to it in order.
type Passing struct {
	// End is where the end begins. That must lie at least a page before the checksums, or be zero.
	End        int64
	sums, rest []byte
}

func (p *Passing) Write(data []byte) (int, error) {
	for p.rest = append(p.rest, data...); int64(len(p.sums)/4)*pageBytes < p.End && len(p.rest) >= pageBytes; p.rest = p.rest[pageBytes:] {
		p.sums = le.AppendUint32(p.sums, checksum(p.rest[:pageBytes]))
	}
	return len(data), nil
}

// Sound reports whether the end has the checksums of all the pages before it.
func (p *Passing) Sound() bool { return bytes.Contains(p.rest, p.sums) }
