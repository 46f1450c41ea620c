// Package gossip spreads manifests, beats and rosters to every member, and writes them to this node's view. It has no
// sockets, timers or goroutines: the caller passes in the time and the messages, and messages go out through a
// [wire.Net].
//
// The comments use these terms:
//
//	origin     a member, as the source of news; also called the owner
//	news       a new version of an origin's manifest, a new beat, or an addendum
//	neighbour  a member to which this node has a link
//	frame      a message to a neighbour: a header, and items that are each about one origin
//	push       an item that carries news, sent without being asked for
//	notice     an item of a few bytes that only names the version and beat that its sender holds
//	listing    a frame with a notice of every origin that its sender holds
//	pull       a request for news that was named in a notice and has not arrived
//	parent     the neighbour that this node has asked to push one origin's news
//	follower   a member that gets an origin's news through this node
//	round      a period at whose end frames are sent; there are three lengths
//
// A message costs far more than its bytes, so each node has about six neighbours, and sends each one frame a round with
// all that is new (overlay.go, schedule.go). For each origin, a node subscribes to the neighbour that is fewest hops
// from it, which becomes its parent. The parent pushes the news, and the other neighbours send notices (origin.go).
// News that does not follow its notice in time is pulled, and the neighbour that supplies it replaces a parent that is
// late or has failed before (pull.go). A new link starts with a listing, and an old one repeats every notice about once
// a minute, which repairs any loss.
//
// Nothing is queued. A link has bits for each origin that say what the neighbour has yet to be sent, and each frame is
// made from the newest state. So later news replaces earlier news that has not left.
//
// Safety rests on three rules, and on nothing about who is linked to whom:
//
//   - Only what the owner signed, or released from its hash chain, enters the view, and an origin's version and beat
//     only move forward.
//   - A version replaces the one before it only when all parts of its manifest have arrived.
//   - The age of a beat is never underestimated by an honest relay (timestamp.go), and the owner's clock bounds it
//     whatever a relay says. Both ends check their clocks against their neighbours' (dates.go).
package gossip
