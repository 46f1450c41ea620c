// Package tuning is the switch for what helps only where many nodes share one kernel: huge pages,
// SCHED_BATCH, timer slack, sessions that share CPU evenly, and borrowed threads. A node that has a
// machine to itself gains nothing by them, so they are off unless a cluster's launcher starts the node.
// journal/one-machine.md and journal/crowd.md say what each gains.
package tuning

import (
	"fmt"
	"os"
	"strconv"
)

const (
	variable      = "TIDEWATER_TUNING"
	shareVariable = variable + "_SHARE"
	crowdVariable = variable + "_CROWD"
	scantVariable = variable + "_SCANT"
)

// Setting is what a launcher puts in the environment of a node that it tunes.
const Setting = variable + "=on"

// On reports whether this process is such a node.
func On() bool { return os.Getenv(variable) == "on" }

// Wanted reports whether a launcher in this process should tune its nodes.
func Wanted() bool { return os.Getenv(variable) != "off" }

// ShareSetting is what a launcher adds for a node that may leave its session: the machine's cores divided by its nodes.
func ShareSetting(cores float64) string { return fmt.Sprint(shareVariable, "=", cores) }

// EvenShare returns what ShareSetting gave this process, or zero.
func EvenShare() (cores float64) {
	cores, _ = strconv.ParseFloat(os.Getenv(shareVariable), 64) // zero if it is not set
	return cores
}

// CrowdSetting is what a launcher adds for a node that shares its machine with hundreds.
const CrowdSetting = crowdVariable + "=on"

// Crowded reports whether this process is such a node. Its caches are cold whenever it wakes, so waking costs more than most of what it wakes for.
func Crowded() bool { return crowded }

var crowded = On() && os.Getenv(crowdVariable) == "on"

// ScantSetting is what a launcher adds for a node whose share of the machine's memory has no room for what huge pages waste.
const ScantSetting = scantVariable + "=on"

// Weight is how much of a busy machine a node may claim.
type Weight uint8

// The weights.
const (
	Ordinary Weight = iota // about that of a node which shares its session
	Heavy                  // that of a whole session of nodes
)
