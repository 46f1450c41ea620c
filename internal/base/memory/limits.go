package memory

import (
	"cmp"
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// DefaultTarget has room for all that a node's budgets let requests hold, for the node itself, and for some garbage.
const DefaultTarget = 768 << 20

// Limits is the memory that a process may use.
type Limits struct {
	// Target is what it stays under by collecting garbage sooner, as long as its live data allows.
	Target int64
	// Hard is the lower of its cgroup's limit and GOMEMLIMIT, or 0 if it has neither.
	Hard int64
}

// ReadLimits returns this process's limits, given the target that its operator chose, or 0. Call it before setting Go's memory limit.
func ReadLimits(target int64) Limits {
	hard := min(debug.SetMemoryLimit(-1), slowedPast())
	if capped, err := memlimit.FromCgroup(); err == nil { // it fails where there is no limit
		hard = int64(min(uint64(hard), capped))
	}
	return Limits{Target: cmp.Or(target, min(DefaultTarget, hard/4*3)), Hard: hard % math.MaxInt64}
}
