package testbed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// Ledger records one driver's writes. Each is noted before it is sent, so the cluster can still be checked
// after a driver is killed. It is safe for concurrent use.
//
//	file   "tidebench writes 1\n" | entry...
//	entry  kind u8 | archive u32 | index u64 | stamp u64 | moment u64 | CRC-32 of those u32
//
// Numbers are little-endian. An acknowledgement repeats the stamp of the write's first record, and holds the
// number of its records in place of an index.
type Ledger struct {
	mu   sync.Mutex // keeps the entries of a write together
	file *os.File
}

const (
	ledgerHeader  = "tidebench writes 1\n"
	ledgerPattern = "writes-*"
	entrySize     = 33
)

const (
	sentUpsert = iota
	sentDelete
	acknowledged
)

// NewLedger starts a ledger of its own for this process.
func (c *Cluster) NewLedger() (*Ledger, error) {
	file, err := os.CreateTemp(c.Path(""), ledgerPattern)
	if err != nil {
		return nil, err
	}
	l := &Ledger{file: file}
	return l, l.write([]byte(ledgerHeader))
}

// LedgerOf returns the name, for Path, of the ledger that one of a run's drivers keeps.
func LedgerOf(seed uint64, share int) string { return fmt.Sprintf("writes-%d-%d", seed, share) }

// Rename moves the ledger, which stays open.
func (l *Ledger) Rename(path string) error { return os.Rename(l.file.Name(), path) }

// Sending notes a write that is about to be sent, at a moment in microseconds since 1970.
func (l *Ledger) Sending(w mix.Write, now int64) error {
	kind := byte(sentUpsert)
	if w.Delete {
		kind = sentDelete
	}
	var entries []byte
	for _, v := range w.Versions {
		entries = appendEntry(entries, kind, v, now)
	}
	return l.write(entries)
}

// Acknowledged notes that a write was acknowledged.
func (l *Ledger) Acknowledged(w mix.Write, now int64) error {
	v := w.Versions[0]
	v.Index = uint64(len(w.Versions))
	return l.write(appendEntry(nil, acknowledged, v, now))
}

// Close closes the file.
func (l *Ledger) Close() error { return l.file.Close() }

func (l *Ledger) write(entries []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.file.Write(entries)
	return err
}

func appendEntry(dst []byte, kind byte, v corpus.Version, moment int64) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(append(dst, kind), uint32(v.Archive))
	for _, n := range [...]uint64{v.Index, uint64(v.Stamp), uint64(moment)} {
		dst = binary.LittleEndian.AppendUint64(dst, n)
	}
	return binary.LittleEndian.AppendUint32(dst, crc32.ChecksumIEEE(dst[start:]))
}

func (c *Cluster) ledgers() ([]string, error) { return filepath.Glob(c.Path(ledgerPattern)) }

// Changes returns the writes of every ledger in the cluster's folder.
func (c *Cluster) Changes() (changes []oracle.Change, err error) {
	paths, err := c.ledgers()
	if err != nil {
		return nil, err
	}
	var most int64 // since growing a slice of millions takes longer than filling it
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			most += info.Size() / entrySize
		}
	}
	changes = slices.Grow(changes, int(most))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if changes, err = appendChanges(changes, data, len(c.Nodes)); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	return changes, nil
}

// appendChanges ignores a torn last entry: its write was never sent, or counts as never acknowledged.
func appendChanges(changes []oracle.Change, data []byte, archives int) ([]oracle.Change, error) {
	data, ok := bytes.CutPrefix(data, []byte(ledgerHeader))
	if !ok {
		return nil, errors.New("not a ledger of this version")
	}
	le, byStamp := binary.LittleEndian, map[int64]int{}
	for ; len(data) >= entrySize; data = data[entrySize:] {
		key := corpus.Key{Archive: int(le.Uint32(data[1:])), Index: le.Uint64(data[5:])}
		stamp, moment := int64(le.Uint64(data[13:])), int64(le.Uint64(data[21:]))
		if crc32.ChecksumIEEE(data[:29]) != le.Uint32(data[29:]) || key.Archive >= archives {
			return nil, errors.New("an entry is damaged")
		}
		if data[0] != acknowledged {
			byStamp[stamp] = len(changes)
			changes = append(changes, oracle.Change{
				Version: corpus.Version{Key: key, Stamp: stamp}, Delete: data[0] == sentDelete, Sent: moment, Acked: oracle.Never,
			})
			continue
		}
		first, ok := byStamp[stamp]
		if !ok || key.Index > uint64(len(changes)-first) {
			return nil, errors.New("a write is acknowledged that was not sent")
		}
		for i := first; i < first+int(key.Index); i++ {
			changes[i].Acked = moment
			delete(byStamp, changes[i].Stamp)
		}
	}
	return changes, nil
}
