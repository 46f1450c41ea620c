package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/index"
)

// ErrWait says that a batch can be decided only once the pending entries are shown or dropped. See EntryOp.
var ErrWait = errors.New("an earlier change to the archive has yet to be confirmed")

// ErrLongEntry refuses a batch whose entry the archive's witnesses could not be sent.
var ErrLongEntry = errors.New("an archive with a mirror takes at most 4 MiB of ids to delete, or of records that depend on each other, in one write: send it in parts")

// maxEntry returns the most bytes that a proposed entry's body may have. An entry goes to each witness in one message,
// and none that is pending can be withdrawn. A write gets what the largest record needs, and an entry of the store's own
// what a witness of any release takes.
func (b *Batch) maxEntry() int {
	if b.own != nil {
		return 14 << 20
	}
	return record.MaxSize + 64<<10
}

// Propose decides a batch against the whole log, and makes its entry pending, in memory.
// With an error that is Refused, seq is the entry on which the refusal rests.
func (s *Store) Propose(b *Batch, epoch, process uint64) (seq uint64, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.working.RUnlock()
	s.turn.lock()
	defer s.turn.unlock()
	e, err := s.decideLocked(b)
	if err == nil && len(e.Body) > b.maxEntry() {
		err = ErrLongEntry
	}
	if err != nil {
		return s.tail.last(), err
	}
	e.Epoch, e.Process, e.proposed, b.file = epoch, process, true, nil
	s.addLocked(e)
	return e.Seq, nil
}

// decideLocked returns the entry that a batch would be as the next one. It changes nothing.
func (s *Store) decideLocked(b *Batch) (_ *decoded, err error) {
	e := s.emptyEntryLocked()
	if s.mustWaitLocked(b) {
		return nil, ErrWait
	}
	if b.own != nil && b.own.kind == kindWrite { // a LapseOp or a TokensOp
		if e.tokens = b.own.tokens; e.tokens == "" {
			e.clock = s.nextClockLocked()
		}
		e.Body = e.appendBody(nil)
		return e, nil
	}
	if b.own != nil {
		e.Kind = b.own.kind
		e.Body, err = b.own.body(s.current.Load())
		return e, err
	}
	if s.overtakenLocked(b) {
		return nil, ErrOvertaken
	}
	if b.offered != nil && b.offered.newAt != s.tail.last() {
		return nil, ErrMovedOn
	}
	d := decision{Batch: b, entry: e, ahead: &s.ahead, clock: cmp.Or(s.ahead.clock, s.current.Load().clock)}
	if slices.ContainsFunc(b.ops, Op.Restricts) {
		e.clock = s.nextClockLocked()
	}
	if err := errors.Join(b.ids.moveTo(s.current.Load()), d.lookInStaged()); err != nil {
		return nil, err
	}
	if err := s.seekShelvedLocked(b); err != nil {
		return nil, err
	}
	if e.ids.seen = b.ids.seen; b.file == nil {
		e.changes = make([]change, 0, len(b.ops))
		if len(b.ops) > 1 {
			d.changed = make(map[string]*record.Record, len(b.ops))
		}
	}
	for i, op := range b.ops {
		if err := d.decide(i, op); err != nil {
			return nil, err
		}
	}
	if s.cfg.Clock != nil {
		e.time = time.UnixMicro(s.cfg.Clock().Wall).Unix()
	}
	if b.file != nil {
		e.Kind, e.staged, e.seg, e.file = kindStaged, b.file.Staged, b.file.seg, b.file.seg.file
		err = e.findReplacing()
	} else {
		const perChange = 16
		e.Body = make([]byte, 0, b.bytes+perChange*(len(b.ops)+1))
	}
	e.Body = e.appendBody(e.Body)
	return e, err
}

// emptyEntryLocked returns a next entry that changes nothing.
func (s *Store) emptyEntryLocked() *decoded {
	return &decoded{logged: logged{Entry: entry.Entry{Seq: s.tail.last() + 1, Kind: kindWrite}}, ids: new(sighting)}
}

// decision is a batch on its way to being an entry.
type decision struct {
	*Batch
	entry    *decoded
	ahead    *ahead
	clock    record.Time               // the archive's, at the end of the log
	inStaged map[int]stagedDoc         // by op: the last pending staged write with its id
	changed  map[string]*record.Record // by earlier ops, unless no id can repeat
}

type stagedDoc struct {
	*decoded
	doc uint32
}

func (d *decision) lookInStaged() error {
	for _, e := range d.ahead.others {
		if e.seg == nil {
			continue
		}
		if d.inStaged == nil {
			d.inStaged = map[int]stagedDoc{}
		}
		err := index.FindIDs(e.parts(), d.ids.keys, func(i, _ int, doc uint32) { d.inStaged[i] = stagedDoc{e, doc} })
		if err != nil {
			return err
		}
	}
	return nil
}

// parts returns the segment of a staged write, for searching it.
func (e *decoded) parts() []index.Part { return []index.Part{{Source: e.seg.Segment}} }

// find returns what has the i'th op's id at the end of the log, and whether the op's condition is met there.
func (d *decision) find(i int, op Op) (had holder, unmet error) {
	r, ok := d.changed[op.id()]
	if !ok {
		last, staged := d.ahead.records[op.id()], d.inStaged[i]
		switch {
		case staged.decoded != nil && staged.Seq > last.seq:
			audience, err := staged.parts()[0].AudienceOf(staged.doc, d.clock)
			if had = holderOf(audience); err != nil || op.If == nil {
				return had, err
			}
			body, err := staged.seg.AppendBody(nil, staged.doc)
			if err != nil {
				return had, err
			}
			return had, op.check(body)
		case last.seq == 0:
			if r, shelved := d.shelved.found[i]; shelved { // the op either kills it, or refuses the whole batch
				d.entry.shelved = append(d.entry.shelved, r.Doc)
				return publicRecord, r.unmet
			}
			if at := d.ids.places[i]; at.live {
				audience, err := d.ids.seen.parts[at.part].AudienceOf(at.doc, d.clock)
				if had = holderOf(audience); err != nil {
					return had, err
				}
			}
			return had, d.ids.check(i, op)
		}
		r = last.record
	}
	if r == nil {
		return nothing, op.check(nil)
	}
	return holderOf(property.AccessOf(r).At(d.clock)), op.check(r.JSON)
}

// checkCover asks the i'th op's Uncovers about the hidden record that has its id.
func (d *decision) checkCover(i int, op Op) error {
	op.If = func(stored []byte) bool { return !op.Uncovers(op.Record.JSON, stored, d.clock) }
	d.ids.met[i] = false // that was another condition
	_, err := d.find(i, op)
	if errors.Is(err, ErrChanged) {
		return fmt.Errorf("%q: %w", op.id(), ErrUncovers)
	}
	return err
}

func (d *decision) decide(i int, op Op) error {
	e, c := d.entry, change{id: op.id()}
	had, unmet := d.find(i, op)
	if unmet == nil && had > publicRecord && op.Uncovers != nil {
		unmet = d.checkCover(i, op)
	}
	switch live := had != nothing; {
	case live && op.Kind == Insert:
		return fmt.Errorf("%q: %w", c.id, ErrExists)
	case !live && op.Kind == Delete && op.MayBeAbsent:
		return nil
	case !live && (op.Kind == Replace || op.Kind == Delete):
		return fmt.Errorf("%q: %w", c.id, ErrNotFound)
	case unmet != nil:
		return unmet
	case live:
		c.had = had
		e.ids.take(d.ids, i)
	}
	if op.Kind != Delete {
		c.record = op.Record
	}
	if d.file == nil {
		e.changes = append(e.changes, c)
	} else if c.had != nothing {
		e.replaced = append(e.replaced, change{id: c.id, had: had})
	}
	if d.changed != nil {
		d.changed[c.id] = c.record
	}
	return nil
}

// findReplacing lists the docs of a staged write that have the ids of the records that it kills.
func (e *decoded) findReplacing() error {
	if len(e.ids.keys) == 0 {
		return nil
	}
	var byHolder [publicRecord + holder(property.Audiences)][]uint32
	err := index.FindIDs(e.parts(), e.ids.keys, func(i, _ int, doc uint32) {
		had := e.replaced[i].had
		byHolder[had] = append(byHolder[had], doc)
	})
	for had, docs := range byHolder {
		if slices.Sort(docs); len(docs) > 0 {
			e.replacing = append(e.replacing, replacing{holder(had), docs})
		}
	}
	return err
}

// ahead is what the pending entries will do, for deciding later ones. It is guarded by the turn.
type ahead struct {
	records map[string]pendingRecord // the last change of each id
	others  []*decoded               // staged writes, and entries with an effect, in order
	clock   record.Time              // that the last such entry sets, or zero
	// yieldUntil is when writes stop giving way to an EntryOp, or zero.
	yieldUntil time.Duration
}

type pendingRecord struct {
	seq    uint64
	record *record.Record // nil for a delete
}

func (a *ahead) add(e *decoded) {
	a.clock = cmp.Or(e.clock, a.clock)
	if e.seg != nil || effects[e.Kind] != nil {
		a.others = append(a.others, e)
	}
	if a.records == nil {
		a.records = make(map[string]pendingRecord, len(e.changes))
	}
	for _, c := range e.changes {
		a.records[c.id] = pendingRecord{e.Seq, c.record}
	}
}

// remove forgets the oldest pending entry, which has been shown.
func (a *ahead) remove(e *decoded) {
	if len(a.others) > 0 && a.others[0] == e {
		a.others = slices.Delete(a.others, 0, 1)
	}
	for _, c := range e.changes {
		if a.records[c.id].seq == e.Seq {
			delete(a.records, c.id)
		}
	}
	const many = 1024
	if len(e.changes) > many && len(a.records) == 0 {
		a.records = nil // a map never shrinks
	}
}
