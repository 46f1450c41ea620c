package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf"
)

// An entry of kindBatch begins a batch that another node forwards. The catalogue has the last of each source.
//
//	entry:      | length, source | number uvarint | name uvarint |
//	catalogue:  | (sequence uvarint | entry) ... |
const kindBatch entry.Kind = 8

func init() { effects[kindBatch] = (*Store).showBatch }

// senders has the last batch of each source. It is not changed once it is published.
type senders map[string]begunBatch

type begunBatch struct {
	sources.Batch
	seq uint64
}

// LastBatch returns the last that a source has begun, and the sequence of that entry.
func (snap *Snapshot) LastBatch(source string) (_ sources.Batch, seq uint64) {
	return snap.senders[source].Batch, snap.senders[source].seq
}

// settingPrefix and a source make the name of a batch that only notes that source's setting, with the visibility as its
// number and the embargo as its name. So 0.4.0 keeps it too. No source has this byte.
const settingPrefix = "\xff"

// LastSetting returns what SettingOp has noted for a source.
func (snap *Snapshot) LastSetting(source string) (a sources.Access) {
	noted := snap.senders[settingPrefix+snap.NotedAs(source)]
	if noted.Number != 0 {
		a.Visibility = property.Audience(min(noted.Number, uint64(property.Own))).String()
	}
	if noted.Name != 0 {
		a.Embargo = strings.TrimSuffix(record.Time(noted.Name).String(), "T00:00:00Z") // as most are given
	}
	return a
}

// SettingOp returns an EntryOp that notes the setting of a source apart from its records.
func SettingOp(source string, a property.Access) Op {
	return EntryOp(kindBatch, func(*Snapshot) ([]byte, error) {
		return appendBatch(nil, settingPrefix+source, sources.Batch{Number: uint64(a.Visibility), Name: uint64(a.Embargo)}), nil
	})
}

// Keeps reports whether the snapshot's history went through a position, and has had no loss since.
func (snap *Snapshot) Keeps(p Position) bool {
	return p.Seq == 0 || snap.Has(p) && snap.past.loss <= p.Seq
}

// BatchOp returns an EntryOp that begins a batch, if another is still its source's last.
func BatchOp(source string, batch, after sources.Batch) Op {
	return EntryOp(kindBatch, func(snap *Snapshot) ([]byte, error) {
		if snap.senders[source].Batch != after {
			return nil, ErrMovedOn
		}
		return appendBatch(nil, source, batch), nil
	})
}

func appendBatch(dst []byte, source string, b sources.Batch) []byte {
	return appendNumbers(wire.AppendBytes(dst, source), b.Number, b.Name)
}

// read takes in the entry at a sequence, unless a later one of its source is known.
func (all senders) read(seq uint64, r *wire.Reader) {
	if source, batch := r.Text(), (sources.Batch{Number: r.Uvarint(), Name: r.Uvarint()}); seq > all[source].seq {
		all[source] = begunBatch{batch, seq}
	}
}

func (s *Store) showBatch(next *Snapshot, e entry.Entry) error {
	all, r := senders{}, wire.NewReader(e.Body)
	maps.Copy(all, next.senders)
	name := r
	all.unveilFor(name.Text())
	all.read(e.Seq, &r)
	next.senders = all
	return malformed(fmt.Sprint("entry ", e.Seq), &r)
}

func (all senders) append(dst []byte) []byte {
	for _, source := range slices.Sorted(maps.Keys(all)) {
		dst = appendBatch(appendNumbers(dst, all[source].seq), source, all[source].Batch)
	}
	return dst
}

func parseSenders(data []byte) (senders, error) {
	all, r := senders{}, wire.NewReader(data)
	for r.Len() > 0 {
		all.read(r.Uvarint(), &r)
	}
	return all, r.Err()
}

// ChangedSince returns those of some ids that have been written or deleted after a sequence. Its error may be ErrForgotten.
func (s *Store) ChangedSince(snap *Snapshot, seq uint64, ids []string) (changed map[string]bool, _ error) {
	if changed = map[string]bool{}; len(ids) == 0 || seq == snap.seq {
		return changed, nil
	}
	sorted := slices.Sorted(slices.Values(ids))
	err := s.Gone(seq, func(_ uint64, _ property.Audience, id []byte) bool {
		if at, found := slices.BinarySearch(sorted, wire.Lent(id)); found {
			changed[sorted[at]] = true
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	var written Result
	page := query.Page{Limit: len(ids), Window: &query.Window{After: seq, Through: snap.seq}}
	err = snap.For(property.Own).withSequences().SearchWithin(&written, query.AnyID(ids...), page, Fetch{}, shelf.Patience{})
	for _, hit := range written.Hits {
		changed[strings.Clone(hit.ID)] = true
	}
	return changed, err
}

// LastAudiences returns who could see the last version that has gone of each of some ids, as far as the store remembers.
func (s *Store) LastAudiences(ids []string) (map[string]property.Audience, error) {
	audiences, sorted := map[string]property.Audience{}, slices.Sorted(slices.Values(ids))
	return audiences, s.Gone(s.current.Load().past.horizon, func(_ uint64, audience property.Audience, id []byte) bool {
		if at, found := slices.BinarySearch(sorted, wire.Lent(id)); found {
			audiences[sorted[at]] = audience
		}
		return true
	})
}
