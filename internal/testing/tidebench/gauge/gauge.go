// Package gauge reads where a Linux machine's time goes. See proc_stat(5).
package gauge

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Reading holds counters since a machine started, or what they gained in some time.
type Reading [counters]float64

// The counters. Those up to Stolen are seconds of the cores that this process may use, and add up to all their time.
const (
	Programs = iota
	Kernel
	Network // interrupts, nearly all of which are for packets
	Disk    // idle, while something waited for the disk
	Idle
	Stolen    // by the machine's host
	Served    // seconds of CPU that the cluster's processes used
	Own       // and this one
	Reads     // of the busiest disk
	BytesRead // from it
	BytesWritten
	BytesSent // on the busiest network interface
	PacketsSent
	PacketsReceived
	Segments // that TCP has sent
	Resent   // and has sent again
	counters
)

// Shares names the counters up to Stolen.
var Shares = [...]string{"programs", "kernel", "network", "disk", "idle", "stolen"}

// Plus returns r and a multiple of other.
func (r Reading) Plus(times float64, other Reading) Reading {
	for i := range r {
		r[i] += times * other[i]
	}
	return r
}

// Seconds returns the time of all cores.
func (r Reading) Seconds() float64 { return r.Busy() + r[Disk] + r[Idle] + r[Stolen] }

// Busy returns the time in which they worked.
func (r Reading) Busy() float64 { return r[Programs] + r[Kernel] + r[Network] }

// Percent returns a counter as a share of all the time.
func (r Reading) Percent(counter int) float64 { return 100 * r[counter] / max(r.Seconds(), 1e-9) }

// Read returns this machine's counters, but for Served and Own. Another system's are zero.
func Read() Reading { return read("/") }

func read(root string) (r Reading) {
	const tick, sector = 0.01, 512
	allowed := allowedCores(root)
	for _, f := range table(root, "proc/stat") {
		if allowed[f[0]] && len(f) > 8 {
			for column, counter := range []int{Programs, Programs, Kernel, Idle, Disk, Network, Network, Stolen} {
				r[counter] += tick * number(f[1+column])
			}
		}
	}
	for _, f := range table(root, "proc/net/dev") {
		if len(f) > 10 && f[0] != "lo" {
			r[BytesSent], r[PacketsSent], r[PacketsReceived] = max(r[BytesSent], number(f[9])), max(r[PacketsSent], number(f[10])), max(r[PacketsReceived], number(f[2]))
		}
	}
	for _, f := range table(root, "proc/net/snmp") {
		if f[0] == "Tcp" && len(f) > 12 {
			r[Segments], r[Resent] = number(f[11]), number(f[12])
		}
	}
	if group := diskGroup(root); group != "" { // as when several hosts share a kernel
		r[Reads] = most(table(group, "blkio.throttle.io_serviced_recursive"), "Read")
		bytes := table(group, "blkio.throttle.io_service_bytes_recursive")
		r[BytesRead], r[BytesWritten] = most(bytes, "Read"), most(bytes, "Write")
		return r
	}
	for _, f := range table(root, "proc/diskstats") {
		if len(f) > 9 && sector*(number(f[5])+number(f[9])) > r[BytesRead]+r[BytesWritten] {
			r[Reads], r[BytesRead], r[BytesWritten] = number(f[3]), sector*number(f[5]), sector*number(f[9])
		}
	}
	return r
}

// allowedCores has the names that /proc/stat gives the cores of this process.
func allowedCores(root string) map[string]bool {
	allowed := map[string]bool{}
	for _, f := range table(root, "proc/self/status") {
		if f[0] != "Cpus_allowed_list" {
			continue
		}
		for span := range strings.SplitSeq(f[1], ",") {
			ends := strings.Split(span, "-")
			for core := int(number(ends[0])); core <= int(number(ends[len(ends)-1])); core++ {
				allowed["cpu"+strconv.Itoa(core)] = true
			}
		}
	}
	return allowed
}

// diskGroup returns the folder of this process's cgroup for disks, if it is of version 1, and not the whole machine's.
func diskGroup(root string) string {
	for _, f := range table(root, "proc/self/cgroup") {
		if len(f) == 3 && f[1] == "blkio" && f[2] != "/" {
			return filepath.Join(root, "sys/fs/cgroup/blkio", f[2])
		}
	}
	return ""
}

// most returns the largest count of one kind among a cgroup's disks.
func most(rows [][]string, kind string) (n float64) {
	for _, f := range rows {
		if len(f) == 4 && f[2] == kind {
			n = max(n, number(f[3]))
		}
	}
	return n
}

// table returns the lines of a file that have several fields. One that cannot be read has none.
func table(dir, name string) (rows [][]string) {
	text, _ := os.ReadFile(filepath.Join(dir, name))
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(strings.ReplaceAll(line, ":", " ")); len(fields) > 1 {
			rows = append(rows, fields)
		}
	}
	return rows
}

func number(text string) float64 {
	n, _ := strconv.ParseFloat(text, 64) // a heading counts as zero
	return n
}
