// Package importer turns CSV, xlsx, GeoJSON, NDJSON and STAC files into records.
//
// Open chooses the format and the columns from the start of a file. Run then
// streams it: a format cuts the text into rows, converters make features of
// them in parallel, and one goroutine settles their ids in the file's order.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/storage/vfs"
)

// Import is an open file, and the decisions about how to read it.
type Import struct {
	// Choices are those decisions, for the user to check.
	Choices []Choice

	options  Options
	file     *os.File
	size     int64
	encoding encoding.Encoding
	format   format
	layout   layout
	// worksheet is set if the text is a sheet of a workbook.
	worksheet *spreadsheet.Worksheet
	// survey reads the whole file once, the first time that a value has two readings.
	survey func() *evidence
}

// Open prepares the import of a file. It fails if an option does not suit the
// file, or if most of its first rows raise a question.
func Open(ctx context.Context, path string, o Options) (_ *Import, err error) {
	o.Text = slices.Clone(o.Text)
	im := &Import{options: o, encoding: encoding.Nop}
	if o.Encoding != "" {
		if im.encoding, err = htmlindex.Get(o.Encoding); err != nil {
			return nil, fmt.Errorf("--encoding: %q is not an encoding such as windows-1252, shift_jis or utf-16le", o.Encoding)
		}
	}
	if im.file, im.size, err = openSeekable(path); err != nil {
		return nil, err
	}
	if err := im.prepare(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), im.Close())
	}
	return im, nil
}

// Size is that of the file once unpacked, in bytes.
func (im *Import) Size() int64 { return im.size }

// Close releases the file.
func (im *Import) Close() error { return im.file.Close() }

// openSeekable copies a pipe to disk, since the file is read more than once.
func openSeekable(path string) (*os.File, int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		return f, info.Size(), nil
	}
	defer f.Close()
	copied, err := vfs.ScratchFile()
	if err != nil {
		return nil, 0, err
	}
	size, err := io.Copy(copied, struct{ io.Reader }{f}) // so that a failure to read names the file
	if err != nil {
		return nil, 0, errors.Join(err, copied.Close())
	}
	return copied, size, nil
}
