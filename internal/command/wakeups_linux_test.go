package command

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/testing/clustertest"
)

var sleepsOfThread = regexp.MustCompile(`\nvoluntary_ctxt_switches:\s*(\d+)`)

// wakeUps returns how often the threads of a node have gone to sleep.
func wakeUps(t *testing.T, dir string) (sum int) {
	pid, err := os.ReadFile(filepath.Join(dir, "pid"))
	check(t, err)
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%s/task/*/status", strings.TrimSpace(string(pid))))
	check(t, err)
	for _, thread := range threads {
		status, err := os.ReadFile(thread)
		check(t, err)
		n, err := strconv.Atoi(string(sleepsOfThread.FindSubmatch(status)[1]))
		check(t, err)
		sum += n
	}
	return sum
}

func TestANodeSleepsWhenItIsIdleAndAfterAWrite(t *testing.T) {
	t.Parallel()
	const most = 25 // half of what one timer of 20 ms would cause
	c := clustertest.Start(t, 3)
	wantQuiet := func(when string) {
		least := math.MaxInt
		for second := 0; second < 20 && least > most; second++ { // a busy machine adds wake-ups to some seconds, and takes none away
			before := wakeUps(t, c.Folder(0))
			time.Sleep(time.Second)
			least = min(least, wakeUps(t, c.Folder(0))-before)
		}
		if least > most {
			t.Errorf("%s, the node woke %d times in its quietest second", when, least)
		}
	}
	wantQuiet("idle")
	newLedger(t, c.Nodes[0]).write("r", 1)
	wantQuiet("after a write")
}
