package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/shelf"
)

const (
	jsonType    = "application/json"
	geoJSONType = "application/geo+json"
	openAPIType = "application/vnd.oai.openapi+json;version=3.0"
)

// problem is an error that is the client's to read.
type problem struct {
	status      int
	Code        string           `json:"code"`
	Description string           `json:"description"`
	MaxBytes    int              `json:"max_bytes,omitzero"` // of a write that would be taken now
	Coverage    *coverage.Report `json:"coverage,omitzero"`
}

func (p *problem) Error() string { return p.Description }

func problemf(status int, format string, args ...any) error {
	return &problem{status: status, Code: strings.ReplaceAll(http.StatusText(status), " ", ""), Description: fmt.Sprintf(format, args...)}
}

func badRequest(format string, args ...any) error {
	return problemf(http.StatusBadRequest, format, args...)
}

func (s *server) fail(w http.ResponseWriter, r *http.Request, err error) {
	if errors.Is(err, http.ErrAbortHandler) {
		panic(http.ErrAbortHandler)
	}
	p, ok := errors.AsType[*problem](err)
	if !ok {
		s.log.Error("request failed", "request", requestLog{r}, "error", err)
		if w.Header().Get("Content-Type") != "" { // its reply had begun
			panic(http.ErrAbortHandler)
		}
		p = &problem{status: http.StatusInternalServerError, Code: "InternalServerError", Description: "the node failed; its log has the cause"}
		if errors.Is(err, vfs.ErrCorrupt) {
			p = &problem{status: http.StatusServiceUnavailable, Code: "ServiceUnavailable", Description: "the node's disk is damaged where this request reads; try again once it is repaired"}
		} else if errors.Is(err, shelf.ErrUnavailable) {
			p = &problem{status: http.StatusServiceUnavailable, Code: "ServiceUnavailable", Description: shelf.ErrUnavailable.Error() + "; try again"}
		}
	}
	s.logProblem(r, p)
	body, _ := json.Marshal(p) // strings always encode
	sendEarly(w, r, p.status, jsonType, body)
}

// sendEarly replies to a request that may not have been read to its end.
func sendEarly(w http.ResponseWriter, r *http.Request, status int, contentType string, body []byte) {
	if r.ContentLength == 0 || r.ContentLength > 0 && r.ContentLength < drainedByServer && !r.Close {
		send(w, status, contentType, body)
		return
	}
	// Many clients read no reply until they have sent everything, and would see only a
	// broken pipe. So the reply leaves at once, and the rest of the request is thrown away.
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex() // each of these fails only if the client has left
	w.Header().Set("Connection", "close")
	send(w, status, contentType, body)
	_ = control.Flush()
	_, _ = io.Copy(io.Discard, r.Body)
}

// drainedByServer is how much of an unread request net/http discards by itself, unless the connection is closing.
const drainedByServer = 256 << 10

func send(w http.ResponseWriter, status int, contentType string, body []byte) {
	markReply(w.Header(), status, contentType)
	w.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body) // a client that has left cannot be told
}

func markReply(h http.Header, status int, contentType string) {
	if h["Content-Type"] = []string{contentType}; status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		h["Retry-After"] = []string{"1"}
	}
}

func sendJSON(w http.ResponseWriter, status int, v any) error {
	body, err := json.Marshal(v)
	if err == nil {
		send(w, status, jsonType, body)
	}
	return err
}

// readBody appends a write's body, which has been admitted, without a byte order mark, to buffer.
func readBody(w http.ResponseWriter, r *http.Request, buffer *bytes.Buffer, limit int64) ([]byte, error) {
	if r.ContentLength > limit {
		return nil, tooLarge(limit)
	}
	buffer.Grow(int(max(r.ContentLength, 0)) + bytes.MinRead)
	if _, err := buffer.ReadFrom(http.MaxBytesReader(w, r.Body, limit)); err != nil {
		return nil, unreadable(err)
	}
	return bytes.TrimPrefix(buffer.Bytes(), []byte(byteOrderMark)), nil
}

const byteOrderMark = "\ufeff"

func tooLarge(limit int64) error {
	return problemf(http.StatusRequestEntityTooLarge, "the request is larger than %d MiB", limit>>20)
}

func unreadable(err error) error {
	if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return tooLarge(over.Limit)
	}
	if errors.Is(err, vfs.ErrScratch) {
		return notAcknowledged(err)
	}
	return badRequest("reading the request: %v", err)
}

type link struct {
	Rel    string `json:"rel"`
	Type   string `json:"type"`
	Href   string `json:"href"`
	Method string `json:"method,omitzero"`
}
