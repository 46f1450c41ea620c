package manifest

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// The two machines of an archive share their large tiers. The one that does not sign copies the files of the one that does, and
// builds only the small tiers on top. So keepers already hold nearly all that it names when it takes over.
//
// A copy is as safe as a checkpoint: it says what it covers by a position, and is used only beside a store that has that position.
//
//	request: name of the top shared tier, as last heard (16) | number of a tier | offset in its file | length
//	reply:   0 | those bytes,  or if the name is another:  1 | a checkpoint of the shared tiers
const (
	sharedPiece = iota
	sharedList
)

const (
	// A tier is shared if it, or one above it, has one in sharedPart of the archive's records.
	sharedPart = 64
	// askEvery is how often a machine that does not sign asks whether the shared tiers have changed.
	askEvery = 10 * time.Second
	// One piece is asked for at a time, at up to copyRate bytes a second. Pieces grow while they take under pieceTime, and otherwise
	// shrink, so that a slow or busy line is not held up.
	minPiece, maxPiece = 16 << 10, 512 << 10
	copyRate           = 2 << 20
	pieceTime          = 500 * time.Millisecond
	// copyAgainAfter is the wait after a copy could not be stored, or proved damaged.
	copyAgainAfter = 10 * time.Minute
)

// sharing is the state of copying the other machine's tiers.
type sharing struct {
	// mu guards these.
	askAt    time.Duration // when the next step is due, or forever while a request is unanswered
	answered bool
	reply    []byte      // empty if the request failed
	partners []tier.Name // the other machine's shared tiers

	// Only Maintain uses these.
	copy    *tierCopy // or nil
	askedAt time.Duration
	piece   int
}

// tierCopy is a copy that is under way.
type tierCopy struct {
	stack   stack       // the tiers that are at hand
	own     int         // how many of those were in use already
	lacking []savedTier // the others
	file    uint64      // of the first of them, once it has any bytes
	written int64
	purged  uint64 // as in a checkpoint
}

func (s stack) names() (names []tier.Name) {
	for _, t := range s {
		names = append(names, t.Name)
	}
	return names
}

// common returns how many tiers, from the bottom, have those names.
func (s stack) common(names []tier.Name) (n int) {
	for n < min(len(s), len(names)) && s[n].Name == names[n] {
		n++
	}
	return n
}

func topName(names []tier.Name) (top tier.Name) {
	if len(names) > 0 {
		top = names[len(names)-1]
	}
	return top
}

// shareable returns the tiers that are worth copying.
func (s stack) shareable() stack {
	least := max(s.weight().records/sharedPart, maxOnHeap.records)
	for s = s.filed(); len(s) > 0; {
		below := s[:len(s)-1].whole()
		if s[len(below):].weight().records >= least {
			break
		}
		s = below
	}
	return s
}

// Share answers a request of the archive's other machine. It may wait for the disk.
func (p *Publisher) Share(request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	var heard tier.Name
	copy(heard[:], r.Take(len(heard)))
	number, offset, length := r.Int(tier.MaxTiers), r.Uvarint(), r.Int(maxPiece)
	if err := r.Done(); err != nil {
		return nil, err
	}
	p.mu.Lock()
	shared, purged := p.words.stack.shareable(), p.keysBuilt.store.purged
	if !p.running {
		shared = nil
	}
	p.mu.Unlock()
	if heard != topName(shared.names()) {
		return append([]byte{sharedList}, encodeCheckpoint(shared, purged)...), nil
	}
	if length == 0 || number >= len(shared) {
		return []byte{sharedPiece}, nil
	}
	file, err := p.cfg.FS.OpenRead(tierName(shared[number].file))
	if err != nil {
		return nil, err
	}
	reply := make([]byte, 1+length)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(offset), int64(length)), reply[1:])
	return reply, errors.Join(err, file.Close())
}

// sharedLocked returns how many of the tiers in use are left to the other machine to fold and to narrow.
func (p *Publisher) sharedLocked() int {
	if p.running {
		return 0
	}
	return p.words.stack.common(p.partners)
}

// mayCopyLocked reports whether this machine wants the other's tiers. A store that has been rid of purged or hidden records
// takes no copy, which might still have their words.
func (p *Publisher) mayCopyLocked(store storeSize) bool {
	return !p.running && store.purges == 0 && store.hidings == 0 && store.records >= maxOnHeap.records && p.cfg.AskPartner != nil
}

// untilCopyLocked returns how long until copyTiers is due.
func (p *Publisher) untilCopyLocked(now time.Duration, store storeSize) time.Duration {
	if p.draft != nil || p.askAt == forever || !p.mayCopyLocked(store) && p.partners == nil {
		return forever
	}
	return p.askAt - now
}

// copyTiers sends the next request, or takes its reply.
func (p *Publisher) copyTiers(now clock.Instant, store storeSize) (err error) {
	p.mu.Lock()
	answered, reply, heard := p.answered, p.reply, topName(p.partners)
	if p.answered, p.reply, p.askAt = false, nil, forever; !p.mayCopyLocked(store) {
		answered, reply = true, nil
	}
	p.mu.Unlock()
	if !answered {
		p.askPartner(now.Mono, heard)
		return nil
	}
	switch {
	case len(reply) == 0:
		p.dropCopy()
	case reply[0] == sharedList:
		p.planCopy(reply[1:])
	case p.copy != nil:
		if p.piece = min(2*p.piece, maxPiece); now.Mono-p.askedAt > pieceTime {
			p.piece = max(p.piece/4, minPiece)
		}
		if err = p.copy.add(&p.files, reply[1:]); err == nil && len(p.copy.lacking) == 0 {
			err = p.useCopy(now, store)
		}
	}
	next := now.Mono + askEvery
	if err != nil {
		p.dropCopy()
		next, err = now.Mono+copyAgainAfter, fmt.Errorf("copy the other machine's word filters: %w", err)
	} else if p.copy != nil {
		next = p.askedAt + time.Duration(len(reply))*time.Second/copyRate
	}
	p.mu.Lock()
	p.askAt = next
	p.mu.Unlock()
	p.cfg.Wake()
	return err
}

func (p *Publisher) askPartner(now time.Duration, heard tier.Name) {
	var number, offset, length int64
	if c := p.copy; c != nil {
		number, offset, length = int64(len(c.stack)), c.written, min(c.lacking[0].size()-c.written, int64(p.piece))
	}
	p.askedAt = now
	p.cfg.AskPartner(appendNumbers(heard[:], uint64(number), uint64(offset), uint64(length)), func(reply []byte, err error) {
		p.mu.Lock()
		if p.answered, p.askAt = true, 0; err == nil {
			p.reply = reply
		}
		p.mu.Unlock()
		p.cfg.WakeMaintain()
	})
}

func (s *savedTier) size() (bytes int64) {
	for _, size := range s.sizes {
		bytes += int64(size)
	}
	return bytes
}

// dropCopy forgets the other machine's tiers, and removes what has been copied and is not in use.
func (p *Publisher) dropCopy() {
	p.mu.Lock()
	inUse := p.words.stack.filed()
	p.partners = nil
	p.mu.Unlock()
	if p.copy = nil; p.files.copying != nil {
		p.files.copying = nil
		_ = p.files.sweep(inUse) // the next checkpoint tries again, and reports it
	}
}

// planCopy takes a list of the other machine's tiers. It is asked for again if the store has yet to reach their position.
func (p *Publisher) planCopy(checkpoint []byte) {
	p.dropCopy()
	saved, purged := decodeCheckpoint(checkpoint)
	snap := p.cfg.Snapshot()
	defer snap.Release()
	if len(saved) == 0 || saved[len(saved)-1].partial || slices.ContainsFunc(saved, func(t savedTier) bool { return !t.fits(snap) }) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range saved {
		saved[i].hasRun, saved[i].hidings = false, 0
		p.partners = append(p.partners, saved[i].name)
	}
	if own := p.words.stack.common(p.partners); own < len(saved) {
		p.copy, p.piece = &tierCopy{stack: p.words.stack[:own], own: own, lacking: saved[own:], purged: purged}, minPiece
	}
}

// add stores the next piece. After a tier's last, it checks the whole file.
func (c *tierCopy) add(fs *files, piece []byte) error {
	open, saved := fs.Open, &c.lacking[0]
	if len(piece) == 0 || int64(len(piece)) > saved.size()-c.written {
		return wire.ErrMalformed
	}
	if c.written == 0 {
		open, c.file = fs.Create, fs.next()
		fs.copying = append(fs.copying, tierName(c.file))
	}
	file, err := open(tierName(c.file))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece, c.written)
	if c.written += int64(len(piece)); err != nil || c.written < saved.size() {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(file.Sync(), file.Close(), fs.SyncDir(".")); err != nil {
		return err
	}
	t, err := saved.open(fs, c.file, c.stack)
	for slice := 0; slice < entry.Slices && err == nil; slice++ {
		err = t.Slice(slice).Top().Verify()
	}
	c.stack, c.lacking, c.written = c.stack.with(t), c.lacking[1:], 0
	return err
}

// useCopy makes a draft of a whole copy and the writes since, unless a tier that it lies on has been replaced.
func (p *Publisher) useCopy(now clock.Instant, store storeSize) error {
	c := p.copy
	p.mu.Lock()
	stands := p.words.stack.common(c.stack.names()) == c.own
	p.mu.Unlock()
	if !stands {
		p.dropCopy()
		return nil
	}
	if err := p.prepare(copyTiers, now, store); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copy, p.files.copying, p.keysBuilt.store.purged = nil, nil, min(c.purged, store.purged)
	return nil
}
