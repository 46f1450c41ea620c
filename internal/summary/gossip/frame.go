package gossip

import (
	"errors"
	"time"

	"tidewater/internal/base/wire"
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

// thisFormat is the format of this release. A member of 0.5.0 takes a neighbour that names none for one of 0.3.0.
const thisFormat = 1

const (
	flagChosen      = 1 << iota // the sender chooses the receiver as a neighbour
	flagWantListing             // the sender has not had the receiver's listing
	flagListing                 // the items are the sender's listing
	flagUnheard                 // the sender has not heard from the receiver lately, so that direction may be cut
	flagShort                   // the items are encoded as in item.go, and not as in released.go
	flagThin                    // the sender's uplink is thin; see wire.Path
	flagQuiet                   // the receiver is excused (lines.go)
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
