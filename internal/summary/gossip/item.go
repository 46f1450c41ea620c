package gossip

import (
	"encoding/binary"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

type itemKind uint8

const (
	itemSubscribe itemKind = iota
	itemUnsubscribe
	itemShortBeat
	itemNotice
	itemPressingNotice // a notice of a version that is urgent (origin.pressing)
	itemBeat
	itemVersion
	itemLater // left for later releases, and skipped
	itemBeatNotice
)

const (
	// maxHops is the largest hop count that fits in an item. Longer paths are reported as this.
	maxHops = 15
	// maxNoticeHops is the largest that fits in a beat notice. Beyond it a whole notice is sent.
	maxNoticeHops = 7
	// longGap in a beat notice says that the rest of the gap follows.
	longGap = 15
	// ageUnit keeps most ages to one byte.
	ageUnit = 64 * time.Millisecond
)

// item is what a frame says about one origin. Items come in order of origin, and the gap is the origin less the one before.
//
//	beat notice: 128 + hops<<4 + gap (1) | the rest of a long gap | check (1)
//	any other:   hops<<3 + kind (1) | gap | and then, for a
//	notice:      version | index, whether pressing or not
//	short beat:  check (1) | link (12) | age
//	beat:        tag (4) | index | link (16) | age
//	version:     length | head | length | delta | index | link (16), unless the head has it | age
//	later:       length | fields
//
// The age is in ageUnits, rounded up, at the moment that the frame's echo stands for.
type item struct {
	kind        itemKind
	hops        uint8 // from the origin to the sender
	check       check
	origin      wire.NodeID
	tag         tag
	version     manifest.Version
	beat        manifest.Beat
	age         time.Duration
	head, delta []byte
}

// tag is a short name for a version's chain of beats: the first bytes of the chain's anchor, which is in the head.
type tag [4]byte

// check is a beat's index plus the first byte of its tag. To a receiver that holds a nearby beat of the same version, it
// gives the index. To one that holds another version it gives a random number.
type check uint8

func checkOf(t tag, index uint32) check { return check(t[0]) + check(index) }

// linked reports whether a beat's link is another than its head's anchor.
func linked(b manifest.Beat) bool { return 0 < b.Index && b.Index <= manifest.MaxBeat }

func appendAge(dst []byte, age, unit time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64((min(max(age, 0), maxTime)+unit-1)/unit))
}

func readAge(r *wire.Reader, unit time.Duration) time.Duration {
	return time.Duration(r.Int(int(maxTime/unit))) * unit
}

// append encodes the item for a frame with the given flags.
func (it *item) append(dst []byte, previous wire.NodeID) []byte {
	gap := uint64(it.origin - previous)
	if it.kind == itemBeatNotice {
		if dst = append(dst, 128|it.hops<<4|byte(min(gap, longGap))); gap >= longGap {
			dst = binary.AppendUvarint(dst, gap-longGap)
		}
		return append(dst, byte(it.check))
	}
	dst = binary.AppendUvarint(append(dst, it.hops<<3|byte(it.kind)), gap)
	switch it.kind {
	case itemNotice, itemPressingNotice:
		return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(it.version)), uint64(it.beat.Index))
	case itemShortBeat:
		dst = append(append(dst, byte(it.check)), it.beat.Link[:manifest.LinkSize]...)
	case itemBeat:
		dst = append(binary.AppendUvarint(append(dst, it.tag[:]...), uint64(it.beat.Index)), it.beat.Link[:]...)
	case itemVersion:
		dst = wire.AppendBytes(wire.AppendBytes(dst, it.head), it.delta)
		if dst = binary.AppendUvarint(dst, uint64(it.beat.Index)); linked(it.beat) {
			dst = append(dst, it.beat.Link[:]...)
		}
	default:
		return dst
	}
	return appendAge(dst, it.age, ageUnit)
}

// read decodes the next item into the receiver, which must hold the previous item or be zero. The item's slices alias the input.
func (it *item) read(r *wire.Reader, flags byte) {
	if flags&flagShort == 0 {
		it.readReleased(r)
		return
	}
	first := r.Byte()
	if first >= 128 {
		it.kind, it.hops, it.origin = itemBeatNotice, first>>4&maxNoticeHops, it.origin+wire.NodeID(first&longGap)
		if first&longGap == longGap {
			it.origin += r.NodeID()
		}
		it.check = check(r.Byte())
		return
	}
	*it = item{kind: itemKind(first & 7), hops: first >> 3, origin: it.origin + r.NodeID()}
	switch it.kind {
	case itemNotice, itemPressingNotice:
		it.version, it.beat.Index = manifest.Version(r.Uvarint()), uint32(r.Int(manifest.MaxIndex))
		return
	case itemShortBeat:
		it.check = check(r.Byte())
		copy(it.beat.Link[:], r.Take(manifest.LinkSize))
	case itemBeat:
		copy(it.tag[:], r.Take(len(it.tag)))
		it.beat.Index = uint32(r.Int(manifest.MaxIndex))
		copy(it.beat.Link[:], r.Take(len(it.beat.Link)))
	case itemVersion:
		it.head, it.delta = r.Take(r.Int(manifest.MaxHead)), r.Take(r.Int(manifest.MaxDelta))
		if it.beat.Index = uint32(r.Int(manifest.MaxIndex)); linked(it.beat) {
			copy(it.beat.Link[:], r.Take(len(it.beat.Link)))
		}
	case itemLater:
		r.Bytes()
		return
	default:
		return
	}
	it.age = readAge(r, ageUnit)
}
