package gossip

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

// shortTag is how many bytes of a tag a beat notice carries in a frame without flagShort.
const shortTag = 2

// readReleased reads an item of a frame without flagShort, which a member of 0.5.0 sends until it has heard from the receiver.
// Such a frame has no short beat, and a beat notice has its number.
//
//	hops<<3 + kind (1) | gap | and then, for a
//	subscribe:   unused
//	beat notice: tag (2) | index
//	notice:      version | index
//	beat:        tag (4) | index | link (16) | age in milliseconds
//	version:     head | delta | unused | index | link (16) | age
//
// Head, delta and the unused fields follow their lengths.
func (it *item) readReleased(r *wire.Reader) {
	first := r.Byte()
	if *it = (item{kind: itemKind(first & 7), hops: min(first>>3, maxHops), origin: it.origin + r.NodeID()}); it.kind == itemShortBeat {
		it.kind = itemBeatNotice
	}
	switch it.kind {
	case itemSubscribe:
		r.Bytes()
		return
	case itemUnsubscribe:
		return
	case itemBeatNotice:
		copy(it.tag[:], r.Take(shortTag))
	case itemNotice, itemPressingNotice:
		it.version = manifest.Version(r.Uvarint())
	case itemBeat:
		copy(it.tag[:], r.Take(len(it.tag)))
	case itemVersion:
		it.head, it.delta = r.Take(r.Int(manifest.MaxHead)), r.Take(r.Int(manifest.MaxDelta))
		r.Bytes()
	case itemLater:
		r.Bytes()
		return
	}
	it.beat.Index = uint32(r.Int(manifest.MaxIndex))
	if it.check = checkOf(it.tag, it.beat.Index); it.kind == itemBeat || it.kind == itemVersion {
		copy(it.beat.Link[:], r.Take(len(it.beat.Link)))
		it.age = readAge(r, time.Millisecond)
	}
}
