package datafile

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
)

// ErrUnlike says that some rows could change how their whole table is read.
var ErrUnlike = errors.New("the changed rows are not like the rest of the source")

// Reading is how a whole table was read. A few rows could not show that, since columns are judged by their values.
type Reading struct {
	whole *File
	// filled has the columns in which any row had a value.
	filled map[string]bool
}

// Reading returns how the file is read. That outlasts Close.
func (im *File) Reading(ctx context.Context) (*Reading, error) {
	im.survey()
	filled, err := im.filledColumns(ctx)
	return &Reading{im, filled}, err
}

// Open is OpenCopy for some rows of the same table, in the same format. The caller closes the file.
func (r *Reading) Open(ctx context.Context, file *vfs.Scratch) (_ *File, err error) {
	part := *r.whole
	if part.text, err = contentOf(ctx, file, file.Size()); err != nil {
		return nil, err
	}
	if part.Size() == 0 {
		return nil, ErrEmpty
	}
	filled, err := part.filledColumns(ctx)
	for name := range filled {
		if !r.filled[name] {
			return nil, ErrUnlike
		}
	}
	codes, errCodes := part.laterCodes(ctx)
	if err = cmp.Or(err, errCodes); len(codes) > 0 {
		return nil, ErrUnlike
	}
	part.MayHaveCollections = filled["collection"]
	part.gather(ctx, r.whole.survey())
	return &part, err
}

func (im *File) filledColumns(ctx context.Context) (map[string]bool, error) {
	filled, p := map[string]bool{}, im.newPass()
	for _, it := range p.items(ctx, im.format) {
		for _, f := range slices.Concat(it.columns, it.members) {
			if f.text != "" && !filled[f.name] {
				filled[f.name] = true
			}
		}
	}
	return filled, p.err
}
