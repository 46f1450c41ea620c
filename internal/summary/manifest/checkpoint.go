package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// The checkpoint lists the tiers that are in files, so that after a restart the owner builds none of those and keepers
// fetch none. It names what they cover by position. So it is safe beside any store, even one that was rolled back or replaced.
const (
	checkpointName   = "checkpoint"
	checkpointFormat = 5
	// withHidden is added to the gaps of a tier whose until and hidings follow its process.
	withHidden = 1 << 7
)

// CheckFormat returns vfs.ErrNewerFormat if a later version wrote a publisher's files, and no other error.
func CheckFormat(dir vfs.FS) error { return vfs.CheckFormat(dir, checkpointName, checkpointFormat) }

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// checkpoint records which tiers are in use, and removes the other files. Numbers are varints.
//
//	version of the summaries | of the entries | purged when last narrowed
//	for each tier: its file | records | bytes of its run | gaps | epoch | process | whether it has its run (1) | is partial (1) | name (16) | shape | the size of each layer
func (p *Publisher) checkpoint(filed stack, purged uint64) error {
	body := appendNumbers(nil, summary.SectionVersion, entry.Version, purged)
	for _, t := range filed {
		if body = appendNumbers(body, t.file, uint64(t.records), uint64(t.bytes)); t.until == 0 && t.hidings == 0 {
			body = appendNumbers(body, uint64(t.gaps), t.at.Epoch, t.at.Process)
		} else {
			body = appendNumbers(body, uint64(t.gaps|withHidden), t.at.Epoch, t.at.Process, uint64(t.until), t.hidings)
		}
		body = t.Shape.Append(append(wire.AppendBool(wire.AppendBool(body, t.hasRun), t.partial), t.Name[:]...))
		for slice := range entry.Slices {
			body = appendNumbers(body, uint64(t.Slice(slice).Top().Size()))
		}
	}
	if err := errors.Join(vfs.Save(p.files, checkpointName, checkpointFormat, body), p.files.sweep(filed)); err != nil {
		return fmt.Errorf("save the manifest's checkpoint: %w", err)
	}
	return nil
}

// restore returns the tiers of the checkpoint, up to the first that cannot be read or is of another history than the store's.
func (p *Publisher) restore(snap Snapshot) (filed stack, purged uint64) {
	body, err := vfs.Load(p.files, checkpointName, checkpointFormat)
	r := wire.NewReader(body)
	if err != nil || r.Uvarint() != summary.SectionVersion || r.Uvarint() != entry.Version {
		return nil, 0
	}
	for purged = r.Uvarint(); r.Len() > 0 && len(filed) < tier.MaxTiers-1; {
		t := &ownTier{file: r.Uvarint(), weight: weight{int64(r.Uvarint()), int64(r.Uvarint())}, gaps: summary.Gaps(r.Uvarint())}
		if t.at.Epoch, t.at.Process = r.Uvarint(), r.Uvarint(); t.gaps&withHidden != 0 {
			t.gaps, t.until, t.hidings = t.gaps&^withHidden, record.Time(r.Uvarint()), r.Uvarint()
		}
		t.hasRun, t.partial = r.Bool(), r.Bool()
		name, shape := r.Take(len(tier.Name{})), tier.ReadShape(&r)
		var sizes [entry.Slices]int
		for slice := range sizes {
			sizes[slice] = r.Int(tier.MaxLayerSize)
		}
		t.at.Seq, p.files.last = shape.Through, max(p.files.last, t.file)
		if r.Err() != nil || !t.partial && !snap.Has(t.at) || p.files.mapTier(t, shape, sizes, filed.top()) != nil || !bytes.Equal(name, t.Name[:]) {
			break
		}
		filed = append(filed, t)
	}
	return filed.whole(), purged
}
