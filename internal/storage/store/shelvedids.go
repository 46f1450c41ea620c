package store

import (
	"time"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

const (
	// seekWithin is how long a write waits for shelves to say where its ids are.
	seekWithin = 3 * time.Second
	// seekAgainWithin takes its place with the turn. That is only for segments which have been shelved since the batch
	// was prepared, by shelves that answered a moment ago.
	seekAgainWithin = 500 * time.Millisecond
)

// shelvedSighting is a sighting for the records that are on shelves. The zero value has not moved yet.
type shelvedSighting struct {
	seen  *layout.Table
	found map[int]shelvedRecord // by op
}

type shelvedRecord struct {
	layout.Doc
	unmet error // of its op's condition
}

// moveTo brings s up to the snapshot to which own has moved. After an error it is as it was. An id that own has found
// needs no search: no segment that is shelved by then can ever have it live.
func (s *shelvedSighting) moveTo(own *sighting, ops []Op, within time.Duration) error {
	snap, patience := own.seen, shelf.Patience{Within: within}
	t, earlier := snap.shelved, layout.None
	if t == s.seen {
		return nil
	}
	if s.seen != nil {
		earlier = s.seen
	}
	found, fresh := s.stillLiveIn(t), t.Since(earlier.Placement)
	var ids []string
	var sought, tested []int
	var docs []layout.Doc
	for i := 0; i < len(ops) && len(fresh) > 0; i++ {
		if _, known := found[i]; !known && !own.places[i].live {
			ids, sought = append(ids, ops[i].id()), append(sought, i)
		}
	}
	err := snap.shelves.Find(t, ids, fresh, patience, func(n int, at layout.Doc) {
		if found[sought[n]] = (shelvedRecord{Doc: at}); ops[sought[n]].If != nil {
			tested, docs = append(tested, sought[n]), append(docs, at)
		}
	})
	if err == nil {
		err = snap.shelves.Bodies(t, docs, patience, func(n int, body []byte) {
			found[tested[n]] = shelvedRecord{docs[n], ops[tested[n]].check(body)}
		})
	}
	if err == nil {
		s.seen, s.found = t, found
	}
	return err
}

// stillLiveIn returns those of the records that a later table has in the same place.
func (s *shelvedSighting) stillLiveIn(t *layout.Table) map[int]shelvedRecord {
	live, read, dead := map[int]shelvedRecord{}, map[layout.Name]bool{}, map[layout.Doc]bool{}
	for i, r := range s.found {
		then, _ := s.seen.Find(r.Segment)
		now, ok := t.Find(r.Segment)
		if !ok || t.Segments[now].File != s.seen.Segments[then].File {
			continue
		}
		if !read[r.Segment] {
			for _, doc := range t.Deleted[now].Docs[len(s.seen.Deleted[then].Docs):] {
				dead[layout.Doc{Segment: r.Segment, Doc: doc}] = true
			}
		}
		if read[r.Segment] = true; !dead[r.Doc] {
			live[i] = r
		}
	}
	return live
}

// unsought is the last failure to seek ids on shelves with the turn.
type unsought struct {
	in  *layout.Placement
	err error
}

// seekShelvedLocked moves a batch's ids on the shelves as far as its others. Once that has failed, the other batches that
// are as old fail at once, so that the turn is not held for each in turn.
func (s *Store) seekShelvedLocked(b *Batch) error {
	t := b.ids.seen.shelved
	if t == b.shelved.seen {
		return nil
	}
	if t.Placement == s.unsought.in && (b.shelved.seen == nil || b.shelved.seen.Placement != t.Placement) {
		return s.unsought.err
	}
	err := b.shelved.moveTo(b.ids, b.ops, seekAgainWithin)
	if err != nil {
		s.unsought = unsought{t.Placement, err}
	}
	return err
}

// getShelved is GetAll for the ids that have no live place in the snapshot's own parts.
func (snap *Snapshot) getShelved(own []place, ops []Op, yield func(i int, body []byte)) error {
	t, patience := snap.Shelved(), shelf.Patience{Within: seekWithin}
	var ids []string
	var sought, found []int
	var docs []layout.Doc
	for i := 0; i < len(ops) && t.Records > 0; i++ {
		if !own[i].live {
			ids, sought = append(ids, ops[i].id()), append(sought, i)
		}
	}
	err := snap.shelves.Find(t, ids, t.Since(layout.None.Placement), patience, func(n int, at layout.Doc) {
		found, docs = append(found, sought[n]), append(docs, at)
	})
	if err != nil {
		return err
	}
	return snap.shelves.Bodies(t, docs, patience, func(n int, body []byte) { yield(found[n], body) })
}
