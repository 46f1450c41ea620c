package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
)

// A store remembers what has changed since its horizon, which is a sequence. Segments know when each of their records was
// written. The gone are the records that were deleted or replaced. Each flush puts those of its entries in a list, in the
// envelope of vfs.Save:
//
//	| sequence uvarint | audience u8 | length | id | ...        in the order of the log
//
// No record depends on a list. So one that is lost only raises the horizon. So does one that finds no room, unless it is
// owed, which means that some of it may be yet to be forwarded.
const (
	goneSuffix = ".gone"
	goneFormat = 1
	// owedSuffix is that of an owed list while it is written with room from the disk's reserve.
	owedSuffix = ".owed"
	// joinedGone is the size up to which lists are joined.
	joinedGone = 4 << 20
	// The horizon passes a day once so many later ones have had writes, and it is as many days old. So a wrong clock cannot hurry it.
	keptDays   = 31
	daySeconds = 24 * 60 * 60
)

// ErrForgotten refuses to tell what has changed since a sequence below the horizon, or of another history.
var ErrForgotten = errors.New("the archive no longer remembers the changes since then")

// past is a snapshot's memory of changes. Later snapshots may append to its slices, and change no element.
type past struct {
	horizon uint64
	loss    uint64     // the sequence at which records were last given up; see noteLoss
	days    []day      // above the horizon
	lists   []goneList // oldest first
	recent  []byte     // the gone of the entries that are not flushed
	// rehidden is the part of recent that a replay cannot find again; see noteRehiddenLocked.
	rehidden []byte
	purged   []byte // what a purge has left of the gone; see hiddenGone
}

// day is the first write of a date.
type day struct {
	seq  uint64
	time int64
}

type goneList struct{ file, size, last uint64 }

func goneNames(lists []goneList) (names []string) {
	for _, l := range lists {
		names = append(names, fileName(l.file, goneSuffix))
	}
	return names
}

// Horizon returns the lowest sequence since which the snapshot knows every change.
func (snap *Snapshot) Horizon() uint64 { return snap.past.horizon }

// note takes the next entry. A write with no time, from an earlier release or a tool, ends what is remembered.
func (p *past) note(e *decoded, forwarded func() uint64) {
	switch {
	case e.Seq <= p.horizon || len(e.changes) == 0 && e.seg == nil:
		return
	case e.time == 0:
		p.horizon = e.Seq
		return
	}
	if n := len(p.days); n == 0 || p.days[n-1].seq < e.Seq && p.days[n-1].time/daySeconds != e.time/daySeconds {
		p.days = append(slices.Clip(p.days), day{e.Seq, e.time})
		for len(p.days) > keptDays+1 && e.time-p.days[1].time >= keptDays*daySeconds && (forwarded == nil || p.days[1].seq-1 <= forwarded()) {
			p.horizon, p.purged, p.days = max(p.horizon, p.days[1].seq-1), goneSince(p.purged, p.days[1].seq-1), p.days[1:]
		}
	}
	add := func(id string, had holder) {
		p.recent = appendGone(p.recent, e.Seq, property.Audience(had-publicRecord), id)
	}
	for _, c := range e.changes {
		if c.had != nothing {
			add(c.id, c.had)
		}
	}
	for _, c := range e.replaced {
		add(c.id, c.had)
	}
}

func appendGone(list []byte, seq uint64, audience property.Audience, id string) []byte {
	return wire.AppendBytes(append(binary.AppendUvarint(list, seq), byte(audience)), id)
}

// lastGone returns the sequence of the last of the gone, or zero.
func (p *past) lastGone() (last uint64) {
	if n := len(p.lists); n > 0 {
		last = p.lists[n-1].last
	}
	eachGone(p.recent, func(seq uint64, _ property.Audience, _ []byte) bool {
		last = max(last, seq)
		return true
	})
	return last
}

// eachGone yields what a list holds until yield returns false, and returns the rest from there.
func eachGone(list []byte, yield func(seq uint64, audience property.Audience, id []byte) bool) (rest []byte) {
	for r := wire.NewReader(list); r.Len() > 0; {
		rest = list[len(list)-r.Len():]
		if seq, audience, id := r.Uvarint(), r.Byte(), r.Bytes(); r.Err() != nil || !yield(seq, property.Audience(audience), id) {
			return rest
		}
	}
	return nil
}

// Gone yields, in order, each record that an entry after a sequence has deleted or replaced, until yield returns false.
// An id is valid only during its call.
func (s *Store) Gone(after uint64, yield func(seq uint64, audience property.Audience, id []byte) bool) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	return s.goneLists.each(after, yield)
}

func goneSince(list []byte, after uint64) []byte {
	return eachGone(list, func(seq uint64, _ property.Audience, _ []byte) bool { return seq <= after })
}

// The catalogue's fields for the past. Days and lists are runs of uvarints.
const (
	tagHorizon  = 6*wire.Field | wire.Number | wire.Required
	tagDays     = 7*wire.Field | wire.Blob | wire.Required
	tagGone     = 8*wire.Field | wire.Blob | wire.Required
	tagLoss     = 31*wire.Field | wire.Number
	tagRehidden = 40*wire.Field | wire.Blob
	tagPurged   = 53*wire.Field | wire.Blob
)

func (p *past) append(b []byte) []byte {
	var days, lists []byte
	for _, d := range p.days {
		days = appendNumbers(days, d.seq, uint64(d.time))
	}
	for _, l := range p.lists {
		lists = appendNumbers(lists, l.file, l.size, l.last)
	}
	b = wire.AppendUint(b, tagLoss, p.loss)
	if len(p.rehidden) > 0 {
		b = wire.AppendBlob(b, tagRehidden, p.rehidden)
	}
	if len(p.purged) > 0 {
		b = wire.AppendBlob(b, tagPurged, p.purged)
	}
	return wire.AppendBlob(wire.AppendBlob(wire.AppendUint(b, tagHorizon, p.horizon), tagDays, days), tagGone, lists)
}

func (p *past) read(f *wire.Fields) {
	if f.Tag == tagHorizon {
		p.horizon = f.Uint()
	}
	r := wire.NewReader(f.Blob())
	for r.Len() > 0 && r.Err() == nil {
		if f.Tag == tagDays {
			p.days = append(p.days, day{r.Uvarint(), int64(r.Uvarint())})
		} else {
			p.lists = append(p.lists, goneList{r.Uvarint(), r.Uvarint(), r.Uvarint()})
		}
	}
	f.Check(r.Err())
}

// readGoneFiles returns, for a copy of a store, the lists that are sound.
func (c *catalogue) readGoneFiles(dir vfs.FS) (files map[string][]byte) {
	files = map[string][]byte{}
	for _, name := range goneNames(c.past.lists) {
		if content, err := vfs.ReadFile(dir, name); err == nil && vfs.Check(name, content) == nil {
			files[name] = content
		}
	}
	return files
}
