package port

import (
	"runtime"
	"sync"
	"time"

	"tidewater/internal/base/ratelimit"
)

// Large heads and bodies that anybody may send are read at intakeRate bytes a second for each core, in steps of at
// most IntakeStep. Unpaced, a few fast senders keep it from all other requests.
const (
	intakeRate = 64 << 20
	IntakeStep = 64 << 10
)

// intake is shared by the whole process, as its cores are.
var intake = struct {
	sync.Mutex
	began  time.Time
	bucket ratelimit.Bucket
}{began: time.Now()}

// PaceIntake waits for the turn of n bytes that have been read.
func PaceIntake(n int) {
	limit := ratelimit.Limit{PerSecond: intakeRate * int64(runtime.GOMAXPROCS(0)), Burst: 16 * IntakeStep}
	intake.Lock()
	now := time.Since(intake.began)
	limit.Borrow(&intake.bucket, now, int64(n))
	paid := limit.When(intake.bucket, 0)
	intake.Unlock()
	time.Sleep(paid - now)
}
