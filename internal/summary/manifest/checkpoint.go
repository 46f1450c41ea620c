package manifest

import (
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

// checkpoint records which tiers are in use, and removes the other files.
func (p *Publisher) checkpoint(filed stack, purged uint64) error {
	if err := errors.Join(vfs.Save(p.files, checkpointName, checkpointFormat, encodeCheckpoint(filed, purged)), p.files.sweep(filed)); err != nil {
		return fmt.Errorf("save the manifest's checkpoint: %w", err)
	}
	return nil
}

// encodeCheckpoint returns the body of one. Numbers are varints.
//
//	version of the summaries | of the entries | purged when last narrowed
//	for each tier: its file | records | bytes of its run | gaps | epoch | process | whether it has its run (1) | is partial (1) | name (16) | shape | the size of each layer
func encodeCheckpoint(filed stack, purged uint64) []byte {
	body := appendNumbers(nil, summary.KeysVersion, entry.Version, purged)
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
	return body
}

// savedTier is what a checkpoint says of one. Its ownTier has no Tier yet.
type savedTier struct {
	ownTier
	name  tier.Name
	shape tier.Shape
	sizes [entry.Slices]int
}

// decodeCheckpoint returns the tiers up to the first that cannot be read.
func decodeCheckpoint(body []byte) (saved []savedTier, purged uint64) {
	r := wire.NewReader(body)
	if r.Uvarint() != summary.KeysVersion || r.Uvarint() != entry.Version {
		return nil, 0
	}
	for purged = r.Uvarint(); r.Len() > 0 && len(saved) < tier.MaxTiers-1; {
		t := savedTier{ownTier: ownTier{file: r.Uvarint(), weight: weight{int64(r.Uvarint()), int64(r.Uvarint())}, gaps: summary.Gaps(r.Uvarint())}}
		if t.at.Epoch, t.at.Process = r.Uvarint(), r.Uvarint(); t.gaps&withHidden != 0 {
			t.gaps, t.until, t.hidings = t.gaps&^withHidden, record.Time(r.Uvarint()), r.Uvarint()
		}
		t.hasRun, t.partial = r.Bool(), r.Bool()
		copy(t.name[:], r.Take(len(t.name)))
		t.shape = tier.ReadShape(&r)
		for slice := range t.sizes {
			t.sizes[slice] = r.Int(tier.MaxLayerSize)
		}
		if t.at.Seq = t.shape.Through; r.Err() != nil {
			break
		}
		saved = append(saved, t)
	}
	return saved, purged
}

// fits reports whether the tier is of a store's history. A partial one is if the next whole one is.
func (s *savedTier) fits(snap Snapshot) bool { return s.partial || snap.Has(s.at) }

// open maps the tier from a file, on top of a stack.
func (s *savedTier) open(fs *files, file uint64, below stack) (*ownTier, error) {
	t := s.ownTier
	t.file = file
	if err := fs.mapTier(&t, s.shape, s.sizes, below.top()); err != nil {
		return nil, err
	}
	if t.Name != s.name {
		return nil, tier.ErrDamaged
	}
	return &t, nil
}

// restore returns the tiers of the checkpoint, up to the first that cannot be read or is of another history than the store's.
func (p *Publisher) restore(snap Snapshot) (filed stack, purged uint64) {
	body, err := vfs.Load(p.files, checkpointName, checkpointFormat)
	if err != nil {
		return nil, 0
	}
	saved, purged := decodeCheckpoint(body)
	for i := range saved {
		s := &saved[i]
		if p.files.last = max(p.files.last, s.file); !s.fits(snap) {
			break
		}
		t, err := s.open(&p.files, s.file, filed)
		if err != nil {
			break
		}
		filed = append(filed, t)
	}
	return filed.whole(), purged
}
