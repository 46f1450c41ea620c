package s3

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/minio/minio-go/v7"
)

// download reads one version of an object, over as many requests as that takes.
type download struct {
	bucket *Bucket
	ctx    context.Context
	name   string

	body io.ReadCloser // nil between requests
	etag string
	// passed counts the bytes that were read, and repeated those of them that body has yet to give again.
	passed, repeated int64
}

func (d *download) Read(p []byte) (n int, err error) {
	const attempts = 4
	for range attempts {
		if d.body == nil {
			if err := d.request(); err != nil { // which the client has already repeated
				return 0, err
			}
		}
		if _, err = io.CopyN(io.Discard, d.body, d.repeated); err == nil {
			n, err = d.body.Read(p)
		}
		d.passed, d.repeated = d.passed+int64(n), 0
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if d.hangUp(); n > 0 {
			return n, nil
		}
	}
	return 0, err
}

func (d *download) request() error {
	var options minio.GetObjectOptions
	if d.passed > 0 {
		_ = options.SetRange(d.passed, 0) // which is valid
	}
	body, info, header, err := minio.Core{Client: d.bucket.client}.GetObject(d.ctx, d.bucket.name, d.bucket.key(d.name), options)
	if err != nil {
		return err
	}
	if d.body = body; d.passed > 0 && info.ETag != d.etag {
		return errors.New("it was replaced while it was read")
	}
	if d.etag = info.ETag; header.Get("Content-Range") == "" { // a server may ignore the range
		d.repeated = d.passed
	}
	return nil
}

func (d *download) hangUp() {
	if d.body != nil {
		_ = d.body.Close() // nothing more is wanted of it
		d.body = nil
	}
}
