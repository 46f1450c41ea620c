// Package wire is what protocol code knows of the network: who a node is, the
// kinds of message, and the means to encode and send one.
package wire

import "time"

// NodeID is a member's number in the roster. It is given at admission and
// never reused, so it can index a slice.
type NodeID uint32

// mirrorBit turns a member's ID into that of its mirror. Only links and asks use such an ID.
const mirrorBit NodeID = 1 << 30

// Mirror returns the ID under which a member's mirror is reached.
func (id NodeID) Mirror() NodeID { return id | mirrorBit }

// Member returns the ID of the member whose node or mirror this is.
func (id NodeID) Member() NodeID { return id &^ mirrorBit }

// Place indexes a list of machines in which each member's mirror follows its node.
func (id NodeID) Place() int { return 2*int(id.Member()) + int(id&mirrorBit/mirrorBit) }

// IsMirror reports whether id is a mirror's.
func (id NodeID) IsMirror() bool { return id&mirrorBit != 0 }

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

// Net sends messages to other members. Delivery is at most once, and may be
// late or out of order; the receiver learns the true sender.
type Net interface {
	// Send queues a copy of body and never blocks. It reports false if the
	// message was dropped at once: the queue is full or the peer is not a member.
	Send(to NodeID, kind Kind, body []byte) bool
	// Link reports what is known of the way to a peer.
	Link(to NodeID) Link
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
