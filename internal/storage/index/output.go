package index

import (
	"io"

	"tidewater/internal/model/record"
)

// Output is where a new segment goes, with what it takes from its store. Write, Merge, Mend and Cut.Deal take an
// *Output as their writer. Any other writer stands for an Output that has nothing else set.
type Output struct {
	io.Writer
	// Horizon is the sequence up to which a merge need not remember when each doc was written (written.go).
	Horizon uint64
	// Clock is the time by which the outlines judge embargoes (audience.go).
	Clock record.Time
	// Spill, if not nil, returns a copy of data that is outside the heap, and valid until the merge returns.
	// Without it, columns, and terms that are derived anew, take as much memory as they take disk.
	Spill func(data []byte) ([]byte, error)
	// IsRun says that the segment will soon be merged with many of its like, and so is not worth a phrase book of its own.
	// It takes a final one however well that suits, and otherwise trains one as for LeastPackedDocs.
	IsRun bool
	// Byproducts, if not nil, is set by a Write or Build that succeeds. A merge leaves it as it is.
	Byproducts *Byproducts
}

func outputOf(w io.Writer) Output {
	if given, ok := w.(*Output); ok {
		return *given
	}
	return Output{Writer: w}
}
