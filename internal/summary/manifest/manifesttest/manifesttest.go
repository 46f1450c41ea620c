// Package manifesttest gives tests a publisher over a store that is a plain list.
package manifesttest

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

// Store keeps records in memory. The zero Store is empty and safe for concurrent use.
type Store struct {
	mu  sync.Mutex
	now snapshot
}

// part is the records of one write, or of several that were merged.
type part struct {
	records []*record.Record // those that live
	stored  []byte           // their summary, which also covers some that do not; nil until Merge
	segment *summary.Source  // where a real segment gives their summary, until Merge
}

// snapshot keeps its parts as a real store does: a delete narrows no stored summary.
type snapshot struct {
	parts                  []part
	seq, purged, rewritten uint64
	purges                 int
}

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
	s.now.parts, s.now.seq = append(parts, part{records: slices.Clone(records)}), s.now.seq+1
}

// CountRewrites has the store say that merges have written that many more records.
func (s *Store) CountRewrites(records uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.rewritten += records
}

// Purge has every summary cover only live records.
func (s *Store) Purge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.parts = slices.Clone(s.now.parts)
	for i, p := range s.now.parts {
		s.now.parts[i] = part{records: p.records}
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

// Merge replaces up to n of the newest parts by one with a stored summary.
func (s *Store) Merge(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := max(len(s.now.parts)-n, 0)
	var merged part
	var b summary.Builder
	var stored bytes.Buffer
	for _, p := range s.now.parts[kept:] {
		merged.records = append(merged.records, p.records...)
		if p.stored != nil {
			must(b.Merge(reader(p.stored)))
			continue
		}
		for _, r := range p.records {
			b.Add(0, r)
		}
	}
	must(b.Summary().Write(&stored))
	merged.stored = stored.Bytes()
	s.now.parts = append(s.now.parts[:kept:kept], merged)
}

func reader(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

func must(err error) {
	if err != nil {
		panic(err)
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

func (s snapshot) Seq() uint64       { return s.seq }
func (s snapshot) Purged() uint64    { return s.purged }
func (s snapshot) Rewritten() uint64 { return s.rewritten }
func (s snapshot) Purges() int       { return s.purges }
func (s snapshot) Release()          {}

func (s snapshot) Records() (n int64) {
	for _, p := range s.parts {
		n += int64(len(p.records))
	}
	return n
}

func (s snapshot) Summaries() (sources []summary.Source) {
	var buffered []*record.Record
	for _, p := range s.parts {
		if p.segment != nil {
			sources = append(sources, *p.segment)
			continue
		}
		if p.stored == nil {
			buffered = append(buffered, p.records...)
			continue
		}
		name, err := summary.NameOf(reader(p.stored))
		must(err)
		sources = append(sources, summary.Source{Name: name, Load: func() (*summary.Summary, error) { return summary.Read(reader(p.stored)) }})
	}
	return append(sources, summary.Source{Load: func() (*summary.Summary, error) { return summary.Of(buffered), nil }})
}
