// Package datafile turns CSV, xlsx, GeoJSON, NDJSON and STAC files into records. It talks to no node.
//
// Open chooses the format and the columns from the start of a file. Run then
// streams it: a format cuts the text into rows, converters make features of
// them in parallel, and one goroutine assigns their ids in the file's order.
package datafile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/dates"
	"tidewater/internal/files/remote"
	"tidewater/internal/files/spreadsheet"
)

// File is an open file, and the decisions about how to read it.
type File struct {
	Outline
	// LoadsInto is the source that the rows are being loaded into, if any.
	LoadsInto string
	// Vouched is set if whoever loads them says that a web server's answer is whole, which settles signs that some whole ones have too.
	Vouched bool
	// Choices are those decisions, for the user to check.
	Choices []Choice
	// Fetched is set by whoever has had the file from a web server.
	Fetched remote.Fetched
	// Links are those in a folder behind which there may be photographs that were not read.
	Links []string
	// Owners has, for a saved copy, by id, the sources of those of its records that the sync took from another, or from none.
	Owners map[string]Owner

	options  Options
	text     *content
	encoding encoding.Encoding
	format   format
	layout   layout
	// original is the file at the path, or nil. The text is in another if it was unpacked.
	original *os.File
	// look tells the present state of the file or folder at the path, and opened is its first. It is nil for a copy of anything else.
	look   func() (state, error)
	opened state
	// isRefused is set if the layout could not be chosen.
	isRefused bool
	// namesColumns is set if any flag does.
	namesColumns bool
	// worksheet is set if the text is a sheet of a workbook.
	worksheet *spreadsheet.Worksheet
	// footprints are those of readFootprints.
	footprints map[string]string
	// superseded has the lines of a saved copy that are no rows.
	superseded map[int]bool
	// faults says, by line, why a photograph could not be read.
	faults map[int]error
	// survey reads the whole file once, the first time that a value has two readings.
	survey func() *evidence
	// turns says, by line, which moment a local time means that clocks showed twice.
	turns func() map[int]dates.Turn
}

// Open prepares the import of a file. It fails if an option does not suit the
// file, or if most of its first rows raise a question.
func Open(ctx context.Context, path string, o Options) (*File, error) {
	im, err := newImport(o)
	if err != nil {
		return nil, err
	}
	file, size, err := im.openSeekable(path)
	if err != nil {
		return nil, err
	}
	if err := im.take(ctx, file, size); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return im, nil
}

// OpenCopy is Open for a scratch file that nothing will write again.
func OpenCopy(ctx context.Context, file *vfs.Scratch, o Options) (*File, error) {
	im, err := newImport(o)
	if err != nil {
		return nil, err
	}
	if err := im.take(ctx, file, file.Size()); err != nil {
		return nil, err
	}
	return im, nil
}

// take fixes the bytes of the import, and decides how they are read. It closes the file if that fails.
func (im *File) take(ctx context.Context, file stored, size int64) (err error) {
	if im.text, err = contentOf(ctx, file, size); err == nil && im.original != nil && im.Changed() != nil { // the sums may be of two versions
		_, err = io.Copy(io.Discard, im.text.reader())
	}
	if err == nil {
		err = im.prepare(ctx)
	}
	if im.isRefused = err != nil; im.isRefused && im.format != nil && im.options.Refused != nil && cmp.Or(im.text.err(), ctx.Err()) == nil {
		err = errors.Join(err, im.options.Refused(im))
	}
	if err = cmp.Or(im.text.err(), err); err != nil {
		return errors.Join(err, im.Close())
	}
	return nil
}

func newImport(o Options) (*File, error) {
	o.Text = slices.Clone(o.Text)
	im := &File{options: o, encoding: encoding.Nop}
	im.namesColumns = slices.ContainsFunc(o.columns(), func(c namedColumn) bool { return *c.name != "" })
	if err := o.Check(); err != nil {
		return nil, err
	}
	if o.Encoding != "" {
		im.encoding, _ = htmlindex.Get(o.Encoding) // which Check has found
	}
	if o.Places != "" {
		var err error
		if im.footprints, err = readFootprints(o.Places, o.AssumeWGS84); err != nil {
			return nil, fmt.Errorf("--places: %w", err)
		}
	}
	return im, nil
}

// Size is that of the file once unpacked, in bytes.
func (im *File) Size() int64 { return im.text.size }

// Scanning returns what to tell of the bytes read so far, in one pass that only looks through the file.
func (im *File) Scanning() func(bytes int64) {
	if im.options.Scanning == nil {
		return func(int64) {}
	}
	return im.options.Scanning(im.text.size)
}

// Close releases the file.
func (im *File) Close() error {
	if im.original != nil && im.original != im.text.file {
		im.original.Close()
	}
	return im.text.file.Close()
}

// openSeekable copies a pipe to disk, since the file is read more than once.
func (im *File) openSeekable(path string) (_ stored, size int64, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		im.original, im.opened, im.look = f, stateOf(info), im.lookAtFile
		return f, info.Size(), nil
	}
	defer f.Close()
	scratch, err := vfs.ScratchFile()
	if err != nil {
		return nil, 0, err
	}
	if _, err = io.Copy(scratch, struct{ io.Reader }{f}); err != nil { // the struct makes a failure to read name the file
		return nil, 0, errors.Join(err, scratch.Close())
	}
	return scratch, scratch.Size(), nil
}
