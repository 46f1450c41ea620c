// Package link decides how messages travel between machines. It has no sockets, goroutines or clock: a [Host] gives
// it those, so that the real network and a simulated one run the same code.
//
// Each pair of machines has one link, which outlives its connections. A connection is a [Stream] of records, and
// begins with a greeting each way. After that each record is a frame of a message, and three lanes let urgent
// messages pass long ones. Short requests and their replies go as datagrams instead, where those get through.
// An idle link has no timer and no buffer.
//
//	host.go                                       what the core needs of its machine
//	core.go, link.go                              the links of a roster, and the state of one
//	dial.go, warm.go                              when and how to connect
//	conn.go, handshake.go, greeting.go            a connection's life, and which of two is kept
//	catchup.go, parting.go                        what passes between machines that have no link
//	send.go, backlog.go, frame.go, receive.go     messages on the stream
//	exchange.go, chase.go, datagram.go            requests and replies as datagrams
//
// Locks are taken in this order: Core.changing, warmer.mu, link.mu, and then any one of the others.
package link
