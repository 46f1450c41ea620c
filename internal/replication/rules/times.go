package rules

import (
	"time"

	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/ask"
)

// SearchTime is how long a search can still be on its way to a client.
const SearchTime = ask.MaxDeadline + ask.Hold

// A witness that starts may have forgotten what it has confirmed. So it waits out every quorum that could rest on that.
const (
	// ReplyTime is how long after its request a reply counts toward a quorum.
	ReplyTime = 3 * time.Second
	// AbstainTime is how long after its start a witness waits before it catches up with a register.
	AbstainTime = ReplyTime + 100*time.Millisecond
	// MergeWait is the same before it merges a silent ward from that ward's other witnesses.
	MergeWait = ReplyTime + time.Second
)

// A lease lets a process read for a time after it has asked its witnesses. Whoever could outdate it waits that time out.
const (
	// LeaseTime is how long others wait for the lease of one of an archive's two machines.
	LeaseTime = 3 * time.Second
	// LeadTime is the first part of a leader's lease, in which it may read past its own pending entries.
	LeadTime = LeaseTime / 2
	// KeyLease is the lease of a node's process on its key.
	KeyLease = 10 * time.Second
	// LeaseMargin is what the holder of that, or a mirror that is not paired, takes off for clocks that run at different rates.
	LeaseMargin = LeaseTime / 32
	// TakeoverWait is how long a process takes no write if its predecessor may still be running.
	TakeoverWait = KeyLease + SearchTime
	// DropWait is how long writes must still reach a mirror whose name a pledge has dropped.
	// It outlasts a planner's lease on the earlier pledge, and then the longest search.
	DropWait = manifest.Lease + ask.MaxDeadline + time.Second
)

// A juror that assents to a lift, or starts, takes no closing up until every beat from before that lift has run out.
const (
	// AssentTime is how long after its request an assent counts.
	AssentTime = 10 * time.Second
	// BarTime is that wait.
	BarTime = AssentTime + manifest.Lease + 3*time.Second
)
