package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/property"
	"tidewater/internal/model/sources"
)

// An import must know whether a new row has the id of a record that was hidden when it was deleted. The lists of the gone
// say so, until a purge erases them. That leaves past.purged, a list of only the hidden ones, each with a hash in place of its id.

// purgedPrefix and past.purged make the name of a batch that only the catalogue's file has. Release 0.5.0 drops tagPurged when it
// saves or copies that file, and keeps every batch.
const purgedPrefix = settingPrefix + "\xfd"

// withPurged returns the batches for the file.
func (all senders) withPurged(purged []byte) senders {
	if len(purged) == 0 {
		return all
	}
	with := senders{purgedPrefix + string(purged): {seq: 1}}
	maps.Copy(with, all)
	return with
}

// takePurged undoes that. It returns nil if the file has no such batch.
func (all senders) takePurged() (purged []byte) {
	for name := range all {
		if list, is := strings.CutPrefix(name, purgedPrefix); is {
			delete(all, name)
			purged = []byte(list)
		}
	}
	return purged
}

// GoneHidden is the last version of a record that has gone, if that was hidden.
type GoneHidden struct {
	Audience property.Audience
	Seq      uint64 // at which it went
}

// deleterPrefix and a source make the name of a batch that notes that the source is about to delete hidden records. Its number is
// the sequence of the first such batch. The lists of the gone name no source, so this is all that tells whose a record was.
const deleterPrefix = settingPrefix + "\xfe"

// Deleter has the sequences of a source's first and last DeleterOp.
type Deleter struct{ First, Last uint64 }

// Deleters returns them by the names that NotedAs gives their sources.
func (snap *Snapshot) Deleters() map[string]Deleter {
	all := map[string]Deleter{}
	for name, b := range snap.senders {
		if source, is := strings.CutPrefix(name, deleterPrefix); is {
			all[source] = Deleter{b.Number, b.seq}
		}
	}
	return all
}

// DeleterOp returns an EntryOp that says that the hidden records which are deleted from now on are a source's.
func DeleterOp(source string) Op {
	return guardingOp(func(snap *Snapshot) ([]byte, error) {
		first := cmp.Or(snap.senders[deleterPrefix+snap.NotedAs(source)].Number, snap.seq+1)
		return appendBatch(nil, deleterPrefix+source, sources.Batch{Number: first}), nil
	})
}

// hiddenGone has each GoneHidden up to a sequence, by the hash of its id. It spares each batch of an import a reading of all the gone.
type hiddenGone struct {
	current *current
	lists   *goneLists

	sync.Mutex
	through uint64
	byID    map[uint64]GoneHidden
}

// catchUp is called with the lock, between Store.enter and its end.
func (h *hiddenGone) catchUp() error {
	p := h.current.Load().past
	if h.byID == nil {
		h.byID = map[uint64]GoneHidden{}
		eachGone(p.purged, func(seq uint64, audience property.Audience, hash []byte) bool {
			if len(hash) == 8 {
				h.byID[binary.LittleEndian.Uint64(hash)] = GoneHidden{audience, seq}
			}
			return true
		})
	}
	return h.lists.each(max(h.through, p.horizon), func(seq uint64, audience property.Audience, id []byte) bool {
		if h.through = seq; audience == property.Public {
			delete(h.byID, xxh3.Hash(id))
		} else {
			h.byID[xxh3.Hash(id)] = GoneHidden{audience, seq}
		}
		return true
	})
}

// LastHidden returns the GoneHidden of those of some ids that have one, as far as the store remembers.
func (s *Store) LastHidden(ids []string) (map[string]GoneHidden, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.working.RUnlock()
	h := s.hiddenGone
	h.Lock()
	defer h.Unlock()
	found, err := map[string]GoneHidden{}, h.catchUp()
	for i := 0; i < len(ids) && len(h.byID) > 0; i++ {
		if gone, has := h.byID[xxh3.HashString(ids[i])]; has {
			found[ids[i]] = gone
		}
	}
	return found, err
}

// beforePurge returns the list for past.purged, and how far a purge of the changes up to a sequence may then raise the horizon.
// A list of the gone that cannot be read holds up no purge.
func (h *hiddenGone) beforePurge(upTo uint64) (purged []byte, _ uint64) {
	h.Lock()
	defer h.Unlock()
	p := h.current.Load().past
	if h.catchUp() == nil {
		upTo = min(upTo, h.through)
	}
	hashes := slices.SortedFunc(maps.Keys(h.byID), func(a, b uint64) int { return cmp.Or(cmp.Compare(h.byID[a].Seq, h.byID[b].Seq), cmp.Compare(a, b)) })
	for _, hash := range hashes {
		if gone := h.byID[hash]; len(p.days) == 0 || gone.Seq >= p.days[0].seq {
			purged = appendGone(purged, gone.Seq, gone.Audience, string(binary.LittleEndian.AppendUint64(nil, hash)))
		}
	}
	return purged, upTo
}
