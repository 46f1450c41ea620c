package vfs

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Moment lets the stamps of several mappings, taken together, share their system calls.
type Moment struct {
	reads  uint64
	known  bool
	stamps int           // taken so far
	time   time.Duration // since processStart, once it is needed
}

// The first exactStamps of a moment ask when their file was last changed. The others make do
// with an answer of up to staleChange ago, so that a reading's calls do not grow with its files.
const exactStamps, staleChange = 32, 100 * time.Millisecond

var processStart = time.Now()

// diskReads grows when the process asks a disk for bytes. Linux counts blocks as it sends
// the request, read-ahead included, so no thread can see them before the count has grown.
func (m *Moment) diskReads() uint64 {
	if !m.known {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for bad arguments
		m.reads, m.known = uint64(usage.Inblock+usage.Majflt), true
	}
	return m.reads
}

type osMapping struct {
	data, scattered []byte
	fd              int
	file            File
	changed, asked  atomic.Int64 // the file's change time, and the last Moment.time at which it was asked for
}

func (m *osMapping) Bytes() []byte { return m.data }

func (m *osMapping) Close() error {
	err := errors.Join(unix.Munmap(m.data), m.file.Close())
	if m.scattered != nil {
		err = errors.Join(err, unix.Munmap(m.scattered))
	}
	return err
}

// Scattered maps the file again, since advice holds for all who use a mapping. The first
// is then for scans alone, whose pages must not count as recently used.
func (m *osMapping) Scattered() (_ []byte, err error) {
	if m.scattered, err = unix.Mmap(m.fd, 0, len(m.data), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	return m.scattered, errors.Join(unix.Madvise(m.scattered, unix.MADV_RANDOM), unix.Madvise(m.data, unix.MADV_SEQUENTIAL))
}

func (m *osMapping) Fetch(from, to uint64) {
	from -= from % uint64(unix.Getpagesize())
	_ = unix.Madvise(m.data[from:to], unix.MADV_WILLNEED) // only speed depends on it
}

func (m *osMapping) ReadDisk(at, n uint64) ([]byte, error) {
	bypassCache(m.fd) // nothing else reads the descriptor
	// A direct read needs aligned memory, and the runtime aligns any allocation of this size.
	const large = 64 << 10
	data, want := make([]byte, max(n, large))[:n], min(n, uint64(len(m.data))-at)
	got, err := m.file.ReadAt(data, int64(at))
	if uint64(got) >= want {
		return data[:want], nil
	}
	return nil, err
}

func (m *osMapping) Stamp(now *Moment) uint64 {
	if now.stamps++; now.stamps > exactStamps {
		if now.time == 0 {
			now.time = time.Since(processStart)
		}
		if asked := time.Duration(m.asked.Load()); asked != 0 && now.time-asked < staleChange {
			return now.diskReads() + uint64(m.changed.Load())
		}
		defer m.asked.Store(int64(now.time))
	}
	changed := changeTime(m.fd)
	if m.changed.Load() != changed {
		m.changed.Store(changed)
	}
	return now.diskReads() + uint64(changed)
}

type heapMapping []byte

func (m heapMapping) Bytes() []byte              { return m }
func (m heapMapping) Scattered() ([]byte, error) { return m, nil }
func (m heapMapping) Fetch(_, _ uint64)          {}
func (m heapMapping) ReadDisk(at, n uint64) ([]byte, error) {
	return m[at:min(at+n, uint64(len(m)))], nil
}
func (m heapMapping) Stamp(*Moment) uint64 { return 0 }
func (m heapMapping) Close() error         { return nil }
