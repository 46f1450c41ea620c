package shelf

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf/layout"
)

const (
	// putBytes is how much of a file one OpPut carries.
	putBytes = 1 << 20
	// PieceWithin is how long a shelf may take to read or write one piece of a file.
	PieceWithin = time.Minute
)

// Download writes a shelf's copy of a segment to w. What it has written counts only if it returns no error.
func Download(w io.Writer, host Host, from *layout.Shelf, digest layout.Digest, size int64, stop func() bool) error {
	sum := sha256.New()
	for piece, got := uint64(0), int64(0); got < size; piece++ {
		data, err := Do(host, from, &Request{Op: OpRead, Within: PieceWithin, Digest: digest, At: piece}, stop)
		if err == nil && len(data) == 0 {
			err = blame(from, io.ErrUnexpectedEOF)
		}
		if err == nil {
			_, err = io.MultiWriter(sum, w).Write(data)
		}
		if got += int64(len(data)); err != nil {
			return err
		}
	}
	if layout.Digest(sum.Sum(nil)) != digest {
		return blame(from, fmt.Errorf("its copy of %s has another digest: %w", digest, vfs.ErrCorrupt))
	}
	return nil
}

// Upload is a writer whose bytes become a segment on a shelf.
type Upload struct {
	host Host
	to   *layout.Shelf
	stop func() bool
	next Request // the OpPut that is being filled
	sum  hash.Hash
}

// NewUpload starts an upload, which the caller seals or abandons.
func (c *Client) NewUpload(to *layout.Shelf, stop func() bool) *Upload {
	return &Upload{c.host, to, stop, Request{Op: OpPut, Within: PieceWithin, Transfer: c.transfers.Add(1)}, sha256.New()}
}

func (u *Upload) Write(data []byte) (n int, err error) {
	u.sum.Write(data)
	for n < len(data) && err == nil {
		taken := min(len(data)-n, putBytes-len(u.next.Data))
		if u.next.Data, n = append(u.next.Data, data[n:n+taken]...), n+taken; len(u.next.Data) == putBytes {
			err = u.put()
		}
	}
	return n, err
}

func (u *Upload) put() error {
	_, err := Do(u.host, u.to, &u.next, u.stop)
	u.next.At, u.next.Data = u.next.At+uint64(len(u.next.Data)), u.next.Data[:0]
	return err
}

// Digest returns that of all that has been written.
func (u *Upload) Digest() layout.Digest { return layout.Digest(u.sum.Sum(nil)) }

// Seal returns once the shelf has checked the whole file against what was written, and synced it.
func (u *Upload) Seal() (Description, error) {
	if err := u.put(); err != nil {
		return Description{}, err
	}
	return Describe(u.host, u.to, &Request{Op: OpSeal, Transfer: u.next.Transfer, Digest: u.Digest()}, u.stop)
}

// Abandon has the shelf remove what it has of an upload that is not sealed. It does not wait.
func (u *Upload) Abandon() { abandon(u.host, u.to, u.next.Transfer) }

// abandon ends a transfer. If the request is lost, so is the connection, which ends it too.
func abandon(host Host, at *layout.Shelf, transfer uint64) {
	host.Call(at, Bulk, (&Request{Op: OpAbandon, Transfer: transfer}).Append(nil), func([]byte, error) {})
}

// Describe is Do for a request whose reply is the Description of its Digest.
func Describe(host Host, to *layout.Shelf, req *Request, stop func() bool) (Description, error) {
	payload, err := Do(host, to, req, stop)
	if err != nil {
		return Description{}, err
	}
	d, err := ParseDescription(payload)
	if err == nil && d.Digest != req.Digest {
		err = errors.New("it has described another segment")
	}
	return d, blame(to, err)
}

// Hold keeps some shelves from dropping some segments, until release is called.
func Hold(host Host, shelves []layout.Shelf, names []layout.Name) (release func()) {
	if len(names) == 0 {
		return func() {}
	}
	request, released := (&Request{Op: OpHold, Names: names}).Append(nil), host.NewSignal()
	host.Go(func() {
		for ended := false; !ended; ended = released.Wait(HoldTime / 4) {
			for at := range shelves {
				if shelves[at].Service != layout.Retired {
					host.Call(&shelves[at], Quick, request, func([]byte, error) {}) // a file that is gone fails its reader
				}
			}
		}
	})
	return released.Notify
}
