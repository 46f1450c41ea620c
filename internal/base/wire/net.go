// Package wire is what protocol code knows of the network: who the members and their
// machines are, the kinds of message, and the means to encode and send one.
package wire

import (
	"iter"
	"time"
)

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
	// Path reports what is known of the way to a machine. For this machine it gives Rate, Used, Offers, OutboundOnly and Halting.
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
	// Nth is how many requests the same job has made before. On a full line, a job with few passes one with many.
	Nth int
}

// ReturnAddress comes with each message. It says who sent it, and lets a reply find its request.
type ReturnAddress struct {
	Machine MachineID
	// Exchange is the network's name for the request. With zero, a reply travels like any other message.
	Exchange uint64
	// Letters is set by InLetters.
	Letters bool
	// Waited is how long the message lay at this machine before it was handed over, or zero if that is not known.
	Waited time.Duration
}

// A reply in letters has at most MaxLetters. They go as datagrams if none is longer than MaxLetter, and otherwise on the stream.
const (
	MaxLetter  = 1200
	MaxLetters = 256
)

// InLetters returns the address for a reply that is several letters, each of which can be used without the others.
// Its body is one letter or more, each written by AppendBytes. The asker gets each as a message of its own, at most once and in any
// order, as soon as it arrives. Those that are lost are sent again until the request's deadline.
func (a ReturnAddress) InLetters() ReturnAddress {
	a.Letters = true
	return a
}

// Split returns the messages that the asker gets of a reply to this address.
func (a ReturnAddress) Split(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !a.Letters {
			yield(body)
			return
		}
		for r := NewReader(body); r.Len() > 0; {
			if letter := r.Bytes(); r.Err() != nil || !yield(letter) {
				return
			}
		}
	}
}
