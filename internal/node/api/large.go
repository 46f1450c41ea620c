package api

import (
	"bytes"
	"encoding/json"
	"net/http"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"tidewater/internal/base/memory"
)

const (
	// largeReply is the size from which a reply is compressed. A smaller one leaves in TCP's
	// first flight of ten packets, so compressing it would save no round trip.
	largeReply = 14 << 10
	// compressorBytes is about what a gzip writer holds.
	compressorBytes = 1 << 20
)

// compressing fails only for a bad option.
var compressing, _ = gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))

// compress runs write, and compresses what it writes if the client asks and there is memory for that.
func compress(w http.ResponseWriter, r *http.Request, account *memory.Account, write http.HandlerFunc) {
	if r.Header.Get("Accept-Encoding") != "" && account.Take(compressorBytes) {
		write = compressing(write)
	}
	write(w, r)
}

// sendSlowly runs write at the client's pace, and cuts a slow client off if another request needs the memory that this one holds.
func sendSlowly(w http.ResponseWriter, account *memory.Account, write func()) {
	_ = awaitClient(account, http.NewResponseController(w).SetWriteDeadline, func() error { // a client that is cut off cannot be told
		write()
		return nil
	})
}

// sendDocument replies with a body that grows with the alliance or its settings.
func (s *server) sendDocument(w http.ResponseWriter, r *http.Request, contentType string, body []byte) error {
	if len(body) < largeReply {
		send(w, http.StatusOK, contentType, body)
		return nil
	}
	account := s.transit.Open()
	defer account.Release()
	if !account.Take(len(body)) {
		return errNoRoom
	}
	sendSlowly(w, account, func() { sendCompressed(w, r, account, contentType, body) })
	return nil
}

func sendCompressed(w http.ResponseWriter, r *http.Request, account *memory.Account, contentType string, body []byte) {
	compress(w, r, account, func(w http.ResponseWriter, _ *http.Request) { send(w, http.StatusOK, contentType, body) })
}

// sendLargeJSON is sendDocument for a value.
func (s *server) sendLargeJSON(w http.ResponseWriter, r *http.Request, v any) error {
	body, err := encodeLarge(v)
	if err != nil {
		return err
	}
	return s.sendDocument(w, r, jsonType, body)
}

func encodeLarge(v any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false) // a record in v keeps its spelling
	err := encoder.Encode(v)
	return body.Bytes(), err
}
