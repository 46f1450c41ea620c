package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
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
	return s.gone(after, yield)
}

func (s *Store) gone(after uint64, yield func(seq uint64, audience property.Audience, id []byte) bool) error {
	for {
		list, last, err := s.nextGone(after)
		rest := eachGone(list, func(seq uint64, audience property.Audience, id []byte) bool {
			return seq <= after || yield(seq, audience, id)
		})
		if after = last; err != nil || rest != nil || last == 0 {
			return err
		}
	}
}

// nextGone returns the first list that goes beyond a sequence, and where it ends. That is zero if it is the recent one.
func (s *Store) nextGone(after uint64) (list []byte, last uint64, err error) {
	s.saving.Lock() // so that the file stays
	defer s.saving.Unlock()
	p := s.current.Load().past
	at := slices.IndexFunc(p.lists, func(l goneList) bool { return l.last > after })
	switch {
	case after < p.horizon:
		return nil, 0, ErrForgotten
	case at < 0:
		return p.recent, 0, nil
	}
	list, err = s.readGone(p.lists[at])
	return list, p.lists[at].last, err
}

// unreadTime is how long the disk must fail to read a list before it is given up, which ends its readers' cursors.
const unreadTime = record.Time(time.Minute / time.Microsecond)

func (s *Store) readGone(l goneList) ([]byte, error) {
	name := fileName(l.file, goneSuffix)
	list, err := vfs.Load(s.cfg.FS, name, goneFormat)
	if errors.Is(err, vfs.ErrCorrupt) {
		since, _ := s.unread.LoadOrStore(l.file, s.Wall())
		if err := vfs.CheckReadable(s.cfg.FS, name); err != nil && s.Wall() < since.(record.Time)+unreadTime {
			return nil, err
		}
		list, err = vfs.Load(s.cfg.FS, name, goneFormat) // the errors may just have ended
	}
	if s.unread.Delete(l.file); errors.Is(mustExist(err), vfs.ErrCorrupt) {
		s.raiseHorizon(l.last)
		return nil, ErrForgotten
	}
	return list, err
}

func (s *Store) raiseHorizon(seq uint64) {
	s.turn.lock()
	defer s.turn.unlock()
	next := s.current.revision()
	next.past.horizon = max(next.past.horizon, seq)
	s.current.publish(next)
	s.folder.retireLocked()
}

// flushedGone is what a flush makes of the gone.
type flushedGone struct {
	lists    []goneList
	replaced []string
	made     []string
	taken    int // bytes of recent
	until    uint64
	alone    bool // the flush writes no segment, so it needs room for the lists only
}

// flushGone writes the recent gone up to a sequence, together with the last lists if those are not much larger.
// The caller holds flushing, and discards what was made if the flush fails.
func (s *Store) flushGone(p past, until uint64, alone bool) (f flushedGone, err error) {
	var last uint64
	rest := eachGone(p.recent, func(seq uint64, _ property.Audience, _ []byte) bool {
		if seq <= until {
			last = seq
		}
		return seq <= until
	})
	f = flushedGone{lists: p.lists, taken: len(p.recent) - len(rest), until: until, alone: alone}
	if s.retireUpTo.Load() != 0 {
		err = s.trimGone(&f, p.horizon)
	}
	if last <= p.horizon || err != nil {
		return f, err
	}
	list, stay := p.recent[:f.taken], len(f.lists)
	for ; stay > 0 && int(f.lists[stay-1].size) <= min(2*len(list), joinedGone-len(list)); stay-- {
		earlier, err := s.readGone(f.lists[stay-1])
		if err != nil {
			break
		}
		list = append(earlier, list...)
	}
	n, joined := len(f.lists), goneSince(list, p.horizon)
	if err = s.replaceGone(&f, stay, n, joined, last, s.saveGone); vfs.NoRoom(err) && alone {
		err = s.squeezeGone(&f, stay, n, joined, last) // which gives the earlier lists' files back to the reserve
	}
	if vfs.NoRoom(err) {
		err = s.squeezeGone(&f, n, n, goneSince(p.recent[:f.taken], p.horizon), last)
	}
	return f, err
}

func goneSince(list []byte, after uint64) []byte {
	return eachGone(list, func(seq uint64, _ property.Audience, _ []byte) bool { return seq <= after })
}

// trimGone is for a purge, whose horizon may lie within a list. It replaces that by its later part.
func (s *Store) trimGone(f *flushedGone, horizon uint64) error {
	at := slices.IndexFunc(f.lists, func(l goneList) bool { return l.last > horizon })
	if at < 0 {
		return nil
	}
	list, err := s.readGone(f.lists[at])
	if errors.Is(err, ErrForgotten) { // the horizon has now passed it
		return nil
	}
	if later := goneSince(list, horizon); err == nil && len(later) < len(list) {
		last := f.lists[at].last
		if err = s.replaceGone(f, at, at+1, later, last, s.saveGone); vfs.NoRoom(err) {
			err = s.squeezeGone(f, at, at+1, later, last)
		}
	}
	return err
}

// replaceGone saves a list that ends at last, in place of f.lists[from:to].
func (s *Store) replaceGone(f *flushedGone, from, to int, list []byte, last uint64, save func(name string, list []byte) error) error {
	made := []goneList{{s.folder.nextNumber(), uint64(len(list)), last}}
	name := goneNames(made)[0]
	if err := save(name, list); err != nil {
		s.folder.discard(name)
		return err
	}
	f.replaced, f.made = append(f.replaced, goneNames(f.lists[from:to])...), append(f.made, name)
	f.lists = slices.Concat(f.lists[:from], made, f.lists[to:])
	return nil
}

// squeezeGone is replaceGone on a full disk, where this flush may be what frees some room. It gives up a list that is not owed.
// A flush that needs room for a segment too may fail again and again, so it does not draw on the reserve.
func (s *Store) squeezeGone(f *flushedGone, from, to int, list []byte, last uint64) error {
	switch {
	case s.cfg.Forwarded != nil && last <= s.cfg.Forwarded(): // a mirror cannot tell what its node has forwarded
		s.raiseHorizon(last)
		return nil
	case f.alone:
		return s.replaceGone(f, from, to, list, last, s.saveGoneFromReserve)
	}
	return s.replaceGone(f, from, to, list, last, s.saveGone)
}

func (s *Store) saveGone(name string, list []byte) error {
	return vfs.Save(s.cfg.FS, name, goneFormat, list)
}

func (s *Store) saveGoneFromReserve(name string, list []byte) error {
	err := s.saveGone(name+owedSuffix, list)
	if err == nil {
		err = s.cfg.FS.Rename(name+owedSuffix, name)
	}
	if err != nil {
		s.folder.discard(name + owedSuffix)
		return err
	}
	return s.cfg.FS.SyncDir(".")
}

// applyTo puts the lists into a draft, and returns the files that it does not need any more.
func (f flushedGone) applyTo(p *past) (unneeded []string) {
	passed := 0
	for passed < len(f.lists) && f.lists[passed].last <= p.horizon {
		passed++
	}
	p.lists, p.recent = f.lists[passed:], slices.Clone(p.recent[f.taken:])
	p.rehidden = slices.Clone(eachGone(p.rehidden, func(seq uint64, _ property.Audience, _ []byte) bool { return seq <= f.until }))
	return append(f.replaced, goneNames(f.lists[:passed])...)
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
