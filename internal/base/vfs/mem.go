package vfs

import (
	"cmp"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"
)

// Op names a step of I/O for a Mem's hook.
type Op string

// The steps that a hook sees. A failed OpWrite stores about half of its bytes:
// like a kernel's short write, it stops at the edge of a sector.
const (
	OpCreate   Op = "create"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
	OpRename   Op = "rename"
	OpRemove   Op = "remove"
	OpSyncDir  Op = "syncdir"
)

// Mem is a deterministic disk in memory that can lose power, fill up and rot.
type Mem struct {
	mu       sync.Mutex
	files    map[string]*inode // the names as a running program sees them
	durable  map[string]*inode // the names as of each directory's last sync
	pending  []nameChange      // what turns durable into files, in order
	births   uint64            // the last that a file was given
	capacity int64             // zero means no limit
	hook     func(Op, string) error
	rand     *rand.Rand // decides what a failed sync saves
}

// nameChange is an atomic create (no from), remove (no to) or rename.
type nameChange struct {
	from, to string
	node     *inode
}

func (c nameChange) dir() string { return path.Dir(max(c.from, c.to)) }

func (c nameChange) apply(names map[string]*inode) {
	delete(names, c.from)
	if c.to != "" {
		names[c.to] = c.node
	}
}

// NewMem returns an empty disk.
func NewMem() *Mem {
	return &Mem{files: map[string]*inode{}, durable: map[string]*inode{}, rand: rand.New(rand.NewPCG(0, 0))}
}

// Crash returns the disk as a power loss now would leave it: what was synced,
// and a random part of the other sectors and name changes. m itself is unchanged.
func (m *Mem) Crash(seed uint64) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := rand.New(rand.NewPCG(seed, 1))
	names := maps.Clone(m.durable)
	keep := survival(r)
	for _, c := range m.pending {
		if keep() {
			c.apply(names)
		}
	}
	return m.image(names, func(n *inode) []byte { return n.afterCrash(r) })
}

// Clone returns a fully synced copy of what a program now sees, as a snapshot of the disk would.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.image(m.files, func(n *inode) []byte { return slices.Clone(n.data) })
}

// Copy is Clone for a copy that is made file by file, so that each has another Birth.
func (m *Mem) Copy() *Mem {
	out := m.Clone()
	for _, n := range out.files {
		n.birth += out.births
	}
	out.births *= 2
	return out
}

// Stat implements FS. Only the inode tells files apart.
func (m *Mem) Stat(name string) Stat {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.findLocked(name)
	if err != nil {
		return Stat{}
	}
	return Stat{Inode: n.birth, Born: time.Unix(0, 0)}
}

func (m *Mem) image(names map[string]*inode, content func(*inode) []byte) *Mem {
	out := NewMem()
	out.capacity, out.births = m.capacity, m.births
	for _, name := range slices.Sorted(maps.Keys(names)) {
		data := content(names[name])
		out.files[name] = &inode{data: data, disk: slices.Clone(data), birth: names[name].birth}
	}
	out.durable = maps.Clone(out.files)
	return out
}

// survival returns a coin that keeps nothing, everything or a random half.
func survival(r *rand.Rand) func() bool {
	odds := r.IntN(3)
	return func() bool { return r.IntN(2) < odds }
}

// SetHook has hook called before each step that changes the disk; an error fails
// the step. The hook may call Crash or Clone. Nil removes it.
func (m *Mem) SetHook(hook func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// SetCapacity makes writes that would grow the disk past bytes fail with
// syscall.ENOSPC. Zero lifts the limit.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Room implements FS.
func (m *Mem) Room() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(cmp.Or(m.capacity, math.MaxInt64)-m.usedLocked(), 0)
}

// Used returns the total size of the files.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.usedLocked()
}

func (m *Mem) usedLocked() (sum int64) {
	for _, n := range m.files {
		sum += int64(len(n.data))
	}
	return sum
}

// Names returns the sorted full names of all files.
func (m *Mem) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// FlipBit inverts one bit, counted modulo the file's length, on disk and in mappings.
func (m *Mem) FlipBit(name string, bit uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.findLocked(name)
	if err != nil || len(n.data) == 0 {
		return err
	}
	at, mask := bit/8%uint64(len(n.data)), byte(1)<<(bit%8)
	n.data[at] ^= mask
	if at < uint64(len(n.disk)) {
		n.disk[at] ^= mask
	}
	return nil
}

// begin runs the hook and then takes the lock, which the caller releases.
func (m *Mem) begin(op Op, name string) (err error) {
	m.mu.Lock()
	if hook := m.hook; hook != nil {
		m.mu.Unlock()
		if err = hook(op, name); err != nil {
			err = &fs.PathError{Op: string(op), Path: name, Err: err}
		}
		m.mu.Lock()
	}
	return err
}

func (m *Mem) findLocked(name string) (*inode, error) {
	if n := m.files[path.Clean(name)]; n != nil {
		return n, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

func (m *Mem) changeLocked(c nameChange) {
	c.apply(m.files)
	m.pending = append(m.pending, c)
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	err := m.begin(OpCreate, name)
	defer m.mu.Unlock()
	if err != nil {
		return nil, err
	}
	m.births++
	n := &inode{birth: m.births}
	m.changeLocked(nameChange{to: path.Clean(name), node: n})
	return &memFile{mem: m, name: name, node: n}, nil
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.findLocked(name)
	if err != nil {
		return nil, err
	}
	return &memFile{mem: m, name: name, node: n}, nil
}

// OpenRead implements FS.
func (m *Mem) OpenRead(name string) (File, error) { return m.Open(name) }

// Map implements FS.
func (m *Mem) Map(name string) (Mapping, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.findLocked(name)
	if err != nil {
		return nil, err
	}
	return heapMapping(slices.Clip(n.data)), nil
}

// Rename implements FS.
func (m *Mem) Rename(oldName, newName string) error {
	return m.move(OpRename, oldName, path.Clean(newName))
}

// Remove implements FS.
func (m *Mem) Remove(name string) error { return m.move(OpRemove, name, "") }

func (m *Mem) move(op Op, from, to string) error {
	err := m.begin(op, from)
	defer m.mu.Unlock()
	if err != nil {
		return err
	}
	n, err := m.findLocked(from)
	if err == nil {
		m.changeLocked(nameChange{from: path.Clean(from), to: to, node: n})
	}
	return err
}

// List implements FS.
func (m *Mem) List(dir string) ([]string, error) {
	var names []string
	for _, name := range m.Names() {
		if path.Dir(name) == path.Clean(dir) {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	err := m.begin(OpSyncDir, dir)
	defer m.mu.Unlock()
	if err != nil {
		return err
	}
	var rest []nameChange
	for _, c := range m.pending {
		if c.dir() == path.Clean(dir) {
			c.apply(m.durable)
		} else {
			rest = append(rest, c)
		}
	}
	m.pending = rest
	return nil
}
