package datafile

import (
	"errors"
	"fmt"
)

// Roll is what the rows of a file say about which records it still has, beyond the ids that were loaded.
// A sync deletes only when every row is accounted for by an id.
type Roll struct {
	// Doubt is about the first bad row that could stand for any record.
	Doubt error
	// LastInDoubt is set if the last row so far could be the start of a longer one.
	LastInDoubt bool
	// cells is the most that any row has had.
	cells int
}

func (l *Roll) noteRow(r *Row, f *Feature) {
	l.LastInDoubt = r.Cells != nil && (f.Err != nil || len(r.Cells) < l.cells)
	l.cells = max(l.cells, len(r.Cells))
}

// unreadKey is the key, among the ids, of a bad row's id. No id holds its first byte.
func unreadKey(id string) string { return "\xfe" + id }

// StandsFor reports whether a row so far, good or bad, may be that of the record with an id.
func (c *Collector) StandsFor(id string) bool { return c.ids.Has(id) || c.ids.Has(unreadKey(id)) }

// noteBad protects the record of a bad row.
func (c *Collector) noteBad(r *Row, f *Feature) error {
	var why string
	switch {
	case f.ID == "" || f.Derived: // a derived id changes with any edit of the row
		why = "has no id that could be read"
	case errors.Is(f.Err, ErrDuplicate):
		why = "repeats an id, perhaps in place of its own"
	case r.Cells != nil && r.LastLine > r.Line:
		why = "spans lines, which may be other rows"
	}
	if why != "" {
		if c.Roll.Doubt == nil {
			c.Roll.Doubt = fmt.Errorf("the bad row on line %d %s", r.Line, why)
		}
		return nil
	}
	ids := []string{f.ID, f.Collection + ":" + f.ID}
	if len(r.Cells) > 0 && c.prefix+r.Cells[0] != f.ID { // a stray delimiter before the id may have shifted it
		for _, cell := range r.Cells {
			ids = append(ids, c.prefix+cell)
		}
	}
	for _, id := range ids {
		if _, err := c.ids.Add(unreadKey(id), 1, 0); err != nil {
			return err
		}
	}
	return nil
}
