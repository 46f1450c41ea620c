package keeper

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// How long a message may hold up its link while the disk gives what its layers lie on. A layer that has come in many
// chunks is worth more patience.
const smallPatience, largePatience = 20 * time.Millisecond, 2 * time.Second

// prepare brings into memory what opening the layers of a message will read. It comes before the lock is taken, which
// ticks and writes need, and leaves any fault of the message to those that follow.
func (k *Keeper) prepare(body []byte) {
	var f tier.Fetcher
	patience := smallPatience
	add := func(id wire.NodeID, label tier.Label) {
		if id != k.cfg.Self {
			f.ForOpen(&label, manifest.SliceNamed(k, id, int(label.Slice), &label.Below))
		}
	}
	switch body[0] {
	case msgOffer, msgRelay:
		for fields := wire.NewFields(body[1:]); fields.Next(); {
			if fields.Tag == tagLayer {
				r := wire.NewReader(fields.Blob())
				add(r.NodeID(), tier.ReadLabel(&r))
			}
		}
	case msgChunk:
		r := wire.NewReader(body[1:])
		id := r.NodeID()
		r.Take(len(tier.Name{}))
		for offset := r.Int(tier.MaxLayerSize); r.Len() > 0; {
			label, size, data := tier.ReadLabel(&r), r.Int(tier.MaxLayerSize), r.Bytes()
			if offset+len(data) < size {
				break
			}
			if add(id, label); size > chunkSize {
				patience = largePatience
			}
		}
	}
	f.Fetch(tier.After(patience))
}
