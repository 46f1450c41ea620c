package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// maxUploadSize is the most that one write may carry. The budget has room
	// for two such, since that is what a large upload of unknown length counts as.
	maxUploadSize = 256 << 20
	uploadBudget  = 2*maxUploadSize + 64<<20
	// Up to smallUpload a write takes none of the budget, so it never queues behind slow uploads.
	smallUpload = 1 << 20
	uploadTime  = 15 * time.Minute
)

// admitUpload waits for room in memory, and gives a slow line time to deliver.
func (s *server) admitUpload(w http.ResponseWriter, r *http.Request) (release func(), err error) {
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return nil, problemf(http.StatusUnsupportedMediaType, "send the body without a Content-Encoding")
	}
	control, deadline := http.NewResponseController(w), time.Now().Add(uploadTime)
	if err := errors.Join(control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline.Add(time.Minute))); err != nil {
		return nil, err
	}
	size, err := sizeOf(r)
	switch {
	case err != nil:
		return nil, unreadable(err)
	case size > maxUploadSize:
		return nil, tooLarge(maxUploadSize)
	case size <= smallUpload:
		return func() {}, nil
	}
	if err := s.uploads.Acquire(r.Context(), size); err != nil {
		return nil, notAcknowledged(err)
	}
	return func() { s.uploads.Release(size) }, nil
}

// sizeOf returns what a request counts as. Of one with no stated length it reads ahead.
func sizeOf(r *http.Request) (int64, error) {
	if r.ContentLength >= 0 {
		return r.ContentLength, nil
	}
	head := new(bytes.Buffer)
	size, err := head.ReadFrom(io.LimitReader(r.Body, smallUpload+1))
	r.Body = io.NopCloser(io.MultiReader(head, r.Body)) // the server closes the one that it made
	if size > smallUpload {
		size = maxUploadSize
	}
	return size, err
}
