package command

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/schollz/progressbar/v3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/photo"
	"tidewater/internal/files/remote"
)

// open opens a file, reads photographs, or fetches all that is at a web address.
func (o *importOptions) open(ctx context.Context, name string, errOut io.Writer) (*datafile.File, error) {
	if photo.IsAt(name) {
		return o.openPhotos(ctx, name, errOut)
	}
	if !remote.IsURL(name) {
		return datafile.Open(ctx, name, o.Options)
	}
	o.load.Again = func(ctx context.Context) (*datafile.File, error) { return o.download(ctx, name) }
	return o.download(ctx, name)
}

func (o *importOptions) openPhotos(ctx context.Context, path string, errOut io.Writer) (*datafile.File, error) {
	folder, err := photo.List(path)
	if err != nil {
		return nil, err
	}
	bar := newBar(errOut, int64(len(folder.Names)), progressbar.OptionShowCount())
	defer bar.Clear() //nolint:errcheck // the bar is only a comfort
	return datafile.OpenPhotos(ctx, folder, o.Options, func(done int) { _ = bar.Set(done) })
}

func (o *importOptions) download(ctx context.Context, name string) (*datafile.File, error) {
	file, err := vfs.ScratchFile()
	if err != nil {
		return nil, err
	}
	var im *datafile.File
	fetched, err := remote.Web(ctx, file, name)
	if err = cmp.Or(err, fetched.CheckSystem(o.AssumeWGS84)); err == nil {
		im, err = datafile.OpenCopy(ctx, file, o.Options)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", remote.Shown(name), err)
	}
	im.Fetched = fetched
	return im, nil
}
