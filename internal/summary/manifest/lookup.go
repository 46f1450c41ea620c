package manifest

import (
	"sync"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// depth is how much of a lookUp is carried out.
type depth uint8

const (
	noDepth  depth = iota
	presence       // the key itself, in the folded tiers: whether the archive has it at all
	times          // all that the masks ask for: when it last had it, or last had it in some places
)

// lookUp is the pages that tell of one key of one archive. A planner and a
// keeper go through them in the same order, so a proof need not name them.
type lookUp struct {
	key    summary.Key
	places []cells.Place // one for each tile, since the keys of a word in a tile share a page
	// The first tiers are the folded ones. The fresh ones follow if times are wanted.
	folded, tiers int
	// Which times are wanted: the key's in the whole archive, and in the places.
	overall, byPlace bool
	// A tier's mask has bit 0 for the key itself, and bit i+1 for the key in places[i].
	masks [maxTiers]uint16
}

func (u *lookUp) timed() bool { return u.overall || u.byPlace }

// each visits the keys to look up, until visit returns false.
func (u *lookUp) each(d depth, visit func(tier int, k summary.Key) bool) bool {
	for tier, mask := range u.masks[:u.tiers] {
		if d == presence {
			if mask = 1; tier == u.folded {
				break
			}
		}
		for bit := range KeySet(mask).All() {
			k := u.key
			if bit > 0 {
				k = k.At(u.places[bit-1])
			}
			if !visit(tier, k) {
				return false
			}
		}
	}
	return true
}

func (c *cover) tier(i int) *tier {
	if i < c.folded.len() {
		return c.folded.at(i)
	}
	return c.fresh.at(i - c.folded.len())
}

// lowers reports whether it would help to learn that no record with some key is later than a time.
func (p *Pruner) lowers(j *Judgement, time record.Time) bool {
	return p.byAge && time < j.latest || time < p.span.Start
}

// plan sets u to what could tell more of a key.
func (p *Pruner) plan(u *lookUp, c *cover, j *Judgement, key int) {
	*u = lookUp{key: p.keys[key], folded: c.folded.len(), tiers: c.folded.len()}
	if p.timed&(1<<key) == 0 {
		return
	}
	u.byPlace = p.lowers(j, j.unkeyed)
	u.overall = p.lowers(j, j.open) && (p.byAge || p.span.Start > record.MinTime) && (!u.byPlace || j.open < j.unkeyed) ||
		j.open == never && (p.together || !u.byPlace && p.span.End < record.MaxTime)
	if !u.timed() {
		return
	}
	if u.tiers += c.fresh.len(); u.byPlace {
		u.places = j.places.Tiles()
	}
	for i := range u.tiers {
		if u.overall {
			u.masks[i] = 1
		}
		for at, place := range u.places {
			if c.tier(i).reaches(place) {
				u.masks[i] |= 2 << at
			}
		}
	}
}

// pageSource returns a page that is known to be in a layer, or reports that it cannot.
type pageSource func(layer LayerRef, at int) (page []byte, ok bool)

// maxSpans is the most spans of one key that a judgement takes in. An owner may sign any number.
const maxSpans = 4 * summary.MaxSpans

// learn carries out the look-up of a key to some depth, and adds the result to j. It reports whether it had every page.
func (p *Pruner) learn(c *cover, j *Judgement, key int, u *lookUp, d depth, pages pageSource) bool {
	var room [maxSpans]record.Span
	var neighbours summary.Neighbours
	var page []byte
	spans, placed, found := room[:0], never, false
	lastTier, lastAt := -1, 0
	whole := u.each(d, func(tier int, k summary.Key) (ok bool) {
		t := c.tier(tier)
		if at := filter.PageOf(k, t.pages()); tier != lastTier || at != lastAt {
			if page, ok = pages(t.layer(k.Slice()), at); !ok {
				return false
			}
			lastTier, lastAt = tier, at
		}
		switch {
		case d == presence:
			found = found || filter.Find(page, c.owner, k) != filter.Absent
		case k.Kind() == summary.Placed:
			for place := range j.places.In(k.Place()) {
				placed = max(placed, t.timeOf(filter.Find(page, c.owner, u.key.At(place))))
			}
		default:
			filter.Values(page, c.owner, k, func(value []byte) {
				var more summary.Neighbours
				if spans, more = t.readValue(spans, value, tier >= u.folded); len(spans) >= maxSpans {
					spans = append(spans[:0], record.Span{Start: never, End: latestIn(spans, whenever)})
				}
				neighbours |= more
			})
		}
		return true
	})
	if !whole {
		return false
	}
	bit, time, lacks := KeySet(1)<<key, whenever, false
	if d == presence {
		if lacks = !found && !c.newest.Has(filter.ItemOf(u.key, c.owner)); !lacks {
			if j.Has |= bit; u.timed() {
				return true // its times are still open
			}
		}
	}
	if d == times && u.byPlace {
		time = max(placed, j.unkeyed)
	}
	if d == times && u.overall {
		if j.open != never {
			spans, neighbours = append(spans, record.Span{Start: never, End: j.open}), summary.AllNeighbours
		}
		lacks = p.neighbours[key]&^neighbours != 0 || latestIn(spans, min(time, p.span.End)) < p.span.Start
	}
	if j.Open &^= bit; lacks || time < p.span.Start {
		j.Lacks |= bit
		return true
	}
	if key < timedKeys {
		if j.times[key] = time; d == times && u.overall {
			if j.spans == nil {
				j.spans = new([timedKeys][]record.Span)
			}
			j.spans[key] = append([]record.Span(nil), spans...)
		}
	}
	return true
}

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// weigh learns what the layers at hand show of a key.
func (p *Pruner) weigh(c *cover, j *Judgement, key int, layers Layers) {
	var buf *[]byte
	held := func(ref LayerRef, at int) (_ []byte, sound bool) {
		l := layerOf(layers, c.owner, ref)
		if l == nil {
			return nil, false
		}
		if buf == nil {
			buf = pageBuffers.Get().(*[]byte)
		}
		*buf, sound = l.AppendPage((*buf)[:0], at)
		return *buf, sound
	}
	var u lookUp
	p.plan(&u, c, j, key)
	j.Open |= 1 << key
	if p.learn(c, j, key, &u, presence, held); u.timed() && j.Open&(1<<key) != 0 {
		p.learn(c, j, key, &u, times, held)
	}
	if buf != nil {
		pageBuffers.Put(buf)
	}
}

func layerOf(layers Layers, owner wire.NodeID, ref LayerRef) *Layer {
	if l := layers.Layer(owner, ref.Root); l.Usable() && l.Ref() == ref {
		return l
	}
	return nil
}

// Weigh returns which of a pruner's keys m has at all, as far as the layers at hand show.
func (p *Pruner) Weigh(m *Manifest, layers Layers) Evidence {
	j := Judgement{open: whenever, unkeyed: whenever}
	for key := range p.checkable(&m.cover).All() {
		p.weigh(&m.cover, &j, key, layers)
	}
	return j.Evidence
}
