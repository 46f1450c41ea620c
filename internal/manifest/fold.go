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
	// freeIDs is how many id keys any archive may have. Beyond that they may add
	// a quarter to its words, so that random ids cannot swamp a large filter.
	freeIDs = 1 << 16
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
	v := &vocabulary{gaps: live.gaps & gapIDs, layers: live.layers}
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
	if err := v.eachMissing(snap, b.Add, b.Add); err != nil {
		return err
	}
	if d.layer, err = p.saveLayer(b.Finish()); err != nil {
		return err
	}
	v.layers = append(slices.Clip(v.layers), ownLayer{Layer: d.layer, keys: keys, through: snap.Seq()})
	return nil
}

// countMissing returns about how many keys v's layers lack. If there are no
// layers, it also decides afresh whether ids are keys.
func (v *vocabulary) countMissing(snap Snapshot) (int, error) {
	if len(v.layers) == 0 {
		v.gaps &^= gapIDs
	}
	var words, ids filter.Counter
	if err := v.eachMissing(snap, words.Add, ids.Add); err != nil {
		return 0, err
	}
	if len(v.layers) == 0 && ids.Count() > freeIDs+words.Count()/4 {
		v.gaps |= gapIDs
		return words.Count(), nil
	}
	return words.Count() + ids.Count(), nil
}

// eachMissing visits the keys of the snapshot that v's layers do not pass, and lists the tags.
func (v *vocabulary) eachMissing(snap Snapshot, word, id func(filter.Key)) error {
	missing := func(visit func(filter.Key)) func(filter.Key) {
		return func(k filter.Key) {
			if !v.layers.has(k) {
				visit(k)
			}
		}
	}
	word, id = missing(word), missing(id)
	err := eachTerm(snap, v.layers.through(), func(term string) {
		v.addTag(term)
		eachKey(term, word)
	})
	if v.gaps&gapIDs == 0 {
		err = errors.Join(err, eachID(snap, v.layers.through(), func(s string) { id(idKey(s)) }))
	}
	return err
}
