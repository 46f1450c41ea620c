package s3

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// impatient is a connection that fails once it has been silent both ways for too long.
type impatient struct {
	net.Conn
	patience time.Duration
}

func (c impatient) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.patience)) // if this fails, so does the read
	return c.Conn.Read(b)
}

func (c impatient) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.patience))
	return c.Conn.Write(b)
}

// operation is one call of a Bucket. The client would try each of its requests ten times, and wait as long at each.
type operation struct {
	giveUp context.CancelCauseFunc
	wasted atomic.Int64 // the time of the tries that have timed out since the last reply
}

type operationKey struct{}

// begin returns the context of an operation, and a function that ends it.
func begin(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, operationKey{}, &operation{giveUp: cancel}), func() { cancel(nil) }
}

// givingUp ends an operation once its tries have met silence for too long.
type givingUp struct {
	http.RoundTripper
	patience time.Duration
}

func (g givingUp) RoundTrip(r *http.Request) (*http.Response, error) {
	began := time.Now()
	response, err := g.RoundTripper.RoundTrip(r)
	op := r.Context().Value(operationKey{}).(*operation)
	if err == nil {
		op.wasted.Store(0)
	} else if failed, ok := errors.AsType[net.Error](err); ok && failed.Timeout() && time.Duration(op.wasted.Add(int64(time.Since(began)))) >= g.patience {
		op.giveUp(fmt.Errorf("the server has been silent for %v: %w", g.patience, err))
	}
	return response, err
}
