// Package link decides how messages travel between machines. It has no sockets, goroutines or clock: a [Host] gives
// it those, so that the real network and a simulated one run the same code.
//
// Each pair of machines has one link, which outlives its connections. A connection is a [Stream] of records, and
// begins with a greeting each way. After that each record is a frame of a message, and four lanes let urgent
// messages pass long ones. Short requests and their replies go as datagrams instead, where those get through.
// An idle link has no buffer, and no timer unless its peer seems weak. All links share one paced queue. Two machines that cannot dial each other
// connect through a third, their relay.
//
//	host.go, alarm.go                                 what the core needs of its machine
//	core.go, link.go                                  the links of a roster, and the state of one
//	dial.go, detour.go, warm.go                       when and how to connect
//	server.go, serverdial.go                          what the links to one host share, so that they do not jam it
//	conn.go, handshake.go, greeting.go                a connection's life, and which of two is kept
//	catchup.go, errand.go                             what passes between machines that have no link
//	send.go, backlog.go, write.go, frame.go, receive.go   messages on the stream
//	session.go, chunk.go, datagram.go, window.go      what the two ends say to each other, and its encryption
//	request.go, retry.go, reply.go, kept.go           requests and replies as datagrams
//	parcel.go, pieces.go, route.go, ping.go           how those are cut up, and which way they go
//	loss.go, refresh.go                               whether paths lose anything, and how idle ones are kept in use
//	review.go, width.go                               how what is known of a peer and its path is tested again
//	pacer.go, gauge.go, sounding.go, history.go, noise.go  the queue in front of the uplink, and its rate
//	reach.go, homes.go                                whether this machine can be dialled, and which relays it uses
//	halts.go, herald.go                               whether it often stands still, and who is told of that
//	call.go, circuit.go, relay.go                     a circuit at its ends, and at its relay
//
// Locks are taken in this order: Core.changing, warmer.mu, homes.mu or herald.mu, one link.mu, any one of the others, and alarm.mu or random.mu.
package link
