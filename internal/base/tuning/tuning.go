// Package tuning is the switch for what helps only where many nodes share one kernel: huge pages,
// SCHED_BATCH, timer slack, sessions that share CPU evenly, and borrowed threads. A node that has a
// machine to itself gains nothing by them, so they are off unless a cluster's launcher starts the node.
// journal/one-machine.md says what each gains.
package tuning

import "os"

const variable = "TIDEWATER_TUNING"

// Setting is what a launcher puts in the environment of a node that it tunes.
const Setting = variable + "=on"

// On reports whether this process is such a node.
func On() bool { return os.Getenv(variable) == "on" }

// Wanted reports whether a launcher in this process should tune its nodes.
func Wanted() bool { return os.Getenv(variable) != "off" }
