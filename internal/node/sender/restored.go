package sender

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/schema"
)

// A receiver may have had later versions of a backup's records, but has had nothing that was written after the restore.
// So FromNow skips only the former, until the folder has found its place with that receiver again.

const restoredFile, restoredFormat = "restored", 1

// restored is stored by vfs.SaveCBOR as a map of these fields.
type restored struct {
	Seq uint64   // the backup's last write
	Met []string // the receivers that have a place since
}

// NoteRestore is for a node's folder that is to go on from older data, which ends at write seq.
func NoteRestore(dir vfs.FS, seq uint64) error {
	return vfs.SaveCBOR(dir, restoredFile, restoredFormat, restored{Seq: seq})
}

// restoreUnmet returns the note of a restore after which a receiver has had no place, or nil.
func (s *Sender) restoreUnmet(receiver string) (*restored, error) {
	r := new(restored)
	switch err := vfs.LoadCBOR(s.Dir, restoredFile, restoredFormat, r); {
	case errors.Is(err, fs.ErrNotExist), err == nil && slices.Contains(r.Met, receiver):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("%w. Without the file %q, --from now also skips what was written since the restore", err, restoredFile)
	}
	return r, nil
}

// noteMet follows a read from the receiver's place.
func (s *Sender) noteMet() error {
	r, err := s.restoreUnmet(s.receiver)
	if r == nil {
		return err
	}
	r.Met = append(r.Met, s.receiver)
	return vfs.SaveCBOR(s.Dir, restoredFile, restoredFormat, r)
}

// backToRestore takes a place of FromNow back to the restore, if there was one and the node can tell its changes since.
// It tells of the records since the saved place that are then skipped, and that the receiver lacks.
func (s *Sender) backToRestore(ctx context.Context, receiver, saved, place string) (string, error) {
	r, err := s.restoreUnmet(receiver)
	if r == nil {
		return place, err
	}
	file, _ := vfs.ReadFile(s.Dir, roster.FileName) // which then does not parse
	members, err := roster.ParseFile(file)
	if err != nil {
		return place, err
	}
	alliance := members.Alliance()
	c, ok := changes.ParseCursor(place, alliance[:])
	if !ok { // the read from it stops the sender
		return place, nil
	}
	for i := range c.Places {
		if p := &c.Places[i]; p.Seq > r.Seq {
			p.Seq, p.Maker = r.Seq, 0
		}
	}
	sent, err := s.writtenSince(ctx, c.Encode(alliance[:]))
	if err == nil {
		place = c.Encode(alliance[:])
		s.Note("This node was restored, so --from now skips only the changes before that. Those since are sent")
	} else if !errors.Is(err, ErrLost) {
		return place, err
	}
	skipped, err := s.writtenSince(ctx, saved)
	if errors.Is(err, ErrLost) {
		skipped, err = s.writtenSince(ctx, schema.FromStart)
	}
	if err != nil {
		return place, err
	}
	maps.DeleteFunc(skipped, func(id string, _ bool) bool { return sent[id] })
	verdict := "lacks"
	if VisitHeld(ctx, s.Receiver, receiver, client.Selection{}, slices.Sorted(maps.Keys(skipped)), func(id string) { delete(skipped, id) }) != nil {
		verdict = "could not be asked for" // a poor line must still carry the rest
	}
	for _, id := range slices.Sorted(maps.Keys(skipped)) {
		s.Note(fmt.Sprintf("%s %s %q, which is skipped: it was never sent, or has been deleted since. To send it, write it again here", receiver, verdict, id))
	}
	s.Skipped = len(skipped)
	return place, nil
}

// writtenSince returns the ids of the records that were written after a cursor.
func (s *Sender) writtenSince(ctx context.Context, cursor string) (map[string]bool, error) {
	ids := map[string]bool{}
	for more := true; more; {
		page, err := s.read(ctx, cursor)
		if err != nil {
			return nil, err
		}
		for _, c := range writesOf(page.Page) {
			ids[c.ID] = true
		}
		cursor, more = page.Next, page.More
	}
	return ids, nil
}
