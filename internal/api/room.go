package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxUploadSize is the most that one write may carry. The budget has room
	// for two such, since that is what a large upload of unknown length counts as.
	maxUploadSize = 256 << 20
	uploadBudget  = 2*maxUploadSize + 64<<20
	smallUpload   = 1 << 20
	uploadTime    = 15 * time.Minute

	// maxSearchSize has room for two geometries of the most vertices.
	maxSearchSize = 16 << 20
	searchBudget  = 2*maxSearchSize + 8<<20
	smallSearch   = 16 << 10
	// searchPatience is how long a search waits for room. Its refusal is on time for any deadline.
	searchPatience = 50 * time.Millisecond
)

var errNoRoom = errors.New("this node is busy with other large requests")

// room bounds the bytes of one kind of request that are in memory at once.
type room struct {
	budget *semaphore.Weighted
	// Up to small a request takes none of the budget, so it never queues behind slow uploads.
	small, most int64
	patience    time.Duration
}

func uploadRoom() room {
	return room{semaphore.NewWeighted(uploadBudget), smallUpload, maxUploadSize, uploadTime}
}

func searchRoom() room {
	return room{semaphore.NewWeighted(searchBudget), smallSearch, maxSearchSize, searchPatience}
}

// enter waits until r fits, or fails with errNoRoom. The caller leaves once it has replied.
func (m room) enter(r *http.Request) (leave func(), err error) {
	size, err := m.sizeOf(r)
	switch {
	case err != nil:
		return nil, unreadable(err)
	case size > m.most:
		return nil, tooLarge(m.most)
	}
	if size += int64(len(r.URL.RawQuery)); size <= m.small {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), m.patience)
	defer cancel()
	if m.budget.Acquire(ctx, size) != nil {
		return nil, errNoRoom
	}
	return func() { m.budget.Release(size) }, nil
}

// sizeOf returns what a body counts as. Of one with no stated length it reads
// ahead as much as any connection may hold for its headers.
func (m room) sizeOf(r *http.Request) (int64, error) {
	if r.ContentLength >= 0 {
		return r.ContentLength, nil
	}
	head := new(bytes.Buffer)
	size, err := head.ReadFrom(io.LimitReader(r.Body, maxHeaderSize+1))
	r.Body = io.NopCloser(io.MultiReader(head, r.Body)) // the server closes the one that it made
	if size > maxHeaderSize {
		size = m.most
	}
	return size, err
}

// admitUpload gives a slow line time to deliver, and runs next when it is the write's turn and there is room.
func (s *server) admitUpload(w http.ResponseWriter, r *http.Request, next handler) error {
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return problemf(http.StatusUnsupportedMediaType, "send the body without a Content-Encoding")
	}
	control, deadline := http.NewResponseController(w), time.Now().Add(uploadTime)
	if err := errors.Join(control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline.Add(time.Minute))); err != nil {
		return err
	}
	if r.PathValue("id") == "" && precondition(r) != nil {
		return badRequest("If-Match and If-None-Match apply only to the URL of one record")
	}
	r, leavePlace := s.withPlace(r)
	defer leavePlace()
	done, err := s.node.GiveWay(r.Context(), r.ContentLength)
	if err != nil {
		return notAcknowledged(err)
	}
	defer done()
	leave, err := s.uploads.enter(r)
	if errors.Is(err, errNoRoom) {
		return notAcknowledged(err)
	}
	if err != nil {
		return err
	}
	defer leave()
	return next(w, r)
}
