package witness

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// Among three members a witness has too few fellows to merge from. Its ward makes up the number: each echo says how far
// the sender's own disk goes, even during its check. Only one of the two folders may be old. So a witness that holds that
// much has either forgotten nothing, or holds all that it had stored.

// extent is the newest pledge on an owner's disk, and the last write if writes are witnessed.
type extent struct {
	pledge           uint64
	incarnation, seq uint64
}

// append encodes the three numbers as unsigned varints.
func (e *extent) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, e.pledge), e.incarnation), e.seq)
}

func readExtent(r *wire.Reader) *extent { return &extent{r.Uvarint(), r.Uvarint(), r.Uvarint()} }

// hearExtent keeps the first extent that a ward has sent to this process. A later one is no surer, and harder to reach.
func (w *Wards) hearExtent(from wire.NodeID, m *message) {
	if i := w.findWard(from); i >= 0 && m.asker == w.nonce && w.state.Wards[i].extent == nil {
		w.state.Wards[i].extent = m.extent
	}
}

// reachesExtent reports whether the ward's stamps and manifest go as far as its owner has said that its disk does.
func (d *ward) reachesExtent() bool {
	e, m := d.extent, d.manifest
	if e == nil || d.Stamps[header].Major < e.pledge {
		return false
	}
	last := position{incarnation: e.incarnation, seq: e.seq}
	return last == position{} || !last.after(d.Stamps[progress].position()) && m != nil && m.Version.Incarnation() >= e.incarnation && m.Seq >= e.seq
}
