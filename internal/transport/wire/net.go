// Package wire is what protocol code knows of the network: who the members and their
// machines are, the kinds of message, and the means to encode and send one.
package wire

import "time"

// Kind says which protocol a message belongs to, and so which lane it takes.
// A protocol with several messages tells them apart in the body.
type Kind uint8

// The kinds of message.
const (
	Gossip  Kind = iota + 1 // heads, beats, rosters and their repair
	Witness                 // pledges, write sequences and recovery
	Ask                     // a planner's request to an owner or a keeper
	Answer                  // the reply to an Ask
	Bulk                    // manifest parts and filter layers, pulled by digest
)

// MaxBody is the largest message that a link carries.
const MaxBody = 64 << 20

// Net sends messages to other machines. Delivery is at most once, and may be
// late or out of order; the receiver learns the true sender.
type Net interface {
	// Send queues a copy of body and never blocks. It reports false if the
	// message was dropped at once: the queue is full or the roster has no such machine.
	Send(to MachineID, kind Kind, body []byte) bool
	// Link reports what is known of the way to a peer.
	Link(to MachineID) Link
}

// Link is a hint for choosing peers. Nothing may rest on it for safety.
type Link struct {
	State LinkState
	RTT   time.Duration // smoothed; zero until measured
	// Unsupported says that the link is Down because the two releases share no version of it.
	Unsupported bool
}

// LinkState says whether messages are likely to get through.
type LinkState uint8

// The states of a link.
const (
	Cold LinkState = iota // no connection yet; Send dials
	Up                    // connected
	Down                  // the last dial failed, or the peer stopped responding
)
