package tier

import "tidewater/internal/summary/entry"

// A Pile opens the layers of tiers that go on top of each other. The digest of a page takes in that of the page below, which is seldom
// stored, so Open hashes every tier beneath it again. A Pile keeps those digests for the next tier, at 12 bytes a page.
// Different slices may be opened at once. The zero Pile is ready.
type Pile [entry.Slices]pageDigests

// pageDigests are those of all pages of one layer.
type pageDigests struct {
	layer *Layer // while it is read
	root  Digest // which names it otherwise
	all   []Digest
}

func (d *pageDigests) of(page uint32) *Digest { return &d.all[int(page)&(len(d.all)-1)] }

// Open is Plan.Open.
func (pile *Pile) Open(p *Plan, slice int, sent []byte, below *Tier) (*Layer, error) {
	return open(Label{Shape: p.Shape, Slice: uint8(slice)}, sent, below.Slice(slice), MaxLayerSize, &pile[slice])
}
