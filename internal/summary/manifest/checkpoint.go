package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// The checkpoint lists the folded tiers, so that after a restart the owner builds none and keepers fetch none.
// It names what they cover by content. So it is safe beside any store, even one that was rolled back or replaced.
const (
	checkpointName   = "checkpoint"
	checkpointFormat = 4
)

// fileName names the file that holds a tier's layers, one after another.
func (t *tier) fileName() string { return fmt.Sprintf("%x.tier", filter.Sum(t[:])) }

// save moves a new tier from the heap to a mapped file.
func (p *Publisher) save(t *ownTier) error {
	var data []byte
	for _, l := range t.layers {
		data = l.AppendChunk(data, 0, l.Ref().Size())
	}
	if err := vfs.WriteFile(p.cfg.FS, t.fileName(), data); err != nil {
		return err
	}
	return p.mapLayers(t)
}

func (p *Publisher) mapLayers(t *ownTier) error {
	mapping, err := p.cfg.FS.Map(t.fileName())
	if err != nil {
		return err
	}
	var users atomic.Int32
	users.Store(summary.Slices)
	release := func() {
		if users.Add(-1) == 0 {
			_ = mapping.Close() // nobody is left to tell
		}
	}
	r := wire.NewReader(mapping.Bytes())
	for slice := range t.layers {
		var failed error
		t.layers[slice], failed = OpenLayer(t.layer(slice), r.Take(t.layer(slice).Size()), release)
		err = errors.Join(err, failed)
	}
	return err
}

// checkpoint records which tiers are in use, and removes the other files. Numbers are varints.
//
//	owner | version of the summaries | purged when last narrowed
//	for each tier: its name | keys | gaps | length | unkeyed cells | count | names of what it covers (16 each)
func (p *Publisher) checkpoint(folded stack, purged uint64) error {
	var body []byte
	for _, n := range [...]uint64{uint64(p.cfg.Self), summary.SectionVersion, purged} {
		body = binary.AppendUvarint(body, n)
	}
	inUse := []string{checkpointName}
	for _, t := range folded {
		body = append(binary.AppendUvarint(append(body, t.tier[:]...), uint64(t.keys)), byte(t.gaps))
		body = binary.AppendUvarint(wire.AppendBytes(body, t.unkeyed), uint64(len(t.covers)))
		for _, name := range t.covers {
			body = append(body, name[:]...)
		}
		inUse = append(inUse, t.fileName())
	}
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

// restore returns the tiers of the checkpoint, up to the first that cannot be read.
func (p *Publisher) restore() (folded stack, purged uint64) {
	body, err := vfs.Load(p.cfg.FS, checkpointName, checkpointFormat)
	r := wire.NewReader(body)
	if err != nil || r.NodeID() != p.cfg.Self || r.Uvarint() != summary.SectionVersion { // the data may have moved to a new key
		return nil, 0
	}
	for purged = r.Uvarint(); r.Len() > 0 && len(folded) < maxFolded; {
		t := &ownTier{tier: new(tier)}
		copy(t.tier[:], r.Take(tierSize))
		t.keys, t.gaps, t.unkeyed = r.Int(1<<40), summary.Gaps(r.Byte()), r.Bytes()
		t.covers = make([]summary.Name, r.Count(len(summary.Name{})))
		for i := range t.covers {
			copy(t.covers[i][:], r.Take(len(summary.Name{})))
		}
		if r.Err() != nil || len(t.unkeyed)%cells.Size != 0 || p.mapLayers(t) != nil {
			break
		}
		folded = append(folded, t)
	}
	return folded, purged
}
