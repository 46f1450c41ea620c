// Package manifesttest gives tests a publisher over a store that is a plain list.
package manifesttest

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
)

// Store keeps records in memory. The zero Store is empty and safe for concurrent use.
type Store struct {
	mu  sync.Mutex
	now snapshot
}

// part is the records of one write, or of several that were merged.
type part struct {
	records []*record.Record          // those that live
	written map[*record.Record]uint64 // the sequence of each, if they differ
	newest  uint64                    // the sequence of the last write
	outline *summary.Summary          // which also covers some records that do not live; nil until Merge
	segment *summary.Source           // where a real segment gives their summary, until Merge
}

// snapshot keeps its parts as a real store does: a delete narrows no stored outline.
type snapshot struct {
	AllPublic
	parts   []part
	history []uint64 // a number for each write, which no other write of any store has
	purged  uint64
	purges  int

	oldCensus bool
	maker     changes.Maker
}

var writes atomic.Uint64

// Apply deletes some ids and inserts or replaces some records, as one write.
func (s *Store) Apply(records []*record.Record, deleted ...string) {
	gone := map[string]bool{}
	for _, id := range deleted {
		gone[id] = true
	}
	for _, r := range records {
		gone[r.ID] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var parts []part
	for _, p := range s.now.parts {
		before := len(p.records)
		if p.records = slices.DeleteFunc(slices.Clone(p.records), func(r *record.Record) bool { return gone[r.ID] }); len(p.records) > 0 {
			parts = append(parts, p)
		}
		s.now.purged += uint64(before - len(p.records))
	}
	s.now.history = append(slices.Clip(s.now.history), writes.Add(1))
	s.now.parts = append(parts, part{records: slices.Clone(records), newest: s.now.Seq()})
}

// Purge has every summary cover only live records.
func (s *Store) Purge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.parts = slices.Clone(s.now.parts)
	for i, p := range s.now.parts {
		if s.now.parts[i].segment = nil; p.outline != nil {
			s.now.parts[i].outline = summary.OutlineOf(p.records)
		}
	}
	s.now.purges++
}

// Adopt adds a real segment, given its records and its summary.
func (s *Store) Adopt(records []*record.Record, source summary.Source) {
	s.Apply(records)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.parts[len(s.now.parts)-1].segment = &source
}

// Merge replaces up to n of the newest parts by one with a stored outline.
func (s *Store) Merge(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := max(len(s.now.parts)-n, 0)
	merged := part{written: map[*record.Record]uint64{}}
	var outlines []*summary.Summary
	for _, p := range s.now.parts[kept:] {
		merged.records, merged.newest = append(merged.records, p.records...), p.newest
		p.each(func(r *record.Record, seq uint64) { merged.written[r] = seq })
		if p.outline == nil {
			p.outline = summary.OutlineOf(p.records)
		}
		outlines = append(outlines, p.outline)
	}
	merged.outline = summary.Union(outlines...)
	s.now.parts = append(s.now.parts[:kept:kept], merged)
}

func (p part) each(yield func(*record.Record, uint64)) {
	for _, r := range p.records {
		yield(r, cmp.Or(p.written[r], p.newest))
	}
}

// Records returns the live records.
func (s *Store) Records() (records []*record.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.now.parts {
		records = append(records, p.records...)
	}
	return records
}

// SetCensusOutdated has the store play one that awaits its rebuild, or has ended that.
func (s *Store) SetCensusOutdated(outdated bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.oldCensus = outdated
}

// SetMaker has the store say who made its last write.
func (s *Store) SetMaker(maker changes.Maker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.maker = maker
}

// Clone returns a copy, such as a backup is.
func (s *Store) Clone() *Store { return &Store{now: s.Snapshot().(snapshot)} }

// Snapshot returns the store as it is now.
func (s *Store) Snapshot() manifest.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.now
}

// Config returns the configuration of a publisher of s, with an empty disk, seeded
// entropy and wake-ups that do nothing.
func (s *Store) Config(self wire.NodeID, key ed25519.PrivateKey) manifest.Config {
	return manifest.Config{
		FS: vfs.NewMem(), Key: key, Self: self, Snapshot: s.Snapshot,
		Entropy: rand.NewChaCha8([32]byte(key.Seed())), Wake: func() {}, WakeMaintain: func() {},
	}
}

func (s snapshot) Seq() uint64    { return uint64(len(s.history)) }
func (s snapshot) Purged() uint64 { return s.purged }
func (s snapshot) Purges() int    { return s.purges }
func (s snapshot) Release()       {}

func (s snapshot) Unmerged() int64      { return 0 }
func (s snapshot) CensusOutdated() bool { return s.oldCensus }

func (s snapshot) Records() (n int64) {
	for _, p := range s.parts {
		n += int64(len(p.records))
	}
	return n
}

func (s snapshot) MeanWords(func() bool) float64 {
	words := 0
	for _, p := range s.parts {
		for _, r := range p.records {
			for range r.Words() {
				words++
			}
		}
	}
	return float64(words) / float64(max(s.Records(), 1))
}

func (s snapshot) Maker() changes.Maker { return s.maker }

func (s snapshot) Position() summary.Position {
	if len(s.history) == 0 {
		return summary.Position{}
	}
	return summary.Position{Process: s.history[len(s.history)-1], Seq: s.Seq()}
}

func (s snapshot) Has(p summary.Position) bool {
	return p.Seq == 0 || p.Seq <= s.Seq() && s.history[p.Seq-1] == p.Process
}

func (s snapshot) Summaries() (sources []summary.Source) {
	var buffered []part
	for _, p := range s.parts {
		switch {
		case p.segment != nil:
			sources = append(sources, *p.segment)
		case p.outline != nil:
			source := sourceOf(p)
			source.LoadOutline = func() (*summary.Summary, error) { return p.outline, nil }
			sources = append(sources, source)
		default:
			buffered = append(buffered, p)
		}
	}
	return append(sources, sourceOf(buffered...))
}

func sourceOf(parts ...part) (source summary.Source) {
	for _, p := range parts {
		source.Records, source.Newest = source.Records+len(p.records), p.newest
	}
	source.Parse = func(yield func(*record.Record, uint64)) error {
		for _, p := range parts {
			p.each(yield)
		}
		return nil
	}
	source.LoadOutline = source.OutlineByParsing
	return source
}
