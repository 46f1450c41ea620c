package datafile

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/spreadsheet"
)

// The first bytes of files that are not text.
const (
	gzipMagic = "\x1f\x8b"
	zipMagic  = "PK\x03\x04"
	oleMagic  = "\xd0\xcf\x11\xe0" // an .xls file, or the wrapper of an encrypted .xlsx
)

// unreadFormats are those that ogr2ogr converts, by their first bytes.
var unreadFormats = map[string]string{
	"PAR1\x15": "Parquet", "SQLite format 3\x00": "a GeoPackage or another SQLite file", "\x00\x00\x27\x0a": "a Shapefile", "fgb\x03": "FlatGeobuf",
	"CDF\x01": "NetCDF", "CDF\x02": "NetCDF", "\x89HDF": "NetCDF or HDF", "<?xml": "XML, such as KML, GML or GPX",
}

const convertAdvice = "convert it, as with ogr2ogr -t_srs EPSG:4326 -f GeoJSONSeq"

// unpack replaces a compressed file or a workbook with its text. All of it is
// unpacked before a row is read, so a damaged file loads and deletes nothing.
func (im *File) unpack(ctx context.Context) error {
	if im.startsWith(gzipMagic) {
		if err := im.replace(ctx, gunzip); err != nil {
			return err
		}
	}
	switch {
	case im.startsWith(`{"` + savedMember + `"`): // the flags of its sync say nothing of this file
		im.options.Sheet, im.encoding = "", encoding.Nop
	case im.startsWith(zipMagic):
		im.encoding = encoding.Nop
		return im.replace(ctx, func(w io.Writer, r *io.SectionReader) (err error) {
			im.worksheet, err = spreadsheet.WriteAsCSV(ctx, w, r, im.options.Sheet)
			return err
		})
	case im.startsWith(oleMagic):
		return errors.New("this is an encrypted workbook, or an older Office file such as .xls: save it as .xlsx with no password, or as CSV")
	case im.options.Sheet != "":
		return errors.New("--sheet: this is not an .xlsx workbook")
	}
	for magic, name := range unreadFormats {
		if im.startsWith(magic) {
			return fmt.Errorf("import does not read %s: %s", name, convertAdvice)
		}
	}
	return nil
}

func (im *File) describeSheet() []Choice {
	if im.worksheet == nil {
		return nil
	}
	text := im.worksheet.Name
	if others := im.worksheet.Others; len(others) > 0 {
		text += fmt.Sprintf(" (--sheet names another: %.200s)", strings.Join(others, ", "))
	}
	return []Choice{{Part: "sheet", Source: text}}
}

func (im *File) startsWith(magic string) bool {
	var head strings.Builder
	_, _ = io.Copy(&head, io.NewSectionReader(im.text, 0, int64(len(magic)))) // the first pass reports a failure to read
	return head.String() == magic
}

// replace swaps the file for a scratch file that convert fills.
func (im *File) replace(ctx context.Context, convert func(io.Writer, *io.SectionReader) error) error {
	scratch, err := vfs.ScratchFile()
	if err != nil {
		return err
	}
	packed := im.text
	if im.text = (&content{file: scratch}); packed.file != im.original { // a sync watches that one
		defer packed.file.Close()
	}
	// Closing the file ends a conversion that was interrupted.
	defer context.AfterFunc(ctx, func() { _ = packed.file.Close() })()
	out := bufio.NewWriterSize(scratch, 1<<18)
	if err = convert(out, packed.reader()); ctx.Err() != nil {
		return ctx.Err()
	} else if err = cmp.Or(packed.err(), err, out.Flush()); err != nil {
		return err
	}
	im.text, err = contentOf(ctx, scratch, scratch.Size())
	return err
}

func gunzip(w io.Writer, r *io.SectionReader) error {
	text, err := gzip.NewReader(bufio.NewReaderSize(r, 1<<16))
	if err == nil {
		_, err = text.WriteTo(w)
	}
	if _, ofDisk := errors.AsType[*fs.PathError](err); err != nil && !ofDisk && !errors.Is(err, vfs.ErrScratch) {
		return fmt.Errorf("the gzip file is damaged or cut short: %w", err)
	}
	return err
}
