package fanout

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/abridged"
)

const (
	// Written records are summarised once there are bufferRecords.
	bufferRecords = 1 << 13
	// The publisher has this long to fold the loaded records before the writes begin.
	settling = time.Minute
)

// archive is one member's writes, and what it had published by their end.
type archive struct {
	writes   [][]corpus.Version
	manifest *manifest.Manifest          // nil if it is not in the sample
	slices   [entry.Slices][]*tier.Slice // each of its stack, if it has one
	stored   int                         // the bytes of its outlines and entries
	sent     int                         // the bytes of the layers that it listed during the writes
}

// publish takes an archive through its load and its writes. It holds a place in summarising for each segment that it makes.
func (ar *archive) publish(a *alliance, number int, summarising chan struct{}) error {
	st, err := a.load(number, summarising)
	if err != nil {
		return err
	}
	ar.stored = st.bytes
	o := &owner{archive: ar, now: start.Add(-settling), listed: map[tier.Name]bool{}}
	o.Publisher = manifest.OpenPublisher(manifest.Config{
		FS: vfs.NewMem(), Key: a.members.Keys[number], Self: wire.NodeID(number), Snapshot: func() manifest.Snapshot { return *st },
		Entropy: rand.NewChaCha8([32]byte{}), Wake: func() { o.due = 0 }, WakeMaintain: func() {},
	}, o.now)
	o.SetRoster(a.members.Roster)
	o.SetConditions(manifest.Conditions{Congested: a.Rate > 0})
	o.Start(1)
	if err := o.runUntil(start); err != nil {
		return err
	}
	ar.sent = 0
	for _, versions := range ar.writes {
		records := make([]*record.Record, len(versions))
		for i, v := range versions {
			if records[i], err = abridged.Record(a.corpus, new(corpus.Record), v); err != nil {
				return err
			}
		}
		if err := o.runUntil(start.Add(time.Duration(versions[0].Stamp-start.Wall) * time.Microsecond)); err != nil {
			return err
		}
		o.Widen(records)()
		if err := st.add(records); err != nil {
			return err
		}
	}
	if err := o.runUntil(a.now); err != nil {
		return err
	}
	for slice, stack := 0, ar.manifest.Stack(); slice < entry.Slices && len(stack) > 0; slice++ {
		ar.slices[slice] = []*tier.Slice{manifest.SliceNamed(o, ar.manifest.Owner, slice, &stack[len(stack)-1].Name)}
	}
	return nil
}

// owner is a publisher with its clock.
type owner struct {
	*manifest.Publisher
	*archive
	now    clock.Instant
	due    time.Duration // when it wants its next Tick
	listed map[tier.Name]bool
}

func (o *owner) runUntil(end clock.Instant) (err error) {
	for o.due <= end.Mono {
		o.now = o.now.Add(max(o.due-o.now.Mono, 0))
		for more := true; more; {
			if more, err = o.Maintain(o.now); err != nil {
				return err
			}
		}
		release, next := o.Tick(o.now)
		if o.due = o.now.Mono + next; release.Manifest != o.manifest {
			o.list(release.Manifest)
		}
	}
	o.now = end
	return nil
}

// list takes a new version, and counts the layers that its keepers must be sent.
func (o *owner) list(m *manifest.Manifest) {
	for _, t := range slices.Concat(m.Stack(), m.NextStack()) {
		for slice := 0; slice < entry.Slices && !o.listed[t.Name]; slice++ {
			l := manifest.SliceNamed(o, m.Owner, slice, &t.Name).Top()
			o.sent += len(l.Append(nil)) + l.SentSize()
		}
		o.listed[t.Name] = true
	}
	o.manifest = m
}

// store keeps the summaries of an archive's segments, and no records but its buffer's. A copy is a snapshot.
// It never merges or deletes, which would narrow a summary little.
type store struct {
	manifesttest.AllPublic
	segments []summary.Source
	buffer   []*record.Record
	records  int64
	bytes    int
}

func (a *alliance) load(number int, summarising chan struct{}) (_ *store, err error) {
	var stored [][]byte
	if a.Abridge {
		stored, err = a.searched.Summarise(number, summarising)
	} else {
		stored, err = abridged.Summarise(a.corpus, number, func(uint64) bool { return true }, summarising)
	}
	st := &store{records: a.corpus.Members[number].Size}
	for i := 0; i < len(stored) && err == nil; i++ {
		err = st.addSegment(stored[i])
	}
	return st, err
}

func (st *store) addSegment(stored []byte) error {
	source, err := abridged.Source(stored, st.Seq())
	st.segments, st.bytes = append(st.segments, source), st.bytes+len(stored)
	return err
}

func (st *store) add(records []*record.Record) error {
	if st.buffer, st.records = append(st.buffer, records...), st.records+int64(len(records)); len(st.buffer) < bufferRecords {
		return nil
	}
	stored, err := abridged.Stored(func(yield func(*record.Record)) error {
		return st.parse(func(r *record.Record, _ uint64) { yield(r) })
	})
	if st.buffer = nil; err != nil {
		return err
	}
	return st.addSegment(stored)
}

func (st store) Seq() uint64    { return uint64(st.records) }
func (st store) Records() int64 { return st.records }
func (st store) Purged() uint64 { return 0 }

func (st store) MeanWords(func() bool) float64 { return 16 } // it ranks no page

func (st store) Maker() changes.Maker       { return 0 }
func (st store) Position() summary.Position { return summary.Position{Seq: st.Seq()} }
func (st store) Has(summary.Position) bool  { return true }
func (st store) Purges() int                { return 0 }
func (st store) Unmerged() int64            { return 0 }
func (st store) CensusOutdated() bool       { return false }
func (st store) Release()                   {}

// parse yields the buffer's records. Each counts as one write.
func (st store) parse(yield func(*record.Record, uint64)) error {
	for i, r := range st.buffer {
		yield(r, st.Seq()-uint64(len(st.buffer)-1-i))
	}
	return nil
}

func (st store) Summaries() []summary.Source {
	buffer := summary.Source{Newest: st.Seq(), Parse: st.parse}
	buffer.LoadOutline = buffer.OutlineByParsing
	return append(slices.Clip(st.segments), buffer)
}
