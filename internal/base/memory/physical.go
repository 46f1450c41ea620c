package memory

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Physical returns the memory that the process and the cache of its files may take: the machine's, or its cgroup's.
func Physical() int64 {
	bytes := uint64(slowedPast())
	for _, source := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := source(); err == nil { // it fails where there is no limit
			bytes = min(bytes, limit)
		}
	}
	return int64(bytes)
}
