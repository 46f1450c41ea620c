package command

import (
	"cmp"
	"context"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/remote"
)

// open opens a file, or fetches all that is at a web address.
func (o *importOptions) open(ctx context.Context, name string) (*datafile.File, error) {
	if !remote.IsURL(name) {
		return datafile.Open(ctx, name, o.Options)
	}
	o.load.Again = func(ctx context.Context) (*datafile.File, error) { return o.download(ctx, name) }
	return o.download(ctx, name)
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
