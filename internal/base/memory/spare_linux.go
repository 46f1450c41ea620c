package memory

import (
	"cmp"
	"io/fs"
	"iter"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

// Gauge looks at the spare memory again and again, for one goroutine. Its zero value is ready.
type Gauge struct {
	unlimited int // how many more looks take it that no cgroup has a limit, since finding that out costs most of one
}

// Spare returns the memory that is free, or that only caches files: the least of the machine's and of each cgroup's that
// the process is in. A cgroup's pages that are yet to be written are not spare. They can fill it, and then every
// allocation waits for the disk.
func (g *Gauge) Spare() int64 { return g.spareIn(os.DirFS("/")) }

// controller is where a version of cgroups keeps its figures of memory.
type controller struct{ mount, limit, usage, prefix, writing string }

// controllers has them by their names in /proc/self/cgroup.
var controllers = map[string]controller{
	"":       {"sys/fs/cgroup", "memory.max", "memory.current", "", "file_"},
	"memory": {"sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_", "total_"},
}

// slowing is the file of cgroups 2 with the limit past which a group is slowed, and not killed. systemd's MemoryHigh sets it.
const slowing = "memory.high"

func textIn(root fs.FS, name ...string) string {
	content, _ := fs.ReadFile(root, path.Join(name...)) // a file that is lacking sets no limit
	return string(content)
}

// cgroupsIn yields the folder of each cgroup that the process is in.
func cgroupsIn(root fs.FS) iter.Seq2[string, controller] {
	return func(yield func(string, controller) bool) {
		for line := range strings.Lines(textIn(root, "proc/self/cgroup")) {
			_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
			name, group, _ := strings.Cut(line, ":")
			c, ok := controllers[name]
			// A container sees its own group at the top, whatever its path is.
			for ; ok; group, ok = path.Dir(group), len(group) > 1 {
				if !yield(path.Join(c.mount, group), c) {
					return
				}
			}
		}
	}
}

// limitIn returns the least of some files' limits, or math.MaxInt64.
func limitIn(root fs.FS, folder string, names ...string) int64 {
	least := int64(math.MaxInt64)
	for _, name := range names {
		least = min(least, cmp.Or(figure(textIn(root, folder, name), ""), least))
	}
	return least
}

// slowedPast returns the memory past which a cgroup slows the process.
func slowedPast() int64 {
	root, least := os.DirFS("/"), int64(math.MaxInt64)
	for folder := range cgroupsIn(root) {
		least = min(least, limitIn(root, folder, slowing))
	}
	return least
}

func (g *Gauge) spareIn(root fs.FS) int64 {
	const trustedLooks = 15
	machine := textIn(root, "proc/meminfo")
	total, spare := figure(machine, "MemTotal:")<<10, figure(machine, "MemAvailable:")<<10
	if g.unlimited > 0 && spare < total/8 { // with more to spare, looks are few
		g.unlimited--
		return spare
	}
	g.unlimited = trustedLooks
	for folder, c := range cgroupsIn(root) {
		if limit := limitIn(root, folder, c.limit, slowing); limit < total {
			g.unlimited = 0
			stat := textIn(root, folder, "memory.stat")
			cached := figure(stat, c.prefix+"active_file ") + figure(stat, c.prefix+"inactive_file ")
			cached -= figure(stat, c.writing+"dirty ") + figure(stat, c.writing+"writeback ")
			spare = min(spare, limit-figure(textIn(root, folder, c.usage), "")+cached)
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
