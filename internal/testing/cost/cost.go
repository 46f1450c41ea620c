// Package cost says how much CPU work takes in a simulation. The figures are from profiles of real nodes, and are fixed so that runs repeat.
package cost

import "time"

// These are from 1,000 processes on one kernel.
const (
	// Send and Receive are for one message, and Task for one step of a task.
	Send    = 25 * time.Microsecond
	Receive = 30 * time.Microsecond
	Task    = 5 * time.Microsecond
	// Request is HTTP and the local pass, which a refusal takes too. Page is the rest of an answer.
	Request = 400 * time.Microsecond
	Page    = 600 * time.Microsecond
)

// Record is what a node takes to write one, with its share of merges.
const Record = 100 * time.Microsecond

// Bytes returns what it takes, beyond Send or Receive, to make or check a message. A proof has about 1 KB and takes 7 µs.
func Bytes(n int) time.Duration { return time.Duration(n) * 7 * time.Nanosecond }

// Ask returns what a store takes to search. Four cores with 150 million records answer about 870 asks a second.
func Ask(records int64) time.Duration { return 100*time.Microsecond + time.Duration(records)*30/1000 }
