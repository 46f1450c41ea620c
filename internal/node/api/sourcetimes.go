package api

import (
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"
)

// mostImportTimes is how many sources' times are kept. Beyond that the older ones are forgotten.
const mostImportTimes = 1 << 14

// importTimes has when this process last took an import of each source. By that a sync learns of one from another machine.
type importTimes struct {
	mu   sync.Mutex
	last map[string]time.Time
	// process is a random name.
	process string
}

// reign names the unbroken time in which this process has taken all of the archive's imports.
func (t *importTimes) reign(epoch uint64) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.process == "" {
		t.process = rand.Text()
	}
	return fmt.Sprint(t.process, ".", epoch)
}

// idle returns the milliseconds since then, or nil.
func (t *importTimes) idle(source string) *int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at, known := t.last[source]; known {
		return new(time.Since(at).Milliseconds())
	}
	return nil
}

func (t *importTimes) note(source string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == nil {
		t.last = map[string]time.Time{}
	}
	if len(t.last) >= mostImportTimes {
		for age := 24 * time.Hour; len(t.last) > mostImportTimes/2; age /= 2 {
			maps.DeleteFunc(t.last, func(_ string, at time.Time) bool { return time.Since(at) >= age })
		}
	}
	t.last[source] = time.Now()
}
