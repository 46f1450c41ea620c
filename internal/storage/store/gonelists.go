package store

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// goneLists reads and writes the files of the gone, which a snapshot's past names. It raises the horizon past one that is lost.
type goneLists struct {
	folder    *folder
	turn      turn
	current   *current
	saving    sync.Locker // no file that a snapshot has named is removed while it is held
	wall      func() record.Time
	forwarded func() uint64 // as in Config

	unread sync.Map // when each list first failed to read, by its number
}

// each is Store.Gone.
func (g *goneLists) each(after uint64, yield func(seq uint64, audience property.Audience, id []byte) bool) error {
	for {
		list, last, err := g.next(after)
		rest := eachGone(list, func(seq uint64, audience property.Audience, id []byte) bool {
			return seq <= after || yield(seq, audience, id)
		})
		if after = last; err != nil || rest != nil || last == 0 {
			return err
		}
	}
}

// next returns the first list that goes beyond a sequence, and where it ends. That is zero if it is the recent one.
func (g *goneLists) next(after uint64) (list []byte, last uint64, err error) {
	g.saving.Lock() // so that the file stays
	defer g.saving.Unlock()
	p := g.current.Load().past
	at := slices.IndexFunc(p.lists, func(l goneList) bool { return l.last > after })
	switch {
	case after < p.horizon:
		return nil, 0, ErrForgotten
	case at < 0:
		return p.recent, 0, nil
	}
	list, err = g.read(p.lists[at])
	return list, p.lists[at].last, err
}

// unreadTime is how long the disk must fail to read a list before it is given up, which ends its readers' cursors.
const unreadTime = record.Time(time.Minute / time.Microsecond)

func (g *goneLists) read(l goneList) ([]byte, error) {
	name := fileName(l.file, goneSuffix)
	list, err := vfs.Load(g.folder.fs, name, goneFormat)
	if errors.Is(err, vfs.ErrCorrupt) {
		since, _ := g.unread.LoadOrStore(l.file, g.wall())
		if err := vfs.CheckReadable(g.folder.fs, name); err != nil && g.wall() < since.(record.Time)+unreadTime {
			return nil, err
		}
		list, err = vfs.Load(g.folder.fs, name, goneFormat) // the errors may just have ended
	}
	if g.unread.Delete(l.file); errors.Is(mustExist(err), vfs.ErrCorrupt) {
		g.raiseHorizon(l.last)
		return nil, ErrForgotten
	}
	return list, err
}

func (g *goneLists) raiseHorizon(seq uint64) {
	g.turn.lock()
	defer g.turn.unlock()
	next := g.current.revision()
	next.past.horizon = max(next.past.horizon, seq)
	g.current.publish(next)
	g.folder.retireLocked()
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

// flush writes the recent gone up to a sequence, together with the last lists if those are not much larger.
// With trim, nothing below the horizon stays in a list. The caller holds flushing, and discards what was made if the flush fails.
func (g *goneLists) flush(p past, until uint64, alone, trim bool) (f flushedGone, err error) {
	var last uint64
	rest := eachGone(p.recent, func(seq uint64, _ property.Audience, _ []byte) bool {
		if seq <= until {
			last = seq
		}
		return seq <= until
	})
	f = flushedGone{lists: p.lists, taken: len(p.recent) - len(rest), until: until, alone: alone}
	if trim {
		err = g.trim(&f, p.horizon)
	}
	if last <= p.horizon || err != nil {
		return f, err
	}
	list, stay := p.recent[:f.taken], len(f.lists)
	for ; stay > 0 && int(f.lists[stay-1].size) <= min(2*len(list), joinedGone-len(list)); stay-- {
		earlier, err := g.read(f.lists[stay-1])
		if err != nil {
			break
		}
		list = append(earlier, list...)
	}
	n, joined := len(f.lists), goneSince(list, p.horizon)
	if err = g.replace(&f, stay, n, joined, last, g.save); vfs.NoRoom(err) && alone {
		err = g.squeeze(&f, stay, n, joined, last) // which gives the earlier lists' files back to the reserve
	}
	if vfs.NoRoom(err) {
		err = g.squeeze(&f, n, n, goneSince(p.recent[:f.taken], p.horizon), last)
	}
	return f, err
}

// trim is for a purge, whose horizon may lie within a list. It replaces that by its later part.
func (g *goneLists) trim(f *flushedGone, horizon uint64) error {
	at := slices.IndexFunc(f.lists, func(l goneList) bool { return l.last > horizon })
	if at < 0 {
		return nil
	}
	list, err := g.read(f.lists[at])
	if errors.Is(err, ErrForgotten) { // the horizon has now passed it
		return nil
	}
	if later := goneSince(list, horizon); err == nil && len(later) < len(list) {
		last := f.lists[at].last
		if err = g.replace(f, at, at+1, later, last, g.save); vfs.NoRoom(err) {
			err = g.squeeze(f, at, at+1, later, last)
		}
	}
	return err
}

// replace saves a list that ends at last, in place of f.lists[from:to].
func (g *goneLists) replace(f *flushedGone, from, to int, list []byte, last uint64, save func(name string, list []byte) error) error {
	made := []goneList{{g.folder.nextNumber(), uint64(len(list)), last}}
	name := goneNames(made)[0]
	if err := save(name, list); err != nil {
		g.folder.discard(name)
		return err
	}
	f.replaced, f.made = append(f.replaced, goneNames(f.lists[from:to])...), append(f.made, name)
	f.lists = slices.Concat(f.lists[:from], made, f.lists[to:])
	return nil
}

// squeeze is replace on a full disk, where this flush may be what frees some room. It gives up a list that is not owed.
// A flush that needs room for a segment too may fail again and again, so it does not draw on the reserve.
func (g *goneLists) squeeze(f *flushedGone, from, to int, list []byte, last uint64) error {
	switch {
	case g.forwarded != nil && last <= g.forwarded(): // a mirror cannot tell what its node has forwarded
		g.raiseHorizon(last)
		return nil
	case f.alone:
		return g.replace(f, from, to, list, last, g.saveFromReserve)
	}
	return g.replace(f, from, to, list, last, g.save)
}

func (g *goneLists) save(name string, list []byte) error {
	return vfs.Save(g.folder.fs, name, goneFormat, list)
}

func (g *goneLists) saveFromReserve(name string, list []byte) error {
	err := g.save(name+owedSuffix, list)
	if err == nil {
		err = g.folder.fs.Rename(name+owedSuffix, name)
	}
	if err != nil {
		g.folder.discard(name + owedSuffix)
		return err
	}
	return g.folder.fs.SyncDir(".")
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
