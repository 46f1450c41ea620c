package manifest

import (
	"errors"
	"slices"

	"tidewater/internal/manifest/filter"
)

const (
	// The first layer has nearly all the keys, and the others' errors add to its
	// own, so they get more bits: 0.09% and 0.008% of absent keys pass.
	firstLayerBits = 16
	laterLayerBits = 24
	// layerRatio is the least that a layer is larger than the next. A higher one
	// means fewer proofs, and more for keepers to fetch.
	layerRatio = 8
	// Prefixes and ids may each take the room of freeKeys or an eighth of the
	// words, which bounds what keepers must hold of the largest archives.
	freeKeys = 1 << 19
)

// survivors returns the layers that stay when one of about this many keys is added.
func (s stack) survivors(keys int) stack {
	for len(s) >= maxLayers || len(s) > 0 && s[len(s)-1].keys < layerRatio*keys {
		keys, s = keys+s[len(s)-1].keys, s[:len(s)-1]
	}
	return s
}

// fold gives a draft the larger of live's layers, and one new layer with every
// key of the snapshot that those do not pass. It holds no list of the keys: it
// scans once to count them, and once more to add them.
func (p *Publisher) fold(d *draft, snap Snapshot, live *vocabulary) (err error) {
	v := &vocabulary{reach: reach{gaps: live.gaps & gapIDs, prefix: live.prefix}, layers: live.layers}
	keys := live.newest.Len()
	if live.gaps&gapWords != 0 {
		keys = maxNewest
	}
	for kept := -1; len(v.layers.survivors(keys)) != kept; kept = len(v.layers) {
		v.layers = v.layers.survivors(keys)
		if keys, err = v.countMissing(snap); err != nil {
			return err
		}
	}
	d.words, d.built.done = v, len(v.layers) == 0
	bitsPerKey := laterLayerBits
	if d.built.done {
		bitsPerKey = firstLayerBits
	}
	if d.built.done && keys <= foldAt/2 {
		d.since = 0 // so few that catching up can list them all, and nobody needs a proof
		return nil
	}
	b := filter.NewBuilder(keys, bitsPerKey)
	if err := v.eachMissing(snap, func(_ int, k filter.Key) { b.Add(k) }); err != nil {
		return err
	}
	if d.layer, err = p.saveLayer(b.Finish()); err != nil {
		return err
	}
	v.layers = append(slices.Clip(v.layers), ownLayer{Layer: d.layer, keys: keys, through: snap.Seq()})
	return nil
}

// The kinds of key that a fold counts apart. A prefix's kind is its length.
const (
	termKind = 0
	idKind   = 1
)

// countMissing returns about how much room the keys take that v's layers lack. If
// there are no layers, it also decides afresh which prefixes and ids are keys.
func (v *vocabulary) countMissing(snap Snapshot) (int, error) {
	afresh := len(v.layers) == 0
	if afresh {
		v.gaps, v.prefix = v.gaps&^gapIDs, maxPrefix
	}
	var kinds [maxPrefix + 1]filter.Counter
	if err := v.eachMissing(snap, func(kind int, k filter.Key) { kinds[kind].Add(k) }); err != nil {
		return 0, err
	}
	terms, ids, prefixes := kinds[termKind].Count(), kinds[idKind].Count(), 0
	room := max(freeKeys, terms/8)
	if afresh && ids > room {
		v.gaps, ids = v.gaps|gapIDs, 0
	}
	for size := minPrefix; size <= v.prefix; size++ {
		more := prefixes + kinds[size].Count()/2
		if afresh && more > room {
			v.prefix = size - 1
			break
		}
		prefixes = more
	}
	return terms + ids + prefixes, nil
}

// eachMissing visits the keys of the snapshot that v's layers do not pass, and lists the tags.
func (v *vocabulary) eachMissing(snap Snapshot, visit func(kind int, k filter.Key)) error {
	try := func(kind int, k filter.Key) {
		if !v.layers.has(k) {
			visit(kind, k)
		}
	}
	err := eachTerm(snap, v.layers.through(), func(term string) { v.eachKey(term, try) })
	if v.gaps&gapIDs == 0 {
		err = errors.Join(err, eachID(snap, v.layers.through(), func(id string) { try(idKind, idKey(id)) }))
	}
	return err
}

// eachKey visits the keys that a layer has for a term, and lists the term if it is a tag.
func (v *vocabulary) eachKey(term string, visit func(kind int, k filter.Key)) {
	visit(termKind, termKey(term))
	if tagGap(term) != 0 {
		v.addTag(term)
		return
	}
	for size := minPrefix; size <= min(len(term)-1, v.prefix); size++ {
		visit(size, prefixKey(term, size))
	}
}

// survey finds out how far v's layers cover a snapshot, by trying all its keys, and lists the tags.
func (v *vocabulary) survey(snap Snapshot) error {
	for i := range v.layers {
		v.layers[i].through = snap.Seq()
	}
	var written uint64
	try := func(_ int, k filter.Key) {
		for i := 0; i < len(v.layers) && !v.layers[i].Has(k); i++ {
			v.layers[i].through = min(v.layers[i].through, max(written, 1)-1)
		}
	}
	var tryID func([]byte, uint64)
	if v.gaps&gapIDs == 0 {
		tryID = func(id []byte, seq uint64) {
			written = seq
			try(idKind, idKey(lent(id)))
		}
	}
	return snap.Dated(func(term []byte, seq uint64) {
		written = seq
		v.eachKey(lent(term), try)
	}, tryID)
}
