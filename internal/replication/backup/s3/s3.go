// Package s3 keeps backups in an S3 bucket. It uses only the endpoint and the keys that it is given.
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Scheme begins the address of a bucket.
const Scheme = "s3://"

// Access says how to reach a server.
type Access struct {
	Endpoint  string `toml:"endpoint"`
	Region    string `toml:"region"`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

// Bucket is a backup.Remote.
type Bucket struct {
	client, once *minio.Client // the latter repeats no request
	name, prefix string
}

// Open returns the place at an address such as s3://BUCKET/PREFIX. It sends nothing yet.
func Open(address string, a Access) (*Bucket, error) { return open(address, a, time.Minute) }

// open is Open for requests that fail once no byte has passed for some time.
func open(address string, a Access, patience time.Duration) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(address, Scheme), "/")
	u, err := url.Parse(a.Endpoint)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil || strings.Trim(u.Path, "/") != "" {
		return nil, errors.New("endpoint must be an address such as https://s3.eu-west-1.amazonaws.com")
	}
	if a.AccessKey == "" || a.SecretKey == "" {
		return nil, errors.New("access_key and secret_key must both be set")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return impatient{conn, patience}, nil
	}
	options := minio.Options{
		Transport: givingUp{transport, patience},
		Creds:     credentials.NewStaticV4(a.AccessKey, a.SecretKey, ""), Secure: u.Scheme == "https", Region: cmp.Or(a.Region, "us-east-1"),
	}
	client, err := minio.New(u.Host, new(options))
	options.MaxRetries = 1
	once, onceErr := minio.New(u.Host, &options)
	if err = cmp.Or(err, onceErr); err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false)
	once.SetS3EnableDualstack(false)
	return &Bucket{client, once, name, strings.Trim(prefix, "/")}, nil
}

func (b *Bucket) key(name string) string { return path.Join(b.prefix, name) }

// partBytes is how much of a file is in memory, and is sent again if its request fails.
const partBytes = 16 << 20

// Put implements backup.Place.
func (b *Bucket) Put(ctx context.Context, name string, size int64, fill func(io.Writer) error) error {
	ctx, end := begin(ctx)
	defer end()
	r, w := io.Pipe()
	filled := make(chan error, 1)
	go func() {
		// The server completes the object with its last byte, so that waits until fill has vouched for them all.
		held := &holdingBack{w: w, left: size - 1}
		err := fill(held)
		if err == nil {
			_, err = w.Write(held.rest)
		}
		filled <- err
		w.CloseWithError(err)
	}()
	_, err := b.client.PutObject(ctx, b.name, b.key(name), r, size, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true})
	r.CloseWithError(err)
	return b.failure(ctx, name, cmp.Or(<-filled, err))
}

// holdingBack passes on so many bytes, and keeps the rest.
type holdingBack struct {
	w    io.Writer
	left int64
	rest []byte
}

func (h *holdingBack) Write(data []byte) (int, error) {
	passed := min(int64(len(data)), max(h.left, 0))
	h.left, h.rest = h.left-passed, append(h.rest, data[passed:]...)
	_, err := h.w.Write(data[:passed])
	return len(data), err
}

// Get implements backup.Place. A download that is cut off goes on where it was, unless that keeps bringing nothing.
func (b *Bucket) Get(ctx context.Context, name string, w io.Writer) error {
	ctx, end := begin(ctx)
	defer end()
	d := &download{bucket: b, ctx: ctx, name: name}
	defer d.hangUp()
	_, err := io.Copy(w, d)
	return b.failure(ctx, name, err)
}

// List implements backup.Place.
func (b *Bucket) List(ctx context.Context, dir string) (map[string]int64, error) {
	ctx, end := begin(ctx)
	defer end()
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(dir) + "/"}) {
		if object.Err != nil {
			return nil, b.failure(ctx, dir, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") {
			sizes[path.Base(object.Key)] = object.Size
		}
	}
	return sizes, context.Cause(ctx) // a list that was cut short says nothing of it
}

// Remove implements backup.Place.
func (b *Bucket) Remove(ctx context.Context, name string) error {
	ctx, end := begin(ctx)
	defer end()
	return b.failure(ctx, name, b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{}))
}

// RemoveOnce implements backup.Remote.
func (b *Bucket) RemoveOnce(ctx context.Context, name string) error {
	ctx, end := begin(ctx)
	defer end()
	return b.failure(ctx, name, b.once.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{}))
}

func (b *Bucket) failure(ctx context.Context, name string, err error) error {
	if err == nil {
		return nil
	}
	if err = cmp.Or(context.Cause(ctx), err); minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s%s/%s: %w", Scheme, b.name, b.key(name), err)
}
