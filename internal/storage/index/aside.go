package index

import (
	"io"

	"tidewater/internal/model/record"
)

// asideDocs is the fewest docs for which Write builds the derived sections on other goroutines. With one goroutine it
// writes about 50,000 records a second, which would limit how fast a node can be loaded.
const asideDocs = 2048

// aside is a derived section whose records a goroutine of its own is adding.
type aside struct {
	SectionWriter
	done chan struct{}
	err  error
}

// setAside starts building a section on a new goroutine. records[order[doc]] is the record of each doc.
func setAside(w SectionWriter, records []*record.Record, order []int32) *aside {
	a := &aside{SectionWriter: w, done: make(chan struct{})}
	go func() {
		defer close(a.done)
		defer guard(&a.err, trapFaults())
		addAll(w, records, order)
		if columns, ok := w.(*columnsWriter); ok {
			columns.closeRuns()
		}
	}()
	return a
}

func addAll(w SectionWriter, records []*record.Record, order []int32) {
	for doc, i := range order {
		w.Add(uint32(doc), records[i])
	}
}

// Finish implements SectionWriter.
func (a *aside) Finish(w io.Writer) error {
	if <-a.done; a.err != nil {
		return a.err
	}
	return a.SectionWriter.Finish(w)
}
