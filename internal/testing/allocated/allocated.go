// Package allocated says what a function takes from the heap. Only tests use it.
package allocated

import (
	"math"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

const (
	runs          = 10
	aloneVariable = "TIDEWATER_TEST_ALONE"
)

// By returns the fewest objects that f allocated in several runs.
// The runtime counts for the whole process, and what other goroutines allocate meanwhile can only add, so a mean would fail by chance.
func By(f func()) (objects uint64) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	objects = math.MaxUint64
	var before, after runtime.MemStats
	for range runs {
		runtime.Gosched() // so that f starts with a whole time slice
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		objects = min(objects, after.Mallocs-before.Mallocs)
	}
	return objects
}

// RanAlone runs a test in a process of its own and reports true, and the test then returns at once.
// It is for a function that takes milliseconds. On a busy machine, timers that earlier tests have left would fire in each of its runs.
func RanAlone(t *testing.T) bool {
	t.Helper()
	if os.Getenv(aloneVariable) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	child.Env = append(child.Environ(), aloneVariable+"=1")
	if said, err := child.CombinedOutput(); err != nil || !strings.Contains(string(said), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("in a process of its own: %v\n%s", err, said)
	}
	return true
}
