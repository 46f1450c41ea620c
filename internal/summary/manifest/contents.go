package manifest

import (
	"encoding/binary"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/about"
	"tidewater/internal/model/property"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
)

// The parts of a manifest. Each changes rarely or only near its end, so a delta is the last bytes of each.
// A member holds and relays parts that it does not know, and a required one makes the archive match anything.
const (
	partPledge = (iota+1)*wire.Field | wire.Blob | wire.Required // the owner's own pledge
	partHeld                                                     // the pledges that it stores as a witness
	partCells                                                    // the base of the table of cells
	partLog                                                      // its log
	partSteps                                                    // this, tags, newest and open are described in cover
	partTags
	partFolded
	partNewest
	partFresh
	partOpen
	partUnkeyed
	partNext       = (iota+1)*wire.Field | wire.Blob // release 0.3.0 has this, partFolded, partFresh and partUnkeyed in place of the last two
	partRelease                                      // the version of the owner's program
	partProperties                                   // a census of the archive's properties; see cover
	partAbout                                        // what the operator says about the archive
	partStack                                        // the shapes and roots of the tiers
	partNextTier                                     // the tiers that will go on some of them
	partUntil                                        // this and the next are described in hidden.go
	partMembers
	partSpill // this and the next are described in spill.go
	partSpillFilter
	partKeeping // see Keeping
	partNotes
	partAbsences // see pledge.Absences
)

// shapeOf returns the size of the items that a part is a list of, and how many it may have.
func shapeOf(tag wire.Tag) (unit, most int, known bool) {
	switch tag {
	case partPledge:
		return 1, 32 << 10, true
	case partHeld:
		return 1, 32<<10 - pledge.MaxAbsences, true
	case partAbsences:
		return 1, pledge.MaxAbsences, true
	case partCells:
		return cells.Size, cells.MaxBase, true
	case partLog:
		return cells.Size, cells.MaxLog, true
	case partSteps:
		return stepSize, summary.MaxSteps, true
	case partTags:
		return itemSize, 2 * summary.MaxTags, true
	case partFolded, partFresh, partUnkeyed, partNext: // of release 0.3.0, which are only relayed
		return 1, 8 << 10, true
	case partStack, partNextTier:
		return 1, maxStackPart, true
	case partNewest:
		return itemSize, maxNewest, true
	case partSpill:
		return itemSize, maxSpillSize / itemSize, true
	case partSpillFilter:
		return spillFilterSize, 1, true
	case partOpen:
		return cells.Size, maxOpen, true
	case partProperties:
		return 1, property.MaxPacked, true
	case partAbout:
		return 1, about.MaxSize, true
	case partUntil:
		return 1, 2 * binary.MaxVarintLen64, true
	case partMembers:
		return 1, maxMembersPart, true
	case partKeeping, partNotes:
		return 1, 64, true
	case partRelease:
		return 1, maxRelease, true
	}
	return 1, maxPartBytes, false
}

// SameLayers reports whether two versions list the same layers, without reading the lists.
func (m *Manifest) SameLayers(other *Manifest) bool {
	return m.samePart(other, partStack) && m.samePart(other, partNextTier)
}

// SameFolds reports whether two manifests tell by the same filters which words their owner has.
// Keepers let go of the filters that its newest version does not name.
func (m *Manifest) SameFolds(other *Manifest) bool {
	return (m.listsAll && other.listsAll || m.samePart(other, partStack)) && m.gaps == other.gaps
}

// contentsLocked returns the parts of the live summary, in order of tag, and sets what a head says of that summary.
func (p *Publisher) contentsLocked(h *Head, store storeSize) []content {
	s, words := p.live.Load(), p.words.listing
	if earlier := p.words.earlier; h.Addendum > 0 && len(earlier) > 0 {
		words = earlier[0]
	}
	if words.spill.size() > 0 && h.Addendum > 0 && p.ThinLine() {
		words = words.unlisted()
	}
	var next []byte
	if d := p.draft; d.announces() && words == p.words.listing {
		next = appendTiers([]byte{byte(d.kept)}, d.stack[d.kept:])
	}
	if top := words.stack.top(); top != nil {
		h.Cap = top.Cap
	}
	h.placeVersion, h.wordVersion, h.signedGaps, h.signedLull = summary.PlaceVersion, summary.WordVersion, s.gaps|keyGaps, s.lull
	contents := []content{
		{partPledge, p.standing.Own.Part()},
		{partHeld, pledge.Standing{Held: p.standing.Held, Site: p.standing.Site, Region: p.standing.Region}.Append(nil)},
		{partCells, s.cells.Base()},
		{partLog, s.cells.Log()},
		{partSteps, s.steps},
		{partTags, s.tags},
		{partNewest, words.newest},
		{partOpen, words.open},
		{partRelease, []byte(p.cfg.Release[:min(len(p.cfg.Release), maxRelease)])},
		{partProperties, s.properties},
		{partAbout, p.cfg.About.Append(nil)},
		{partStack, words.stackPart()},
		{partNextTier, next},
		{partUntil, appendUntil(nil, p.until)},
		{partMembers, s.hidden.membersPart(store.forMembers)},
	}
	keeping := content{partKeeping, p.keeping.part()}
	noted := content{partNotes, notes{meanSteps: p.outline.meanSteps, reach: p.reaching.next(p.incarnation, store, p.until)}.part()}
	absences := content{partAbsences, p.standing.Absences.Part()}
	size := words.spill.size() + len(keeping.bytes) + len(noted.bytes) + len(absences.bytes)
	for _, c := range contents {
		size += len(c.bytes)
	}
	if h.Addendum == 0 || words.spill.size() == 0 || size > maxPartBytes {
		return append(contents, keeping, noted, absences)
	}
	return append(contents, content{partSpill, words.spill.list}, content{partSpillFilter, words.spill.filter}, keeping, noted, absences)
}

// announcedLocked is called once a version has been signed.
func (p *Publisher) announcedLocked(now clock.Instant) {
	if d := p.draft; d != nil && d.readyAt == whenAnnounced {
		d.readyAt = now.Mono + p.conditions.Spread + d.fetchTime()
	}
	if p.keptAt == whenAnnounced {
		p.keptAt = now.Mono + p.conditions.Spread + p.keptIn
	}
	if p.words.deliveredAt == whenAnnounced {
		p.words.deliveredAt = now.Mono + DeliveryTime
	}
}
