package testbed

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// Usage is what one process has used so far.
type Usage struct {
	CPUSeconds float64
	AnonMiB    float64 // resident and not backed by a file
}

// Processes holds the Usage of processes, by id.
type Processes map[string]Usage

// Processes reads the usage of the nodes, mirrors and shelves that run on this machine, which must have Linux's /proc.
func (c *Cluster) Processes() Processes {
	all := Processes{}
	for _, node := range c.Nodes {
		processes := append([]Node{node}, node.Shelves...)
		if node.MirrorDir != "" {
			processes = append(processes, Node{Dir: node.MirrorDir})
		}
		for _, process := range processes {
			pid := strconv.Itoa(c.pid(process))
			if usage, ok := ReadUsage(pid); ok {
				all[pid] = usage
			}
		}
	}
	return all
}

// CPUSince returns the CPU seconds that the processes have used since an earlier reading.
func (p Processes) CPUSince(before Processes) (seconds float64) {
	for pid, usage := range p {
		seconds += usage.CPUSeconds - before[pid].CPUSeconds
	}
	return seconds
}

// ReadUsage reads one process, by its id or as "self". See proc_pid_stat(5) and proc_pid_statm(5).
func ReadUsage(pid string) (usage Usage, ok bool) {
	const ticksPerSecond = 100 // USER_HZ
	stat, statErr := os.ReadFile("/proc/" + pid + "/stat")
	statm, statmErr := os.ReadFile("/proc/" + pid + "/statm")
	fields := strings.Fields(string(stat[strings.LastIndex(string(stat), ")")+1:]))
	if statErr != nil || statmErr != nil || len(fields) < 13 {
		return Usage{}, false
	}
	var user, system, size, resident, shared float64
	_, err := fmt.Sscan(fields[11]+" "+fields[12]+" "+string(statm), &user, &system, &size, &resident, &shared)
	return Usage{(user + system) / ticksPerSecond, (resident - shared) * float64(os.Getpagesize()) / (1 << 20)}, err == nil
}
