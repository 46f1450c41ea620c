package manifest

import (
	"bytes"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
)

// measureToSign leaves the maker out while Config.Pending says that an entry waits. After a restart or a take-over, that may be a write which was
// acknowledged long ago.
func (p *Publisher) measureToSign() storeSize {
	pending := p.cfg.Pending != nil && p.cfg.Pending()
	snap := p.cfg.Snapshot()
	defer snap.Release()
	store := measure(snap)
	if !pending {
		store.maker = snap.Maker()
	}
	return store
}

// EndsAt reports whether a version's last write is that of a point, and no embargo is overdue. A beat of that version then
// proves that nothing has changed since.
func (p *Pruner) EndsAt(m *Manifest, at changes.Point) bool {
	return !m.later && m.Addendum == 0 && m.Maker != 0 && m.Seq == at.Seq && (m.Maker.Agrees(at.Maker) || at.Seq == 0) &&
		(m.hidden == nil || !m.hidden.until.Lapsed(min(p.reader, property.Members), p.lapsedBy))
}

// reach says how far back a version covers the records that have since been deleted or replaced. A summary narrows only
// when it is rebuilt, so it covers every record that has lived at or after the write seq. The maker of the version's last
// write had made that one too, or an earlier one.
type reach struct {
	known bool
	seq   uint64
}

// reaching is the part of a Publisher's state that gives each version its reach. mu guards it.
type reaching struct {
	from        uint64
	incarnation uint64 // and maker: those of the last version with a reach
	maker       changes.Maker
}

// narrowed notes that the summary may lack the records that were gone by a write.
func (r *reaching) narrowed(seq uint64) { r.from = max(r.from, seq) }

// next returns the reach of a version. It has none while the summary may lack a record whose embargo has ended, since a
// reader can get that record, and it can be deleted, before the summary ever covers it.
func (r *reaching) next(incarnation uint64, store storeSize, until property.Embargoes) reach {
	if store.maker == 0 || until.With(store.embargoes).Lapsed(property.Members, store.clock) {
		return reach{}
	}
	if r.incarnation != incarnation || r.maker != store.maker {
		r.incarnation, r.maker = incarnation, store.maker
		r.narrowed(store.seq)
	}
	return reach{true, r.from}
}

// ReachesBackTo reports whether m covers every record that a reader at a point may have, or may have got since. If it also
// rules the reader's conditions out, then none of the changes that it covers can concern that reader.
func (m *Manifest) ReachesBackTo(at changes.Point) bool {
	switch r := m.notes.reach; {
	case !r.known || m.Maker == 0:
		return false
	case at.IsStart():
		return true
	case at.Seq == 0 || at.Seq < r.seq || !m.Maker.Agrees(at.Maker): // the archive may have lost that point
		return false
	default:
		// A reader may be ahead of a maker that is still writing. Otherwise the archive may have been restored from a backup.
		return at.Seq <= m.Seq || m.Seq > r.seq
	}
}

// sameOutlines reports whether two covers, which may be nil, have the same outlines of all that other members may see.
func (c *cover) sameOutlines(o *cover) bool {
	if c == nil || o == nil {
		return c == o
	}
	return c.gaps == o.gaps && c.lull == o.lull && bytes.Equal(c.cells.Base(), o.cells.Base()) && bytes.Equal(c.cells.Log(), o.cells.Log()) &&
		bytes.Equal(c.steps, o.steps) && bytes.Equal(c.tags, o.tags) && bytes.Equal(c.properties, o.properties) &&
		c.hidden.coverOf(property.Members).sameOutlines(o.hidden.coverOf(property.Members))
}
