package datafile

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/photo"
)

// OpenPhotos is Open for photographs, each of which is a row. It reads them all first, and tells progress how many are done.
func OpenPhotos(ctx context.Context, folder *photo.Folder, o Options, progress func(int)) (*File, error) {
	im, err := newImport(o)
	if err != nil {
		return nil, err
	}
	if im.namesColumns || o.Sheet != "" || o.Encoding != "" {
		return nil, errors.New("photographs have no columns, sheets or encoding for a flag to name")
	}
	file, err := vfs.ScratchFile()
	if err != nil {
		return nil, err
	}
	im.Links, im.opened = folder.Links, state{folder.Version, folder.Written}
	im.look = func() (state, error) {
		now, err := photo.List(folder.Path)
		return state{now.Version, now.Written}, err
	}
	lines := bufio.NewWriter(file)
	im.faults, err = folder.Write(ctx, lines, photo.Options{Zoned: o.Zone != "", Undated: o.Undated != "", Progress: progress})
	if err = errors.Join(err, lines.Flush()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if err := im.take(ctx, file, file.Size()); err != nil {
		return nil, err
	}
	zone := "UTC (--timezone names another zone)"
	if o.Zone != "" {
		zone = o.Zone
	}
	im.Choices = []Choice{
		{"format", fmt.Sprintf("photographs: %d; other files, which are left out: %d", len(folder.Names)-len(folder.Links), folder.Others)},
		{"id", "each one's path in the folder"},
		{"time", "when each was taken; where it shows no zone, in " + zone},
	}
	return im, nil
}
