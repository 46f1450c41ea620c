package manifest

import (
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
