package store

import (
	"iter"
	"strings"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// guardPrefix and a source make the name of a batch that only notes that source's sources.Guard. As for a setting, every release
// that has batches therefore keeps it, also through a loss.
//
//	number:  | Own.Embargo, 59 bits | Off, 1 bit | Own.Visibility, 2 bits | Any.Visibility, 2 bits |
//	name:    | Any.Embargo |
//
// With no source, the batch is the Survey, with Through as its number and First as its name.
const guardPrefix = settingPrefix + settingPrefix

// Guard returns what GuardOp has noted for a source.
func (snap *Snapshot) Guard(source string) sources.Guard {
	b := snap.senders[guardPrefix+snap.NotedAs(source)]
	return sources.Guard{
		Own: property.Access{Visibility: min(property.Audience(b.Number>>2&3), property.Own), Embargo: record.Time(b.Number >> 5)},
		Any: property.Access{Visibility: min(property.Audience(b.Number&3), property.Own), Embargo: record.Time(b.Name)},
		Off: b.Number>>4&1 == 1,
	}
}

// Guards yields each source that has one, by the name that NotedAs gives it.
func (snap *Snapshot) Guards() iter.Seq2[string, sources.Guard] {
	return func(yield func(string, sources.Guard) bool) {
		for name := range snap.senders {
			if source, is := strings.CutPrefix(name, guardPrefix); is && source != "" && !yield(source, snap.Guard(source)) {
				return
			}
		}
	}
}

// guardingOp returns an EntryOp for a note without which a delete would leave a hidden row unguarded.
func guardingOp(body func(*Snapshot) ([]byte, error)) Op {
	op := EntryOp(kindBatch, body)
	op.own.urgent = true
	return op
}

// GuardOp returns an EntryOp that changes the guard of a source.
func GuardOp(source string, change func(sources.Guard) sources.Guard) Op {
	return guardingOp(func(snap *Snapshot) ([]byte, error) {
		g := change(snap.Guard(source))
		number := uint64(g.Own.Embargo)<<5 | uint64(g.Own.Visibility)<<2 | uint64(g.Any.Visibility)
		if g.Off {
			number |= 1 << 4
		}
		return appendBatch(nil, guardPrefix+source, sources.Batch{Number: number, Name: uint64(g.Any.Embargo)}), nil
	})
}

// Survey says what the guards are known to cover. Release 0.5.0 notes none, so the records that it wrote have to be read.
// Its fields are sequences, and zero until the first SurveyOp.
type Survey struct {
	// First is that of the first. The guards may know nothing of a record that was deleted before.
	First uint64
	// Through is that up to which they cover every record that was live then.
	Through uint64
}

// Survey returns what SurveyOp has noted.
func (snap *Snapshot) Survey() Survey {
	b := snap.senders[guardPrefix]
	return Survey{First: b.Name, Through: b.Number}
}

// SurveyOp returns an EntryOp that notes that the guards cover the records written up to a sequence.
func SurveyOp(through uint64) Op {
	return guardingOp(func(snap *Snapshot) ([]byte, error) {
		was := snap.Survey()
		if was.First == 0 {
			was.First = snap.seq + 1
		}
		return appendBatch(nil, guardPrefix, sources.Batch{Number: max(was.Through, through), Name: was.First}), nil
	})
}

// Unsurveyed visits the matches of a query that were written since the Survey. It leaves out the shelves, which have no hidden record.
func (snap *Snapshot) Unsurveyed(q *query.Query, visit func(body []byte)) error {
	const pageSize = 10_000
	view, page := snap.For(property.Own), query.Page{Limit: pageSize}
	if after := snap.Survey().Through; after > 0 {
		view, page.Window = view.withSequences(), &query.Window{After: after, Through: snap.seq}
	}
	for more := true; more && view.err == nil; {
		var found Result
		if err := found.Search(view.parts, snap.archive, q, page, Fetch{}, nil); err != nil {
			return err
		}
		for i, hit := range found.Hits {
			body, err := snap.FirstBody(found.Hits[i:], 0)
			if err != nil {
				return err
			}
			visit(body)
			page.After = &query.Position{Rank: hit.Rank, Archive: snap.archive, ID: strings.Clone(hit.ID)}
		}
		more = found.More
	}
	return view.err
}
