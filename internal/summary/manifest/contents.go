package manifest

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/about"
	"tidewater/internal/model/property"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// Digest names a filter layer by its content.
type Digest = filter.Digest

// The parts of a manifest. Each changes rarely or only near its end, so a delta is the last bytes of each.
// A member holds and relays parts that it does not know, and a required one makes the archive match anything.
const (
	partPledge = (iota+1)*wire.Field | wire.Blob | wire.Required // the owner's own pledge
	partHeld                                                     // the pledges that it stores as a witness
	partCells                                                    // the base of the table of cells
	partLog                                                      // its log
	partSteps                                                    // this and the next six are described in cover
	partTags
	partFolded
	partNewest
	partFresh
	partOpen
	partUnkeyed
	partNext       = (iota+1)*wire.Field | wire.Blob // a folded tier that the next versions will use
	partRelease                                      // the version of the owner's program
	partProperties                                   // a census of the archive's properties; see cover
	partAbout                                        // what the operator says about the archive
	partStack                                        // the shapes and roots of the tiers
	partNextTier                                     // a tier that will go on some of them
)

// shapeOf returns the size of the items that a part is a list of, and how many it may have.
func shapeOf(tag wire.Tag) (unit, most int, known bool) {
	switch tag {
	case partPledge, partHeld:
		return 1, 32 << 10, true
	case partCells:
		return cells.Size, cells.MaxBase, true
	case partLog:
		return cells.Size, cells.MaxLog, true
	case partSteps:
		return stepSize, summary.MaxSteps, true
	case partTags:
		return filter.ItemSize, 2 * summary.MaxTags, true
	case partFolded:
		return tierSize, maxFolded, true
	case partNewest:
		return filter.ItemSize, maxNewest, true
	case partFresh:
		return tierSize, maxFresh, true
	case partOpen:
		return cells.Size, maxOpen, true
	case partUnkeyed:
		return cells.Size, maxUnkeyed, true
	case partNext:
		return tierSize, 1, true
	case partProperties:
		return 1, property.MaxPacked, true
	case partAbout:
		return 1, about.MaxSize, true
	case partRelease:
		return 1, maxRelease, true
	}
	return 1, maxPartBytes, false
}

// SameLayers reports whether two versions list the same layers, without reading the lists.
func (m *Manifest) SameLayers(other *Manifest) bool {
	return m.samePart(other, partFolded) && m.samePart(other, partNext) && m.samePart(other, partFresh)
}

// SameFolds reports whether two manifests tell by the same filters which words their owner has.
// Keepers let go of the filters that its newest version does not name.
func (m *Manifest) SameFolds(other *Manifest) bool {
	return m.samePart(other, partFolded) && m.signedGaps == other.signedGaps
}

// contentsLocked returns the parts of the live summary, in order of tag, and sets what a head says of that summary.
func (p *Publisher) contentsLocked(h *Head) []content {
	s := p.live.Load()
	var next []byte
	if p.draft != nil && p.draft.tier != nil {
		next = p.draft.tier.tier[:]
	}
	h.placeVersion, h.wordVersion, h.signedGaps, h.signedLull = summary.PlaceVersion, summary.WordVersion, s.gaps, s.lull
	return []content{
		{partPledge, p.standing.Own.Part()},
		{partHeld, pledge.Standing{Held: p.standing.Held, Site: p.standing.Site}.Append(nil)},
		{partCells, s.cells.Base()},
		{partLog, s.cells.Log()},
		{partSteps, s.steps},
		{partTags, s.tags},
		{partFolded, s.folded},
		{partNewest, s.newest},
		{partFresh, s.fresh},
		{partOpen, s.open},
		{partUnkeyed, s.unkeyed},
		{partNext, next},
		{partRelease, []byte(p.cfg.Release[:min(len(p.cfg.Release), maxRelease)])},
		{partProperties, s.properties},
		{partAbout, p.cfg.About.Append(nil)},
	}
}

// announcedLocked is called once a version has been signed.
func (p *Publisher) announcedLocked(now clock.Instant) {
	if d := p.draft; d != nil && d.readyAt == whenAnnounced {
		d.readyAt = now.Mono + p.spread + fetchTime
	}
	if p.keptAt == whenAnnounced {
		p.keptAt = now.Mono + p.spread + fetchTime
	}
}
