package gossip

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/released"
)

// This file has what only members of release 0.3.0 need, and goes with package released.

// canTake reports whether a manifest of the origin is held that the neighbour could check. It is told of no other.
func (l *link) canTake(o *origin) bool {
	return o.manifest != nil && (l.format >= thisFormat || o.manifest.ReleasedCanCheck())
}

func (l *link) released() bool { return l.theirSession != 0 && l.format < thisFormat }

// addLastReleased adds the node's last manifest, or a notice of it, for an archive whose mirror has signed since. It is
// stale, but names the mirror, which the neighbour can then ask.
func (f *frame) addLastReleased(kind itemKind, id wire.NodeID) {
	g, m := f.g, f.g.lastReleased[id]
	if m == nil || !g.member(id) {
		return
	}
	it := item{kind: itemNotice, origin: id, hops: maxHops, version: m.Version, beat: m.FirstBeat(), age: g.now.Mono + maxTime}
	if kind == itemVersion && len(g.out) <= answerBytes {
		it.kind, it.head, it.delta = kind, m.Bytes(), m.AppendSince(nil, nil)
	}
	g.out, f.previous = it.append(g.out, f.flags, f.previous), id
}

// noteAnnouncement keeps track of the other members whose heads do not announce the new forms, and of lastReleased.
func (g *Gossip) noteAnnouncement(m *manifest.Manifest) {
	if held := g.origins[m.Owner].manifest; m.Machine == 0 {
		delete(g.lastReleased, m.Owner)
	} else if held != nil && held.ReleasedCanCheck() {
		g.lastReleased[m.Owner] = held
	}
	switch {
	case m.Announces() || m.Owner == g.cfg.Self:
		g.unannounced.remove(m.Owner)
	case !g.unannounced.has(m.Owner):
		g.unannounced.add(m.Owner)
		g.wakeBy(g.now.Mono)
	}
}

// stage returns the stage that this node's publisher is to be in.
func (g *Gossip) stage(now time.Duration) released.Stage {
	g.mu.Lock()
	defer g.mu.Unlock()
	e := released.Evidence{Heard: g.heard.Load(), Neighbour: slices.ContainsFunc(g.links, (*link).released)}
	for id := range union(g.unannounced) {
		if e.Unannounced = now-g.origins[id].vouched < released.Patience; e.Unannounced {
			break
		}
	}
	return e.Stage()
}

// shortTag is how many bytes of a tag their beat notice carries.
const shortTag = 2

// appendReleased encodes an item as they do. They have no short beat, and a beat notice has its number.
//
//	hops<<3 + kind (1) | gap | and then, for a
//	subscribe:   unused
//	beat notice: tag (2) | index
//	notice:      version | index
//	beat:        tag (4) | index | link (16) | age in milliseconds
//	version:     head | delta | unused | index | link (16) | age
//
// Head, delta and the unused fields follow their lengths.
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
