package store

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/index"
	"tidewater/internal/vfs"
	"tidewater/internal/wire"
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
	if !vfs.Touch(func() { err = decodeDeleted(masks, name, mapping.Bytes()) }) {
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
	doc := uint64(0)
	for range r.Count(1) {
		if doc += r.Uvarint(); doc/64 >= uint64(len(masks)) {
			return fmt.Errorf("%s names a record that its segment lacks: %w", name, vfs.ErrCorrupt)
		}
		masks[doc/64] |= 1 << (doc % 64)
	}
	return malformed(name, &r)
}
