package manifest

import (
	"cmp"
	"sync"
	"time"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/memory"
	"tidewater/internal/summary/entry"
)

// workerBytes is how many bytes of runs are worth another core.
var workerBytes int64 = 128 << 20

// widthFor returns how many slices of some runs a fold works on at once. It holds no more than a sixteenth of the memory.
func widthFor(w weight) int {
	if w.bytes < 2*workerBytes {
		return 1
	}
	return int(max(min(w.bytes/workerBytes, int64(cpu.Cores), memory.Physical()/16*entry.Slices/w.bytes), 1))
}

// newShare is cpu.NewShare. Tests replace it.
var newShare = cpu.NewShare

// bySlice has up to so many workers make something of each slice of some mapped runs, and takes the results in order. It
// starts with one, and does without two for each core that the rest of the process has lately used, and two more
// unless that is nearly idle.
func bySlice[T any](width int, build func(worker, slice int) (T, error), take func(slice int, made T) error) error {
	const nearlyIdle = 0.2 // cores
	share, began := newShare(), time.Now()
	for first, n := 0, 1; first < entry.Slices; {
		made, errs := make([]T, n), make([]error, n)
		work := func(worker int) {
			errs[worker] = touch(func() (err error) {
				made[worker], err = build(worker, first+worker)
				return err
			})
		}
		var others sync.WaitGroup
		for worker := 1; worker < n; worker++ {
			others.Go(func() { work(worker) })
		}
		work(0)
		others.Wait()
		err := cmp.Or(errs...)
		for worker := 0; worker < n && err == nil; worker++ {
			err = take(first+worker, made[worker])
		}
		if err != nil {
			return err
		}
		first += n
		spare := width
		if rest := share.At(time.Since(began)) - float64(n); rest > nearlyIdle {
			spare -= 2 + int(2*rest)
		}
		n = min(max(spare, 1), entry.Slices-first)
	}
	return nil
}
