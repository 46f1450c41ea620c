package keeper

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/tier"
)

const (
	packMagic  = "TWKP"
	packFormat = 3
	packAlign  = 64 // a cache line
)

// layerID names a layer.
type layerID struct {
	owner wire.NodeID
	slice int
	name  tier.Name
}

// ownedLayer is a layer with its owner.
type ownedLayer struct {
	owner wire.NodeID
	*tier.Layer
}

// writePack writes an immutable file of stored layers. Each has checksums of its own, so the pack's is only of the directory.
//
//	"TWKP" | format | count | count × (owner | bytes | name (16) | label) | xxh3 of all before, u64 LE
//	for each of those layers: zeros up to a multiple of 64 | the layer
//
// Numbers are varints.
func writePack(file io.Writer, layers []ownedLayer) error {
	directory := binary.AppendUvarint(append([]byte(packMagic), packFormat), uint64(len(layers)))
	for _, l := range layers {
		directory = binary.AppendUvarint(binary.AppendUvarint(directory, uint64(l.owner)), uint64(l.Size()))
		directory = l.Append(append(directory, l.Name[:]...))
	}
	var zeros [packAlign]byte
	out := bufio.NewWriterSize(file, 64<<10) // which keeps its first error
	size, _ := out.Write(binary.LittleEndian.AppendUint64(directory, xxh3.Hash(directory)))
	for _, l := range layers {
		_, _ = out.Write(zeros[:-size&(packAlign-1)])
		if err := l.Store(out); err != nil {
			return err
		}
		size = l.Size()
	}
	return out.Flush()
}

// slot is the place of a layer in a pack.
type slot struct {
	layerID
	label    tier.Label
	pack     *pack
	at, size int
	// For one that an earlier run left: what load returned.
	loaded *tier.Layer
	err    error
}

// readPack returns the layers of a file, unchecked.
func readPack(file []byte) ([]slot, error) {
	r := wire.NewReader(file)
	if string(r.Take(len(packMagic))) != packMagic || r.Byte() != packFormat {
		r.Fail()
	}
	slots := make([]slot, r.Count(packAlign))
	for i := range slots {
		s := &slots[i]
		s.owner, s.size = r.NodeID(), r.Int(tier.MaxLayerSize)
		copy(s.name[:], r.Take(len(s.name)))
		s.label = tier.ReadLabel(&r)
		s.slice = int(s.label.Slice)
	}
	if sum := xxh3.Hash(file[:len(file)-r.Len()]); r.Uint64() != sum {
		r.Fail()
	}
	for i := range slots {
		r.Take((r.Len() - len(file)) & (packAlign - 1))
		slots[i].at = len(file) - r.Len()
		r.Take(slots[i].size)
	}
	if r.Done() != nil {
		return nil, vfs.ErrCorrupt
	}
	return slots, nil
}

// pack is a mapped file of layers.
type pack struct {
	name     string
	mapping  vfs.Mapping
	file     *pagecache.File
	size     int64              // of its layers
	live     int64              // bytes of it that are held, or left over and not yet given up
	expected pagecache.Forecast // of its large layers
	// users counts the keeper and each opened layer. A search may still be
	// reading a layer that was dropped, so the last of them unmaps the file.
	users atomic.Int32
}

func openPack(fs vfs.FS, name string) (*pack, []slot, error) {
	mapping, err := fs.Map(name)
	if err != nil {
		return nil, nil, err
	}
	const mostHead = 64 << 10
	vfs.PageIn(mapping.Bytes()[:min(len(mapping.Bytes()), mostHead)])
	var slots []slot
	if !vfs.Touch(func() { slots, err = readPack(mapping.Bytes()) }) {
		err = vfs.ErrCorrupt
	}
	if err != nil {
		return nil, nil, errors.Join(err, mapping.Close())
	}
	return newPack(name, mapping, slots), slots, nil
}

func newPack(name string, mapping vfs.Mapping, slots []slot) *pack {
	p := &pack{name: name, mapping: mapping, file: pagecache.Shared().Open(mapping, uint64(len(mapping.Bytes())), nil)}
	p.users.Store(1)
	for i := range slots {
		slots[i].pack, p.size = p, p.size+int64(slots[i].size)
	}
	return p
}

func (p *pack) release() {
	if p.users.Add(-1) == 0 {
		_ = p.mapping.Close() // fails only for a range that is not mapped
	}
}

// expect has the cache read the likely parts of a layer ahead. It gives the cache a copy, which that uses up.
func (p *pack) expect(l *tier.Layer) {
	l.Forecast(&p.expected)
	forecast := p.expected
	for how := range forecast {
		forecast[how] = slices.Clone(forecast[how])
	}
	p.file.Expect(func() pagecache.Forecast { return forecast })
}

// load returns the slot's layer. It checks a small one at once. Damage to a large one is found as it is used.
func (s slot) load() (*tier.Layer, error) {
	s.pack.users.Add(1)
	l, err := tier.Load(s.label, tier.Extent{File: s.pack.file, At: s.at, Size: s.size}, s.pack.release)
	switch {
	case err != nil:
	case l.Name != s.name:
		err = vfs.ErrCorrupt
	case s.size <= smallPack:
		err = l.Verify()
	default:
		s.pack.expect(l)
	}
	return l, err
}
