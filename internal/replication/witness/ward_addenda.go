package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/summary/manifest"
)

const (
	// addendaFile is the log of the manifests and write positions that the node holds as a witness.
	addendaFile = "witness-addenda"
	// The log is written afresh once it is this much longer than twice its first frame.
	addendaSlack = 1 << 20
)

// A frame of the log is a run of entries, each a field of tag logEntry. An entry's
// delta starts from the manifest of the last entry with the same owner, if there is one.
const (
	logGeneration = 1*wire.Field | wire.Number // counts frames; the mark repeats it, so that an old copy is noticed
	logEntry      = 2*wire.Field | wire.Blob | wire.Required
	logRegister   = 3*wire.Field | wire.Blob | wire.Required // an update of a register.Ward

	entryOwner    = 1*wire.Field | wire.Number | wire.Required
	entryProgress = 2*wire.Field | wire.Blob | wire.Required
	entryHead     = 3*wire.Field | wire.Blob | wire.Required
	entryDelta    = 4*wire.Field | wire.Blob | wire.Required
	entryClosed   = 5*wire.Field | wire.Number | wire.Required
)

// addendaLog is the open addendaFile. One frame holds the changes of all wards, so that they share one sync.
type addendaLog struct {
	writer     *commitlog.Writer // nil if the next save must write the log afresh
	limit      int64             // the size past which the log is written afresh
	generation uint64            // of the last frame synced
	// eraseAt is when to write it afresh, since it has sealed entries that no register needs any more, or zero.
	eraseAt time.Duration
	// retryAt is zero unless the last save has failed. A long log is not tried again before.
	retryAt time.Duration
}

// custody is the part of a ward that is stored in the addenda log.
type custody struct {
	manifest *manifest.Manifest // the highest edition, or nil
	// logged and position are the manifest and the progress stamp as last synced.
	logged   *manifest.Manifest
	position stamp
	// closedIn is zero, or the version of the roster under which the ward was closed. loggedClosedIn is that as last synced.
	closedIn, loggedClosedIn uint64
}

// holdSent is hold for a manifest that one of the owner's machines has sent under an incarnation.
func (w *Wards) holdSent(d *ward, incarnation uint64, signed, delta []byte) error {
	head, err := manifest.ReadAuthenticated(signed)
	if err != nil {
		return err
	}
	if head.Owner != d.Owner || head.Version.Incarnation() != incarnation {
		return manifest.ErrForged
	}
	return w.hold(d, head, delta)
}

// hold assembles a manifest from head and delta and makes it the ward's, unless the ward has that edition or a later
// one.
func (w *Wards) hold(d *ward, head *manifest.Head, delta []byte) error {
	if d.manifest != nil && !d.manifest.Edition().Before(head.Edition()) {
		return nil
	}
	m, err := manifest.Assemble(head, d.manifest, delta)
	if err == nil {
		d.manifest, w.unlogged = m, true
		if d.joint && committed(d.Stamps[header], m) {
			d.joint, w.change = false, true
		}
		if d.listed {
			w.nextLook = 0 // a manifest that the network held back is listed in its turn, with no gap
		}
		w.unlist(d)
	}
	return err
}

func appendEntry(frame []byte, d *ward, base *manifest.Manifest) []byte {
	return wire.AppendNested(frame, logEntry, func(b []byte) []byte {
		b = wire.AppendNested(wire.AppendUint(b, entryOwner, d.Owner), entryProgress, d.Stamps[progress].append)
		b = wire.AppendBlob(wire.AppendUint(b, entryClosed, d.closedIn), entryHead, d.manifest.Bytes())
		return wire.AppendNested(b, entryDelta, func(b []byte) []byte { return d.manifest.AppendSince(b, base) })
	})
}

// saveAddenda syncs what the log lacks, in one frame.
func (w *Wards) saveAddenda() error {
	log := &w.log
	if !w.unlogged {
		return nil
	}
	afresh := log.writer == nil || log.writer.Size() > log.limit || slices.ContainsFunc(w.state.Wards, (*ward).droppedAName)
	frame := wire.AppendUint(make([]byte, 0, 2<<10), logGeneration, log.generation+1)
	empty := len(frame)
	for _, d := range w.state.Wards {
		switch {
		case d.manifest == nil:
		case afresh:
			frame = appendEntry(frame, d, nil)
		case d.manifest != d.logged || !d.position.same(d.Stamps[progress]) || d.closedIn != d.loggedClosedIn:
			frame = appendEntry(frame, d, d.logged)
		}
	}
	if afresh {
		frame = slices.Grow(frame, w.heldBytes()+len(w.registers)<<12)
	}
	for _, r := range w.registers {
		if afresh || r.Unsaved() {
			frame = wire.AppendNested(frame, logRegister, func(b []byte) []byte { return r.AppendUpdate(b, afresh) })
		}
	}
	var err error
	if afresh {
		err = log.rewrite(w.cfg.Data, frame, w.heldBytes() <= fewBytes)
	} else if len(frame) > empty {
		// On a full disk the log does not grow. It is written afresh, which gives back the room that it borrows.
		if err = log.writer.AppendIfRoom(frame); vfs.NoRoom(err) {
			_ = log.close() // all that counts is synced
			return w.saveAddenda()
		}
	} else {
		w.unlogged = false
		return nil
	}
	if err != nil {
		return errors.Join(fmt.Errorf("save %s: %w", addendaFile, err), log.close())
	}
	for _, d := range w.state.Wards {
		d.logged, d.position = d.manifest, d.Stamps[progress]
		if d.manifest != nil && d.loggedClosedIn != d.closedIn {
			d.loggedClosedIn, w.change = d.closedIn, true
		}
	}
	for _, r := range w.registers {
		r.Saved(afresh)
	}
	log.generation, w.unlogged = log.generation+1, false
	w.counts.syncs.Add(1)
	return w.mark.update(func(v *markValues) { v.logged = log.generation })
}

// droppedAName reports whether the log has the name of a property that the ward's manifest no longer has.
func (d *ward) droppedAName() bool {
	return d.logged != nil && d.manifest != nil && d.manifest.DropsAName(d.logged)
}

// rewrite replaces the log with one that holds only frame. Borrows allows it to draw on the disk's reserve.
func (l *addendaLog) rewrite(data vfs.FS, frame []byte, borrows bool) (err error) {
	const draft = addendaFile + vfs.DraftSuffix
	if err = l.close(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, l.close())
			_ = data.Remove(draft) // only to give the room back
		}
	}()
	if l.writer, err = commitlog.Create(data, draft); err != nil {
		return err
	}
	write := l.writer.AppendIfRoom
	if borrows {
		write = l.writer.Append
	}
	if err = write(frame); err != nil {
		return err
	}
	if err = data.Rename(draft, addendaFile); err != nil {
		return err
	}
	l.limit = 2*int64(len(frame)) + addendaSlack
	return data.SyncDir(".")
}

func (l *addendaLog) close() error {
	writer := l.writer
	if l.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// readAddenda returns what a log holds, by owner. After an error that is what came before the damage. Restore
// is given each update of a register.
func readAddenda(data vfs.FS, restore func(update []byte) error) (held map[wire.NodeID]custody, generation uint64, err error) {
	content, err := vfs.ReadFile(data, addendaFile)
	if err != nil {
		return nil, 0, err
	}
	held = map[wire.NodeID]custody{}
	_, err = commitlog.Read(content, func(frame []byte) error {
		f := wire.NewFields(frame)
		for f.Next() {
			switch f.Tag {
			case logGeneration:
				generation = f.Uint()
			case logEntry:
				f.Check(readEntry(f.Blob(), held))
			case logRegister:
				f.Check(restore(f.Blob()))
			default:
				f.Unknown()
			}
		}
		if errors.Is(f.Err(), wire.ErrUnsupported) {
			return fmt.Errorf("%s: %w", addendaFile, vfs.ErrNewerFormat)
		} else if f.Err() != nil {
			return fmt.Errorf("%s: %w", addendaFile, vfs.ErrCorrupt)
		}
		return nil
	})
	return held, generation, err
}

func readEntry(entry []byte, held map[wire.NodeID]custody) error {
	var owner wire.NodeID
	var c custody
	var signed, delta []byte
	f := wire.NewFields(entry)
	for f.Next() {
		switch f.Tag {
		case entryOwner:
			owner = wire.NodeID(f.Bounded(math.MaxInt32))
		case entryProgress:
			r := wire.NewReader(f.Blob())
			c.position = readStamp(&r)
			f.Check(r.Done())
		case entryClosed:
			c.closedIn = f.Uint()
		case entryHead:
			signed = f.Blob()
		case entryDelta:
			delta = f.Blob()
		default:
			f.Unknown()
		}
	}
	if err := f.Err(); err != nil {
		return err
	}
	head, err := manifest.ReadAuthenticated(signed)
	if err == nil {
		c.manifest, err = manifest.Assemble(head, held[owner].manifest, delta)
	}
	if err == nil {
		held[owner] = c
	}
	return err
}

// openAddenda loads the log into the wards, and reports whether it still has every frame that the mark knows of. The
// first save writes the log afresh, so nothing rests on bytes that a failed sync left in the page cache.
func (w *Wards) openAddenda() (whole bool, err error) {
	held, generation, err := readAddenda(w.cfg.Data, func(update []byte) error { return w.registerOf(register.ArchiveOf(update)).Restore(update) })
	w.registers = slices.DeleteFunc(w.registers, func(r *register.Ward) bool { return !r.Genuine() })
	damaged := errors.Is(err, vfs.ErrCorrupt)
	if err != nil && !damaged && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("open %s: %w", addendaFile, err)
	}
	for _, d := range w.state.Wards {
		member, ok := w.node.members().ByID(d.Owner)
		for id, c := range held {
			// A merged fork can give an owner another ID. Its position still counts, but its manifest names the old one.
			if !ok || id != d.Owner && w.node.members().Forks() == 0 {
				continue
			}
			if c.position.outranks(d.Stamps[progress]) && w.signer.wasSigned(c.position, progress, member.Key) {
				d.Stamps[progress] = c.position
			}
			if id == d.Owner && (w.node.members().Forks() == 0 || w.signedBy(member, c.manifest)) {
				d.manifest, d.closedIn, w.unlogged = c.manifest, c.closedIn, w.unlogged || c.closedIn != 0
			}
		}
	}
	w.log.generation = max(generation, w.mark.logged)
	return !damaged && generation >= w.mark.logged, nil
}

func (w *Wards) signedBy(owner *roster.Member, m *manifest.Manifest) bool {
	_, err := manifest.Verify(m.Bytes(), owner, w.node.members().Alliance())
	return err == nil
}

// hearBare keeps the manifest and the progress stamp of a bare append, if it is from the process with the highest claim, and
// queues the receipt. It checks the signature of neither: the link has authenticated the sender, and a bad manifest can spoil only
// the sender's archive. Any member to which they are passed on does check.
func (w *Wards) hearBare(now clock.Instant, in *received) {
	m, stamps := in.register, readStamps(in.register.Stamps)
	if m.Kind != register.Append || !in.sender.Machine.IsFirst() {
		return
	}
	if w.node.outrunsOriginalsWrites(now, in.from, stamps[progress]) {
		if i := slices.IndexFunc(w.early, func(old received) bool { return old.from == in.from }); i < 0 {
			w.early = append(w.early, *in)
		} else if old := w.early[i].register; m.Process != old.Process || len(m.Delta) >= len(old.Delta) { // a shorter one may need a base that is not here
			w.early[i] = *in
		}
		return
	}
	told := message{kind: report, stamps: [slots]stamp{claim: stamps[claim]}, asker: m.Process, sent: m.Sent, knowsRegisters: in.kind != addendum || in.knowsRegisters}
	d := w.hearTell(now, in.sender, &told)
	if d == nil {
		return
	}
	reply := &register.Message{Kind: register.Report, Flags: register.Bare, Process: w.nonce, Nonce: m.Process, Sent: m.Sent, Position: m.Position, Standing: register.Voting}
	switch err := w.holdSent(d, stamps[claim].Major, m.Head, m.Delta); {
	case errors.Is(err, manifest.ErrMissing):
		reply.Lacks, reply.Have = 1, manifest.AppendHave([]byte{}, d.manifest)
	case err != nil:
		w.counts.forged.Add(1)
		return
	default:
		if stamps[progress].outranks(d.Stamps[progress]) {
			d.Stamps[progress] = stamps[progress]
		}
		if w.confirm(d, false, m.Nonce == w.nonce); d.current {
			reply.Flags |= register.Led
		}
		w.unlogged, reply.Leases = true, w.leasesFor(d, now.Mono)
	}
	d.hear(now.Mono, &told)
	w.reports = append(w.reports, envelope{in.sender, reply})
}
