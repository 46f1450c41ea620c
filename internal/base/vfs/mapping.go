package vfs

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// DiskReads returns about how many bytes the process has had read from any disk.
func DiskReads() uint64 {
	usage := ownUsage()
	// Linux counts blocks, read-ahead included. On macOS only the faults can be relied on.
	return max(uint64(usage.Inblock)*512, uint64(usage.Majflt)*uint64(unix.Getpagesize()))
}

func ownUsage() (usage unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for bad arguments
	return usage
}

type osMapping struct {
	data, scattered []byte
	fd              int
	file            File
	bypasses        func() bool  // the first call has the descriptor bypass the kernel's cache, if it can
	retained        atomic.Int32 // falls below 0 with the last of Close and Release

	mu      sync.Mutex
	onClose []func()
}

func (m *osMapping) Bytes() []byte { return m.data }

func (m *osMapping) Descriptor() (fd int, bypasses bool) { return m.fd, m.bypasses() }

func (m *osMapping) Resident(at, n uint64) []byte {
	if !resident(m.data[at : at+n]) {
		return nil
	}
	if m.scattered != nil { // which sets off no reading ahead
		return m.scattered[at : at+n]
	}
	return m.data[at : at+n]
}

func (m *osMapping) OnClose(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.onClose = append(m.onClose, do)
}

func (m *osMapping) Retain() { m.retained.Add(1) }

func (m *osMapping) Release() { _ = m.release() } // unmapping fails only for a range that was never mapped

func (m *osMapping) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, do := range m.onClose {
		do()
	}
	m.onClose = nil
	return m.release()
}

func (m *osMapping) release() error {
	if m.retained.Add(-1) != -1 {
		return nil
	}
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

func (m *osMapping) ReadDisk(at, n uint64) ([]byte, error) {
	giveWay()
	m.bypasses()
	// A direct read needs aligned memory, and the runtime aligns any allocation of this size.
	const large = 64 << 10
	data, want := make([]byte, max(n, large))[:n], min(n, uint64(len(m.data))-at)
	got, err := m.file.ReadAt(data, int64(at))
	if uint64(got) >= want {
		return data[:want], nil
	}
	return nil, err
}

type heapMapping []byte

func (m heapMapping) Bytes() []byte              { return m }
func (m heapMapping) Scattered() ([]byte, error) { return m, nil }
func (m heapMapping) ReadDisk(at, n uint64) ([]byte, error) {
	return m[at:min(at+n, uint64(len(m)))], nil
}
func (m heapMapping) Close() error { return nil }
