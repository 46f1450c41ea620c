// Package wire is what protocol code knows of the network: who the members and their
// machines are, the kinds of message, and the means to encode and send one.
package wire

import "time"

// MaxBody is the largest message that a link carries.
const MaxBody = 64 << 20

// Net sends messages to other machines. Delivery is at most once, and may be late or out of order; the receiver
// learns the true sender. No method blocks or keeps body. One that sends reports false if the message was dropped at once:
// the queue is full, the link has only just failed, or the roster has no such machine.
//
// Whether a message is a request or a reply decides only how it travels. What a reply answers is for its body to say.
type Net interface {
	// Send sends a message that gets no prompt reply.
	Send(to MachineID, purpose Purpose, body []byte) bool
	// Request sends a message that one Reply will soon answer. If none does, that costs only time.
	Request(r Request, body []byte) bool
	// Reply answers the request that came with a return address, and has that request's purpose.
	Reply(to ReturnAddress, purpose Purpose, body []byte) bool
	// Abandon says that a request is no longer wanted. It is dropped if it has not begun to leave. Within is ignored.
	Abandon(r Request)
	// Path reports what is known of the way to a machine.
	Path(to MachineID) Path
}

// Request is what the network knows of one.
type Request struct {
	To      MachineID
	Purpose Purpose
	// ID is the caller's name for it, by which it can be abandoned. It is not sent.
	ID uint64
	// Within is its deadline, counted from now, after which it is as if abandoned. Zero means that it has none.
	Within time.Duration
}

// ReturnAddress comes with each message. It says who sent it, and lets a reply find its request.
type ReturnAddress struct {
	Machine MachineID
	// Exchange is the network's name for the request. With zero, a reply travels like any other message.
	Exchange uint64
}

// Path is a hint for choosing peers. Nothing may rest on it for safety.
type Path struct {
	State LinkState
	RTT   time.Duration // smoothed; zero until measured
	// Unsupported says that the link is Down because the two releases share no version of it.
	Unsupported bool
}

// LinkState says whether messages are likely to get through.
type LinkState uint8

// The states of a link.
const (
	Cold LinkState = iota // no connection yet; a message causes a dial
	Up                    // connected
	Down                  // the last dial failed, or the peer stopped responding
)
