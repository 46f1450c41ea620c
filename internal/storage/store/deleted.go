package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
)

// A ".del" file lists the deleted docs of one segment, as appendDocs does, in the envelope of vfs.Save.
const deletedFormat = 1

func saveDeleted(dir vfs.FS, file uint64, deleted index.Bitmap) error {
	docs := slices.AppendSeq(make([]uint32, 0, deleted.Len()), deleted.All())
	return vfs.Save(dir, fileName(file, deletedSuffix), deletedFormat, appendDocs(nil, docs))
}

// loadDeleted allocates nothing but the result, since the largest store has hundreds of megabytes of these.
func loadDeleted(dir vfs.FS, file uint64, docs int) (deleted index.Bitmap, err error) {
	name := fileName(file, deletedSuffix)
	mapping, err := dir.Map(name)
	if err != nil {
		return deleted, mustExist(err)
	}
	masks := make([]uint64, (docs+63)/64)
	if vfs.PageIn(mapping.Bytes()); !vfs.Touch(func() { err = decodeDeleted(masks, name, mapping.Bytes()) }) {
		err = fmt.Errorf("%s cannot be read: %w", name, vfs.ErrCorrupt)
	}
	return index.BitmapOf(masks), errors.Join(err, mapping.Close())
}

func decodeDeleted(masks []uint64, name string, file []byte) error {
	body, err := vfs.Unwrap(name, file, deletedFormat)
	if err != nil {
		return err
	}
	r := wire.NewReader(body)
	count := r.Count(1)
	steps, doc := r.Take(r.Len()), uint64(0)
	for ; count > 0 && len(steps) > 0; count-- {
		step, n := uint64(steps[0]), 1
		if step >= 0x80 { // rare in the long lists, for which this loop is written out
			step, n = binary.Uvarint(steps)
		}
		if doc += step; n <= 0 || doc/64 >= uint64(len(masks)) {
			break
		}
		masks[doc/64] |= 1 << (doc % 64)
		steps = steps[n:]
	}
	if count > 0 || len(steps) > 0 {
		r.Fail()
	}
	return malformed(name, &r)
}
