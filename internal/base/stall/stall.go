// Package stall ends a transfer whose other side has stopped sending. One that keeps coming may take any time.
package stall

import (
	"context"
	"fmt"
	"time"
)

// Watcher is written to with whatever arrives.
type Watcher struct {
	timer    *time.Timer
	patience time.Duration
	cancel   context.CancelCauseFunc
}

// Watch returns a context that ends once nothing has arrived for patience. The first bytes have extra time. The caller must Stop it.
func Watch(ctx context.Context, patience, extra time.Duration) (context.Context, Watcher) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience+extra, func() { cancel(fmt.Errorf("it sent nothing for %v", patience)) })
	return ctx, Watcher{timer, patience, cancel}
}

func (w Watcher) Write(b []byte) (int, error) {
	w.timer.Reset(w.patience)
	return len(b), nil
}

// Stop ends the context.
func (w Watcher) Stop() {
	w.timer.Stop()
	w.cancel(nil)
}
