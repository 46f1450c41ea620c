package gossip

import (
	"encoding/binary"
	"errors"
	"time"

	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

// header starts every message but those of rosters and layers. Times are nanoseconds on a monotonic clock.
//
//	type (1) | length | the fields below, of which each type uses some | a list, in a frame or a pull
type header struct {
	flags         byte
	roster        uint64        // the version of the sender's roster
	session       uint64        // the sender's session on this link
	timestamp     time.Duration // the sender's clock; in a pong, the timestamp of the ping
	echoedSession uint64        // the receiver's session; zero until the sender has heard from the receiver
	echo          time.Duration // a time that the receiver's clock has surely reached (timestamp.go)
	pull          uint64        // the number of this pull, or of the pull that this frame answers; otherwise zero
	date          time.Duration // in a frame, the sender's wall clock since 1970, in whole milliseconds; earlier releases send none
	format        uint64        // in a frame, the latest that the sender reads
}

// thisFormat is the format of this release. That of 0.3.0 is zero.
const thisFormat = 1

const (
	flagChosen      = 1 << iota // the sender chooses the receiver as a neighbour
	flagWantListing             // the sender has not had the receiver's listing
	flagListing                 // the items are the sender's listing
	flagUnheard                 // the sender has not heard from the receiver lately, so that direction may be cut
)

const (
	tagFlags = (iota+1)*wire.Field | wire.Required
	tagRoster
	tagSession
	tagTimestamp
	tagEchoedSession
	tagEcho
	tagPull

	tagDate   = 8 * wire.Field
	tagFormat = 9 * wire.Field
)

func (h *header) append(dst []byte, kind byte) []byte {
	var buf [80]byte
	b := wire.AppendUint(buf[:0], tagFlags, h.flags)
	b = wire.AppendUint(b, tagRoster, h.roster)
	b = wire.AppendUint(b, tagSession, h.session)
	b = wire.AppendUint(b, tagTimestamp, h.timestamp)
	b = wire.AppendUint(b, tagEchoedSession, h.echoedSession)
	b = wire.AppendUint(b, tagEcho, h.echo)
	b = wire.AppendUint(b, tagPull, h.pull)
	b = wire.AppendUint(b, tagDate, h.date.Milliseconds())
	b = wire.AppendUint(b, tagFormat, h.format)
	return wire.AppendBytes(append(dst, kind), b)
}

// readHeader reports false if the message cannot be used: it is malformed, as r then says, or of a later release.
func readHeader(r *wire.Reader) (h header, ok bool) {
	f := wire.NewFields(r.Bytes())
	for f.Next() {
		switch f.Tag {
		case tagFlags:
			h.flags = byte(f.Uint())
		case tagRoster:
			h.roster = f.Uint()
		case tagSession:
			h.session = f.Uint()
		case tagTimestamp:
			h.timestamp = time.Duration(f.Bounded(int(maxTime)))
		case tagEchoedSession:
			h.echoedSession = f.Uint()
		case tagEcho:
			h.echo = time.Duration(f.Bounded(int(maxTime)))
		case tagPull:
			h.pull = f.Uint()
		case tagFormat:
			h.format = f.Uint()
		case tagDate:
			h.date = time.Duration(min(f.Uint(), uint64(maxDate.Milliseconds()))) * time.Millisecond
		default:
			f.Unknown()
		}
	}
	if errors.Is(f.Err(), wire.ErrMalformed) {
		r.Fail()
	}
	return h, r.Err() == nil && f.Err() == nil
}

// maxTime bounds timestamps and ages, so that sums of a few cannot overflow.
const maxTime = 50 * 365 * 24 * time.Hour

type itemKind uint8

const (
	itemSubscribe itemKind = iota
	itemUnsubscribe
	itemBeatNotice
	itemNotice
	itemPressingNotice // a notice of a version that is urgent (origin.pressing)
	itemBeat
	itemVersion
	itemLater // left for later releases, and skipped
)

// maxHops is the largest hop count that fits in an item. Longer paths are reported as this.
const maxHops = 31

// item is what a frame says about one origin. Items come in order of origin.
//
//	hops<<3 + kind (1) | origin, less the one before | and then, for a
//	subscribe:   unused
//	beat notice: tag (2) | index
//	notice:      version | index, whether pressing or not
//	beat:        tag (4) | index | link (16) | age
//	version:     head | delta | unused | index | link (16) | age
//	later:       length | fields
//
// Head, delta and the unused fields follow their lengths. An unused field is sent empty, and skipped when an earlier
// release fills it. The age is in milliseconds, rounded up, at the moment that the frame's echo stands for.
type item struct {
	kind        itemKind
	hops        uint8 // from the origin to the sender
	origin      wire.NodeID
	tag         tag
	version     manifest.Version
	beat        manifest.Beat
	age         time.Duration
	head, delta []byte
}

// tag is a short name for a version's chain of beats: the first bytes of the chain's anchor, which is in the head.
type tag [4]byte

// shortTag is how many bytes of a tag a beat notice carries.
const shortTag = 2

func (it *item) append(dst []byte, previous wire.NodeID) []byte {
	dst = binary.AppendUvarint(append(dst, it.hops<<3|byte(it.kind)), uint64(it.origin-previous))
	switch it.kind {
	case itemSubscribe:
		return wire.AppendBytes(dst, "")
	case itemUnsubscribe:
		return dst
	case itemBeatNotice:
		dst = append(dst, it.tag[:shortTag]...)
	case itemNotice, itemPressingNotice:
		dst = binary.AppendUvarint(dst, uint64(it.version))
	case itemBeat:
		dst = append(dst, it.tag[:]...)
	case itemVersion:
		dst = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(dst, it.head), it.delta), "")
	}
	dst = binary.AppendUvarint(dst, uint64(it.beat.Index))
	if it.kind < itemBeat {
		return dst
	}
	millis := (min(max(it.age, 0), maxTime) + time.Millisecond - 1) / time.Millisecond
	return binary.AppendUvarint(append(dst, it.beat.Link[:]...), uint64(millis))
}

// read decodes the next item into the receiver, which must hold the previous item or be zero, since origins are encoded
// as differences. The item's slices alias the input.
func (it *item) read(r *wire.Reader) {
	first := r.Byte()
	*it = item{kind: itemKind(first & 7), hops: first >> 3, origin: it.origin + r.NodeID()}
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
	if it.kind >= itemBeat {
		copy(it.beat.Link[:], r.Take(len(it.beat.Link)))
		it.age = time.Duration(r.Int(int(maxTime/time.Millisecond))) * time.Millisecond
	}
}
