package memory

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
)

// Spare returns the memory that is free, or that only caches files: the least of the machine's and of each cgroup's that
// the process is in. A cgroup's pages that are yet to be written are not spare. They can fill it, and then every
// allocation waits for the disk.
func Spare() int64 { return spareIn(os.DirFS("/")) }

// controller is where a version of cgroups keeps its figures of memory.
type controller struct{ mount, limit, usage, prefix, writing string }

// controllers has them by their names in /proc/self/cgroup.
var controllers = map[string]controller{
	"":       {"sys/fs/cgroup", "memory.max", "memory.current", "", "file_"},
	"memory": {"sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_", "total_"},
}

func spareIn(root fs.FS) int64 {
	text := func(name ...string) string {
		content, _ := fs.ReadFile(root, path.Join(name...)) // a file that is lacking sets no limit
		return string(content)
	}
	machine := text("proc/meminfo")
	total, spare := figure(machine, "MemTotal:")<<10, figure(machine, "MemAvailable:")<<10
	for line := range strings.Lines(text("proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		name, group, _ := strings.Cut(line, ":")
		c, ok := controllers[name]
		// A container sees its own group at the top, whatever its path is.
		for ; ok; group, ok = path.Dir(group), len(group) > 1 {
			if limit := figure(text(c.mount, group, c.limit), ""); limit > 0 && limit < total {
				stat := text(c.mount, group, "memory.stat")
				cached := figure(stat, c.prefix+"active_file ") + figure(stat, c.prefix+"inactive_file ")
				cached -= figure(stat, c.writing+"dirty ") + figure(stat, c.writing+"writeback ")
				spare = min(spare, limit-figure(text(c.mount, group, c.usage), "")+cached)
			}
		}
	}
	return max(spare, 0)
}

// figure returns the number that follows a label at the start of a line, or 0.
func figure(text, label string) int64 {
	for line := range strings.Lines(text) {
		if rest, ok := strings.CutPrefix(line, label); ok {
			n, _ := strconv.ParseInt(strings.TrimSuffix(strings.TrimSpace(rest), " kB"), 10, 64)
			return n
		}
	}
	return 0
}
