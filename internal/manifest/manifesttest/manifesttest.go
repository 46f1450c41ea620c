// Package manifesttest gives tests a publisher over a store that is a plain list.
package manifesttest

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater/internal/geo"
	"tidewater/internal/manifest"
	"tidewater/internal/record"
	"tidewater/internal/vfs"
	"tidewater/internal/wire"
)

// Store keeps records in memory. The zero Store is empty and safe for concurrent use.
type Store struct {
	mu  sync.Mutex
	now snapshot
}

type row struct {
	*record.Record
	seq uint64
}

// snapshot yields exactly what the interface requires and no more, which is the
// hardest case for a publisher.
type snapshot struct {
	rows         []row
	seq, removed uint64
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
	rows := slices.DeleteFunc(slices.Clone(s.now.rows), func(r row) bool { return gone[r.ID] })
	s.now.seq++
	s.now.removed += uint64(len(s.now.rows) - len(rows))
	for _, r := range records {
		rows = append(rows, row{r, s.now.seq})
	}
	s.now.rows = rows
}

// Records returns the live records.
func (s *Store) Records() (records []*record.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.now.rows {
		records = append(records, r.Record)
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

func (s snapshot) Seq() uint64     { return s.seq }
func (s snapshot) Records() int64  { return int64(len(s.rows)) }
func (s snapshot) Removed() uint64 { return s.removed }
func (s snapshot) Release()        {}

func (s snapshot) each(since uint64, visit func(*record.Record)) error {
	for _, r := range s.rows {
		if r.seq > since {
			visit(r.Record)
		}
	}
	return nil
}

func (s snapshot) Terms(since uint64, yield func([]byte)) error {
	var buf []byte
	return s.each(since, func(r *record.Record) {
		for _, term := range slices.AppendSeq(slices.Clone(r.Tags), r.Words()) {
			buf = append(buf[:0], term...)
			yield(buf)
		}
	})
}

func (s snapshot) IDs(since uint64, yield func([]byte)) error {
	return s.each(since, func(r *record.Record) { yield([]byte(r.ID)) })
}

func (s snapshot) Footprints(since uint64, yield func(geo.Shape, record.Span)) error {
	return s.each(since, func(r *record.Record) { yield(r.Shape, r.Span) })
}

func (s snapshot) Dated(term, id func([]byte, uint64)) error {
	for i, r := range s.rows {
		one := snapshot{rows: s.rows[i : i+1]}
		_ = one.Terms(0, func(text []byte) { term(text, r.seq) })
		if id != nil {
			id([]byte(r.ID), r.seq)
		}
	}
	return nil
}
