package gossip

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

// appendReleased encodes an item as 0.5.0 does for a neighbour that it has not yet heard.
func (it *item) appendReleased(dst []byte, gap uint64) []byte {
	number := it.kind
	if it.kind == itemBeatNotice {
		number = itemShortBeat
	}
	dst = binary.AppendUvarint(append(dst, it.hops<<3|byte(number)), gap)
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
	if it.kind != itemBeat && it.kind != itemVersion {
		return dst
	}
	return appendAge(append(dst, it.beat.Link[:]...), it.age, time.Millisecond)
}

func TestMembersConvergeOnFramesOfTheReleasedForm(t *testing.T) {
	n, rewritten := newNetwork(t, 8, 1), 0
	n.tamper = func(_, _ wire.NodeID, body []byte) []byte {
		if body[0] != msgFrame {
			return body
		}
		r := wire.NewReader(body[1:])
		h, _ := readHeader(&r)
		h.flags &^= flagShort
		out := h.append(nil, msgFrame)
		for it := (item{}); r.Len() > 0; {
			previous := it.origin
			if it.read(&r, flagShort); it.kind == itemShortBeat || it.kind == itemBeatNotice { // these lack what that form needs
				return body
			}
			out = it.appendReleased(out, uint64(it.origin-previous))
		}
		rewritten++
		return out
	}
	n.startAll()
	if n.within(10*time.Second, "the start", n.converged); rewritten < 8 {
		t.Errorf("only %d frames had that form", rewritten)
	}
}

func FuzzItems(f *testing.F) {
	for kind := range itemBeatNotice + 1 {
		it := item{kind: kind, hops: 3, origin: 20, check: 9, version: 7, beat: manifest.Beat{Index: 2}, age: time.Second, head: []byte("head")}
		f.Add(it.append(nil, 0), true)
		f.Add(it.appendReleased(nil, 20), false)
	}
	f.Fuzz(func(t *testing.T, b []byte, short bool) {
		flags := map[bool]byte{true: flagShort}[short]
		var first, second item
		r := wire.NewReader(b)
		if first.read(&r, flags); r.Err() != nil || first.kind == itemLater {
			return
		}
		if r = wire.NewReader(first.appendReleased(nil, uint64(first.origin))); short {
			r = wire.NewReader(first.append(nil, 0))
		}
		if second.read(&r, flags); r.Done() != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v is passed on as %+v", first, second)
		}
	})
}
