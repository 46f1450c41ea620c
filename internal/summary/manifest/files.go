package manifest

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// files is a publisher's folder. Only Maintain uses it, once the publisher is open.
//
// A tier's file has each of its stored layers in turn. The checkpoint has their sizes.
type files struct {
	vfs.FS
	last uint64 // the highest number in use
	// copying names the files of a copy that is under way; see share.go.
	copying []string
}

func tierName(number uint64) string { return fmt.Sprintf("%08d.tier", number) }
func runName(number uint64) string  { return fmt.Sprintf("%08d.run", number) }

func (fs *files) next() uint64 {
	fs.last++
	return fs.last
}

// sweep removes all but the checkpoint, a copy that is under way, and the files of some tiers.
func (fs *files) sweep(filed stack) error {
	names, err := fs.List(".")
	for _, name := range names {
		uses := func(t *ownTier) bool { return name == tierName(t.file) || t.hasRun && name == runName(t.file) }
		if name != checkpointName && !slices.Contains(fs.copying, name) && !slices.ContainsFunc(filed, uses) {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return err
}

// writeTier builds a tier into its file, holding one layer at a time on each core, and maps it.
func (fs *files) writeTier(t *ownTier, run entry.Run, below *tier.Tier, o tier.Options) error {
	b, err := tier.NewBuilder(run, below, o)
	if err != nil {
		return err
	}
	builders := []*tier.Builder{b}
	for range widthFor(weightOf(run)) - 1 {
		builders = append(builders, b.Twin())
	}
	return fs.storeTier(t, &b.Plan, below, len(builders), func(worker, slice int) (*tier.Layer, error) { return builders[worker].Layer(slice) })
}

// storeTier writes the layers that so many workers make, and maps them.
func (fs *files) storeTier(t *ownTier, plan *tier.Plan, below *tier.Tier, width int, layer func(worker, slice int) (*tier.Layer, error)) error {
	var sizes [entry.Slices]int
	err := vfs.Publish(fs, tierName(t.file), func(file vfs.File) error {
		out := bufio.NewWriterSize(file, 64<<10)
		err := bySlice(width, layer, func(slice int, l *tier.Layer) error {
			sizes[slice] = l.Size()
			return l.Store(out)
		})
		return cmp.Or(err, out.Flush())
	})
	if err != nil {
		return err
	}
	if plan.NoIDs {
		t.gaps = summary.AnyID
	}
	return fs.mapTier(t, plan.Shape, sizes, below)
}

// mapTier sets t.Tier from its file. It checks a small file at once. Damage to a large one is found as it is used.
func (fs *files) mapTier(t *ownTier, shape tier.Shape, sizes [entry.Slices]int, below *tier.Tier) error {
	const checkedBytes = 16 << 20
	mapping, err := fs.Map(tierName(t.file))
	if err != nil {
		return err
	}
	var users atomic.Int32
	users.Store(entry.Slices)
	release := func() {
		if users.Add(-1) == 0 {
			_ = mapping.Close() // nobody is left to tell
		}
	}
	var layers [entry.Slices]*tier.Layer
	in := tier.Extent{File: pagecache.Shared().Open(mapping, uint64(len(mapping.Bytes())), nil)}
	for slice, size := range sizes {
		in.At += in.Size
		in.Size = min(size, len(mapping.Bytes())-in.At)
		l, failed := tier.Load(tier.Label{Shape: shape, Slice: uint8(slice)}, in, release)
		if failed == nil && len(mapping.Bytes()) <= checkedBytes {
			failed = l.Verify()
		}
		if layers[slice] = l; failed != nil {
			err = failed
		}
	}
	if err == nil {
		t.Tier = tier.Crown(layers[:], below)
		t.Crest()
	}
	return err
}
