package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/node/port"
)

const (
	// maxUploadSize is the most that one write may carry, and defaultUploadSize what a node takes unless it is given more memory, or a hard limit.
	maxUploadSize, defaultUploadSize = 256 << 20, 64 << 20
	uploadTime                       = 15 * time.Minute
	// heldUpload is the most of an upload that waits in memory for the rest. It covers any one record, and the batch of a bulk load.
	heldUpload = 16 << 20
	// uploadStep is the most of that which is in one piece.
	uploadStep = 256 << 10
	// Writes of up to smallUpload have a line of their own, so that none waits behind a load.
	smallUpload, smallUploadBudget = 1 << 20, 32 << 20
	// Of the writes that admission holds, short ones are read at once, and wait in their turn. A later write of one
	// of their records then waits for them. It would overtake any other, which must then be refused.
	mostHeldInTurn, heldInTurnSize = 64, 32 << 10
)

// line is writes that wait, in order, for memory in which to be parsed and indexed.
type line struct {
	*semaphore.Weighted
	size int64
}

func newLine(size int64) line { return line{semaphore.NewWeighted(size), size} }

// uploads is the memory of writes.
type uploads struct {
	small, large line
	heldInTurn   line
	most         int64 // bytes of one write
}

// newUploads gives large writes what the target has beyond the default. One write may take all of their line.
func newUploads(m memory.Limits) uploads {
	large := underLimit(expansion*defaultUploadSize+max(m.Target-memory.DefaultTarget, 0), m, largeShare)
	return uploads{heldInTurn: newLine(mostHeldInTurn), small: newLine(underLimit(smallUploadBudget, m, smallShare)), large: newLine(large), most: min(large/expansion>>20<<20, maxUploadSize)}
}

// upload is the body of a write: in memory, or in a nameless file if it is large or has to wait.
// So an upload that stalls holds up nobody, and one that is slow is charged only once it is whole.
type upload struct {
	account *memory.Account
	dir     string
	size    int64
	held    net.Buffers
	file    *vfs.Scratch
	failed  error // the disk's
}

func (u *upload) Write(p []byte) (int, error) {
	if u.size += int64(len(p)); u.file == nil && u.size <= heldUpload && u.hold(p) {
		return len(p), nil
	}
	if u.spill(); u.failed == nil {
		_, u.failed = u.file.Write(p)
	}
	return len(p), u.failed
}

// hold keeps all of p in memory, or reports that there is none. Its pieces grow with the upload, and are never copied.
func (u *upload) hold(p []byte) bool {
	last, fits := len(u.held)-1, 0
	if last >= 0 {
		fits = min(cap(u.held[last])-len(u.held[last]), len(p))
	}
	if rest := p[fits:]; len(rest) > 0 {
		size := max(len(rest), int(min(u.size, uploadStep)))
		if !u.account.Take(size) {
			return false
		}
		u.held = append(u.held, append(make([]byte, 0, size), rest...))
	}
	if fits > 0 {
		u.held[last] = append(u.held[last], p[:fits]...)
	}
	return true
}

// spill moves what is held to the file.
func (u *upload) spill() {
	if u.file != nil || u.failed != nil {
		return
	}
	if u.file, u.failed = vfs.ScratchFileIn(u.dir); u.failed == nil {
		_, u.failed = u.held.WriteTo(u.file)
		u.held = nil
		u.account.Release()
	}
}

func (u *upload) reader() io.Reader {
	if u.file != nil {
		return bufio.NewReaderSize(u.file.Reader(), 64<<10)
	}
	return &u.held
}

func (u *upload) close() {
	u.held = nil
	if u.account.Release(); u.file != nil {
		_ = u.file.Close() // it has no name, and is not read again
	}
}

// admitUpload gives a slow line time to deliver, and runs next when the body is whole and there is memory for it.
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
	most := s.uploads.most
	if r.PathValue("id") != "" {
		most = record.MaxWritten
	}
	if r.ContentLength > most {
		return s.writeTooLarge(most)
	}
	r, leavePlace := s.withPlace(r)
	defer leavePlace()
	held, err := s.node.AdmitWrite(r.ContentLength, port.ReceiptOf(r).Ready)
	switch {
	case held == nil:
	case 0 <= r.ContentLength && r.ContentLength <= heldInTurnSize && s.uploads.heldInTurn.TryAcquire(1):
		defer func() { go s.endHold(held) }()
		placeIn(r.Context()).Hold(held)
	default:
		err = held()
	}
	if err != nil {
		return notAcknowledged(err)
	}
	stored := s.storedBytesRead(r)
	if r.ContentLength >= 0 && r.ContentLength+stored <= memory.Allowance {
		return next(w, r)
	}
	return s.inLine(w, r, most, stored, next)
}

// endHold waits out what is left of a hold, if the write was forwarded or failed before its turn. It must not run in
// the handler: the reply may have left, and the connection's next request is not read until the handler returns.
func (s *server) endHold(held func() error) {
	_ = held() // the write has had its reply
	s.uploads.heldInTurn.Release(1)
}

// writeTooLarge also says what would help, if it is the node's memory that sets the limit.
func (s *server) writeTooLarge(most int64) error {
	if most != s.uploads.most || most == maxUploadSize {
		return tooLarge(most)
	}
	raise := "serve --memory-mib"
	if hard := s.cfg.Memory.Hard; hard > 0 && s.uploads.large.size >= hard/largeShare {
		raise = "the limit of its cgroup or GOMEMLIMIT"
	}
	return problemf(http.StatusRequestEntityTooLarge, "%v, which is all that this node has memory for; split it, or raise %s", tooLarge(most), raise)
}

// storedBytesRead returns how many bytes of stored records a request will work on. They count as if it had sent them.
func (s *server) storedBytesRead(r *http.Request) int64 {
	if r.Method != http.MethodPatch {
		return 0
	}
	snap, err := s.node.Snapshot()
	if err != nil {
		return 0 // the patch will meet the error too
	}
	defer snap.Release()
	s.parsers <- struct{}{}
	defer func() { <-s.parsers }()
	old, _, _ := snap.Get(r.PathValue("id"))
	return 2 * int64(len(old)) // the old record is kept beside the new
}

// inLine receives the whole of a write, and runs next on it once its line has memory for it, which it keeps until its reply begins. The request is a copy that may be changed.
func (s *server) inLine(w http.ResponseWriter, r *http.Request, most, stored int64, next handler) error {
	u := &upload{account: s.transit.Open(), dir: s.cfg.Dir}
	defer u.close()
	control := http.NewResponseController(w)
	var readErr error
	cutOff := awaitClient(u.account, control.SetReadDeadline, func() error {
		_, readErr = io.Copy(u, http.MaxBytesReader(w, r.Body, most))
		return nil
	})
	switch {
	case u.failed != nil:
		return notAcknowledged(fmt.Errorf("keeping the upload on disk: %w", u.failed))
	case cutOff != nil:
		return notAcknowledged(cutOff)
	case errors.As(readErr, new(*http.MaxBytesError)):
		return s.writeTooLarge(most)
	case readErr != nil:
		return unreadable(readErr)
	}
	l := s.uploads.large
	if u.size+stored <= smallUpload {
		l = s.uploads.small
	}
	cost := min(expansion*(u.size+stored), l.size)
	if !l.TryAcquire(cost) {
		if u.spill(); u.failed != nil {
			return notAcknowledged(fmt.Errorf("keeping the upload on disk: %w", u.failed))
		}
		if err := s.awaitLine(r, l, cost); err != nil {
			return err
		}
	}
	done := port.Working(r)
	leave := sync.OnceFunc(func() {
		done()
		u.close()
		l.Release(cost)
	})
	defer leave()
	u.account.Release()
	r.Body, r.ContentLength = io.NopCloser(u.reader()), u.size
	return next(beforeReply{w, leave}, r)
}

// beforeReply calls a function when a reply begins, since from then on the client sets the pace.
type beforeReply struct {
	http.ResponseWriter
	call func()
}

func (w beforeReply) WriteHeader(status int) {
	w.call()
	w.ResponseWriter.WriteHeader(status)
}

func (w beforeReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }
