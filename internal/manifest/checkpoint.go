package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/manifest/filter"
	"tidewater/internal/vfs"
	"tidewater/internal/wire"
)

const (
	checkpointName   = "checkpoint"
	checkpointFormat = 1
)

func layerName(ref LayerRef) string { return fmt.Sprintf("%x.layer", ref.Root) }

// saveLayer moves a new layer from the heap to a mapped file.
func (p *Publisher) saveLayer(ref LayerRef, data []byte) (*Layer, error) {
	if err := vfs.WriteFile(p.cfg.FS, layerName(ref), data); err != nil {
		return nil, err
	}
	return p.mapLayer(ref)
}

func (p *Publisher) mapLayer(ref LayerRef) (*Layer, error) {
	mapping, err := p.cfg.FS.Map(layerName(ref))
	if err != nil {
		return nil, err
	}
	return OpenLayer(ref, mapping.Bytes(), func() { _ = mapping.Close() }) // nobody is left to tell
}

// checkpoint records which layers are in use, and removes the other files.
//
//	layers, as in a manifest | keys of each | gaps | prefix | removed when last narrowed
func (p *Publisher) checkpoint(layers stack) error {
	body := appendLayers(nil, layers.refs(), len(layers))
	inUse := []string{checkpointName}
	for _, l := range layers {
		body = binary.AppendUvarint(body, uint64(l.keys))
		inUse = append(inUse, layerName(l.Ref()))
	}
	p.mu.Lock()
	body = p.words.append(body)
	body = binary.AppendUvarint(body, p.wordsBuilt.store.removed)
	p.mu.Unlock()

	err := vfs.Save(p.cfg.FS, checkpointName, checkpointFormat, body)
	names, listErr := p.cfg.FS.List(".")
	for _, name := range names {
		if !slices.Contains(inUse, name) {
			err = errors.Join(err, p.cfg.FS.Remove(name))
		}
	}
	if err = errors.Join(err, listErr); err != nil {
		return fmt.Errorf("save the manifest's checkpoint: %w", err)
	}
	return nil
}

// restore gives a draft the layers of the checkpoint, if they can be read, so that
// keepers need fetch nothing after a restart. The store may have been replaced
// since, so they cover nothing until a survey has shown it.
func (p *Publisher) restore(d *draft) bool {
	body, err := vfs.Load(p.cfg.FS, checkpointName, checkpointFormat)
	if err != nil {
		return false
	}
	r, v := wire.NewReader(body), &vocabulary{}
	_, refs := readLayers(&r)
	for _, ref := range refs {
		l, err := p.mapLayer(ref)
		if err != nil {
			return false
		}
		v.layers = append(v.layers, ownLayer{Layer: l, keys: r.Int(filter.MaxPages * filter.PageSize)})
	}
	v.reach = readReach(&r)
	v.gaps &= gapIDs
	removed := r.Uvarint()
	if r.Done() != nil {
		return false
	}
	d.words, d.built.store.removed = v, min(removed, d.built.store.removed)
	return true
}

// retiredLayer is one that planners with an older version may still name.
type retiredLayer struct {
	*Layer
	at time.Duration
}

// retireLocked notes the live layers that next does not have, and forgets those
// that no lease can name any more.
func (p *Publisher) retireLocked(now time.Duration, next stack) {
	p.retired = slices.DeleteFunc(p.retired, func(l retiredLayer) bool { return now-l.at > Lease })
	for _, l := range p.words.layers {
		if !slices.Contains(next, l) {
			p.retired = append(p.retired, retiredLayer{Layer: l.Layer, at: now})
		}
	}
}

// serveLocked sets the layers that Layer finds.
func (p *Publisher) serveLocked() {
	var served []*Layer
	for _, l := range p.words.layers {
		served = append(served, l.Layer)
	}
	if p.draft != nil && p.draft.layer != nil {
		served = append(served, p.draft.layer)
	}
	for _, l := range p.retired {
		served = append(served, l.Layer)
	}
	p.served.Store(&served)
}
