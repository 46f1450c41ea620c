package port

import (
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

// SendSoFar sends all that has been written of a reply.
func SendSoFar(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush() // a client that has left cannot be told
	if c := connOf(r); c != nil {
		c.out.Flush()
	}
}
