package importer

import (
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/client"
)

// sizeLimit is the most bytes that a node has lately said it takes in one write, as it does while its archive's other machine is away.
type sizeLimit struct {
	last atomic.Value // a toldLimit
}

type toldLimit struct {
	bytes int
	at    time.Time
}

// limitLasts is how long requests stay small before a whole one is tried again.
const limitLasts = 30 * time.Second

// maxBytes returns the limit that a refusal names, or zero.
func maxBytes(err error) int {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.MaxBytes
	}
	return 0
}

// inParts sends all items, in order, in requests that the node takes. It sends no items as one request too.
func inParts[T any](l *sizeLimit, items []T, size func(T) int, send func([]T) error) error {
	total := 0
	for _, item := range items {
		total += size(item)
	}
	if told, _ := l.last.Load().(toldLimit); len(items) < 2 || total <= told.bytes || time.Since(told.at) > limitLasts {
		err := send(items)
		if maxBytes(err) == 0 || len(items) < 2 {
			return err
		}
		l.last.Store(toldLimit{maxBytes(err), time.Now()})
	}
	if err := inParts(l, items[:len(items)/2], size, send); err != nil {
		return err
	}
	return inParts(l, items[len(items)/2:], size, send)
}
