package index

import (
	"bytes"
	"io"

	"tidewater/internal/model/record"
)

// asideDocs is the fewest docs whose derived sections Write makes on other cores. One core
// flushes about 50,000 records a second, which would be the most that a node could take.
const asideDocs = 2048

// aside is a derived section that a goroutine of its own is making.
type aside struct {
	SectionWriter
	done    chan struct{}
	section bytes.Buffer
	err     error
}

// setAside starts a section of records, which become docs in that order.
func setAside(w SectionWriter, records []*record.Record, order []int32) *aside {
	a := &aside{SectionWriter: w, done: make(chan struct{})}
	go func() {
		defer close(a.done)
		defer guard(&a.err, trapFaults())
		addAll(w, records, order)
		a.err = w.Finish(&a.section)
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
	_, err := a.section.WriteTo(w)
	return err
}
