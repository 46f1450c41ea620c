package index

import (
	"runtime"
	"sync"
	"unique"
	"weak"

	"tidewater/internal/base/wire"
)

// tables is what reading needs of a packed book beside its phrases. Segments with the same book share them, since a
// decoder takes up to 256 KiB of the CPU's cache.
type tables struct {
	ids    *idSpelling // nil if ids are stored as they are
	bodies *decoder    // nil if bodies are bytes, as in book.go
}

// sharedTables leads from the unique.Handle of a book to a weak pointer to its tables.
var sharedTables sync.Map

func (s *reader) tables() *tables {
	if t := s.heldTables.Load(); t != nil {
		return t
	}
	return s.loadTables()
}

func (s *reader) loadTables() *tables {
	t := new(tables)
	if s.layout.packed() {
		s.bookUntil(s.pages.cache.Stop)
		t = tablesOf(*s.heldBook.Load())
	}
	s.heldTables.Store(t)
	return t
}

func tablesOf(held unique.Handle[string]) *tables {
	if known, ok := sharedTables.Load(held); ok {
		if t := known.(weak.Pointer[tables]).Value(); t != nil {
			return t
		}
	}
	t := new(tables)
	var c *codes
	if t.ids, c = book(wire.Borrowed(held.Value())).tables(); c != nil {
		t.bodies = c.decoder()
	}
	sharedTables.Store(held, weak.Make(t))
	runtime.AddCleanup(t, func(gone weak.Pointer[tables]) { sharedTables.CompareAndDelete(held, gone) }, weak.Make(t))
	return t
}
