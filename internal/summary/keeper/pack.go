package keeper

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

const (
	packMagic  = "TWKP"
	packFormat = 2
	packAlign  = 64 // a cache line
)

// entry names a layer.
type entry struct {
	owner wire.NodeID
	ref   manifest.LayerRef
}

// appendDirectory starts a pack: an immutable file of layers. Each layer is
// covered by its root, so the checksum is only of the directory.
//
//	"TWKP" | format | count | count × (owner | pages | bytes | root (16)) | xxh3 of all before, u64 LE
//	zeros up to a multiple of 64 | the layers, in that order
//
// Numbers are varints.
func appendDirectory(dst []byte, entries []entry) []byte {
	dst = binary.AppendUvarint(append(append(dst, packMagic...), packFormat), uint64(len(entries)))
	for _, e := range entries {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.owner)), uint64(e.ref.Pages))
		dst = append(binary.AppendUvarint(dst, uint64(e.ref.Bytes)), e.ref.Root[:]...)
	}
	dst = binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst))
	return append(dst, make([]byte, -len(dst)&(packAlign-1))...)
}

// slot is the place of a layer in a pack.
type slot struct {
	entry
	pack *pack
	data []byte
}

// readPack returns the layers of a file, unchecked.
func readPack(file []byte) ([]slot, error) {
	r := wire.NewReader(file)
	if string(r.Take(len(packMagic))) != packMagic || r.Byte() != packFormat {
		r.Fail()
	}
	slots := make([]slot, r.Count(len(manifest.Digest{})))
	for i := range slots {
		s := &slots[i]
		s.owner, s.ref.Pages, s.ref.Bytes = r.NodeID(), uint32(r.Int(1<<32-1)), uint32(r.Int(1<<32-1))
		copy(s.ref.Root[:], r.Take(len(s.ref.Root)))
	}
	if sum := xxh3.Hash(file[:len(file)-r.Len()]); r.Uint64() != sum {
		r.Fail()
	}
	r.Take((r.Len() - len(file)) & (packAlign - 1))
	for i := range slots {
		slots[i].data = r.Take(slots[i].ref.Size())
	}
	if r.Done() != nil {
		return nil, vfs.ErrCorrupt
	}
	return slots, nil
}

// pack is a mapped file of layers.
type pack struct {
	name    string
	mapping vfs.Mapping
	size    int64
	live    int64 // bytes of it that are held, or left over and not yet given up
	// users counts the keeper and each opened layer. A search may still be
	// reading a layer that was dropped, so the last of them unmaps the file.
	users atomic.Int32
}

func openPack(fs vfs.FS, name string) (*pack, []slot, error) {
	mapping, err := fs.Map(name)
	if err != nil {
		return nil, nil, err
	}
	var slots []slot
	if !vfs.Touch(func() { slots, err = readPack(mapping.Bytes()) }) {
		err = vfs.ErrCorrupt
	}
	if err != nil {
		return nil, nil, errors.Join(err, mapping.Close())
	}
	p := &pack{name: name, mapping: mapping, size: int64(len(mapping.Bytes()))}
	p.users.Store(1)
	for i := range slots {
		slots[i].pack = p
	}
	return p, slots, nil
}

func (p *pack) release() {
	if p.users.Add(-1) == 0 {
		_ = p.mapping.Close() // fails only for a range that is not mapped
	}
}

// open checks the slot's bytes against its root.
func (s slot) open() (copyOf, error) {
	s.pack.users.Add(1)
	layer, err := manifest.OpenLayer(s.ref, s.data, s.pack.release)
	return copyOf{ref: s.ref, layer: layer, pack: s.pack}, err
}

// take checks the slot's bytes against the copy that they were written from, and returns that copy in its new place.
func (s slot) take(c copyOf) (_ copyOf, err error) {
	s.pack.users.Add(1)
	layer, ok := c.layer.Moved(s.data, s.pack.release)
	if !ok {
		err = vfs.ErrCorrupt
	}
	return copyOf{ref: s.ref, layer: layer, pack: s.pack, until: c.until}, err
}
