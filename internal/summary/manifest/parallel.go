package manifest

import (
	"cmp"
	"runtime"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/summary/entry"
)

// workerBytes is how many bytes of runs are worth another core.
var workerBytes int64 = 128 << 20

// widthFor returns how many slices of some runs a fold works on at once. It leaves two cores to searches, and holds no
// more than a sixteenth of the memory.
func widthFor(w weight) int {
	if w.bytes < 2*workerBytes {
		return 1
	}
	return int(max(min(w.bytes/workerBytes, int64(runtime.GOMAXPROCS(0)-2), memory.Physical()/16*entry.Slices/w.bytes), 1))
}

// bySlice has so many workers make something of each slice of some mapped runs, and takes the results in order.
func bySlice[T any](width int, build func(worker, slice int) (T, error), take func(slice int, made T) error) error {
	for first := 0; first < entry.Slices; first += width {
		n := min(width, entry.Slices-first)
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
	}
	return nil
}
