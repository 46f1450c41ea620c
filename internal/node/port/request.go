package port

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/node/writeorder"
)

// ReceiptOf dates what has been read of a request.
func ReceiptOf(r *http.Request) arrival.Receipt {
	if c := connOf(r); c != nil {
		return c.Receipt()
	}
	now := time.Now()
	return arrival.Receipt{Whole: now, Ready: now, Read: now}
}

// OriginOf returns when the head of a request arrived, and by what.
func OriginOf(r *http.Request) (arrival.Window, writeorder.Origin) {
	if c := connOf(r); c != nil {
		return c.Head(), c
	}
	now := time.Now()
	return arrival.Window{Earliest: now, Latest: now, Noticed: now}, writeorder.Unknown{}
}

// NoWrite says that a request is no write, so that none waits for it.
func NoWrite(r *http.Request) {
	if c := connOf(r); c != nil {
		c.NoWrite()
	}
}

// EndWrite says that a write has been served, for the receipts of the requests behind it.
func EndWrite(r *http.Request) {
	if c := connOf(r); c != nil {
		c.EndWrite()
	}
}

// Follow returns the writer of a request's connection, which the caller unfollows. It is nil unless the client is on another machine.
func Follow(r *http.Request) *delivery.Writer {
	if c := connOf(r); c != nil && c.out.Follow() {
		return c.out
	}
	return nil
}

// SendRecords sends the reply that write makes, and hangs up if the permit ends first. Every record leaves the node by it.
func SendRecords(w http.ResponseWriter, r *http.Request, p delivery.Permit, write func()) {
	c := connOf(r)
	if c == nil {
		write()
		return
	}
	c.out.Under(p, func() {
		defer SendSoFar(w, r)
		write()
	})
}

// OrElse returns a permit under which a reply that is too late to begin is replaced by one with no records. Under TLS
// it cannot be, since the reply has been encrypted by then.
func OrElse(w http.ResponseWriter, r *http.Request, p delivery.Permit, other func() (status int, body []byte)) delivery.Permit {
	if r.TLS != nil {
		return p
	}
	return delivery.Replaceable{Permit: p, Other: func() []byte {
		status, text := other()
		header := w.Header().Clone()
		header.Del("Content-Encoding")
		if status == http.StatusServiceUnavailable {
			header.Set("Retry-After", "1")
		}
		header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
		reply := http.Response{
			StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Request: r, Close: true,
			Header: header, ContentLength: int64(len(text)), Body: io.NopCloser(bytes.NewReader(text)),
		}
		var whole bytes.Buffer
		_ = reply.Write(&whole) // a buffer takes all
		return whole.Bytes()
	}}
}

// SendSoFar sends all that has been written of a reply.
func SendSoFar(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush() // a client that has left cannot be told
	if c := connOf(r); c != nil {
		c.out.Flush()
	}
}
